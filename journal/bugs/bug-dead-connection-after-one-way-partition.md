# A node kept sending on a dead connection after a one-way partition

Found by a model-run tester of the operator's tools, on real processes.

**Symptom.** A firewall rule dropped the packets of a gateway's own connections to the servers, which could still connect to it. A zone took no payment for as long as the rule lasted, and `nereid status` passed.

**Cause.** `Peer` sends on the connection that the lower name opened, and closed an unresponsive one only at the moment of another's handshake.
If the server's new connection arrived before the gateway's own was 1.2 s overdue, nothing closed the dead one later. The leader's notices arrived on the new one, so the gateway reported that it had a leader.

**Fix.** Each tick closes the preferred connection if the other has received a message while the preferred one was unresponsive.
The mere existence of another connection is not enough: a paused peer can have two, and must keep its queued messages. It sends nothing, so the rule does not apply to it.

**Test.** `NettyNetworkTest.movesToThePeersConnectionDuringAOneWayPartition`.

**Cost.** None in format or speed. The messages on the dead connection are lost, as at any reconnection.
