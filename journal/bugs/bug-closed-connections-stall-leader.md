# Closing many connections at once cost a leader its term

**Found by** runs of `slow-clients`. A model-written script reproduced it.

**How it showed.** A client opened 16,000 connections to a leader and exited. The leader answered nothing for 185 to 396 ms, and lost its term in 4 of 6 tries. With TCP resets instead, it answered within 232 ms, and the leader changed in 2 of 6.

**Cause.** Input has a time budget in each iteration of the event loop, but a close is not input. Netty takes every ready socket in one iteration, and the heartbeats waited for all of them.

**Fix.** An iteration takes at most 512 epoll events. The same client then caused no election in 6 tries, and the longest answer took 177 ms.

**Test.** `SocketsTest.runsTasksBetweenTheClosesOfManyConnections`.

**Cost.** One more system call for every 512 ready sockets. Without epoll, as on macOS, an iteration still has no bound.
