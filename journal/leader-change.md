# The slowest payment of a leader change

## Problem

With wallets, the slowest payment took 718 ms when a leader handed over, and 1,109 ms when its server was killed. The targets were 300 ms and, for
batching clients, 1 s. The guess had been cold code on the successor, as [before groups](tail-latency.md#failover-with-48-zones). It was wrong:
`LeaderChangeTest` showed the same figures on virtual time, where code costs nothing.

A new leader sends to the replica that last led each peer zone. For a zone of its own group, that is the leader it has just replaced. Both ends of such a link
wrote to the old server until 600 ms of silence made them ask every replica. `longest_stall_ms` hid this, since each zone still decided other payments, and the one
directed test paid only from another group.

## Changes

The slowest of 1,000 payments among four zones in two groups, through a gateway, in virtual ms with round trips of 3 ms. Each range is of eight seeds, or six for the first figure.

| Fault | Before | After | Change |
| --- | --- | --- | --- |
| Handover | 421 to 822 | 47 to 92 | A zone of the same group is led by this replica |
| The leader goes silent | 399 to 1,199 | 415 to 419 | The same. A new leader also sends its totals at once, so that the peer pulls lost segments without waiting for a heartbeat |
| Both groups' leaders go silent | 1,071 to 1,228 | 513 to 598 | A remembered leader that does not answer within the first 100 ms is forgotten |
| The leader's process is killed | 510 to 1,175 | 53 to 88 | A follower starts a pre-vote when its last connection to the leader closes |

## A closed connection as a failure detector

The kernel closes a dead process's sockets, so the followers knew of a crash 400 ms before they acted. A shorter timeout was
[rejected](tail-latency.md#failover-with-48-zones) because it deposes a leader that is only slow. A slow leader keeps its connections, so this signal has no such cost.
A pre-vote needs the other follower, which grants it only after losing the leader too. Safety does not depend on the signal, since reads use no lease, and `FaultSchedule` draws false ones.

The followers see the close at different times, so the first pre-vote is often refused. If the second follower's log is the shorter one, its own is refused too. The first
therefore asks again at once, instead of after 50 to 150 ms.

Not built: waiting for a refused reconnection, which would make the signal certain and cost a further round trip. A machine that loses power or its network still takes the timeout.

## On real processes

The two commits ran alternately on a 32-core AMD EPYC virtual machine, with [the steady-load commands](../docs/performance.md#steady-load) and
`--seconds 14 --fault kill-leader`. Every payment became final and every balance was right. The changes were timed only together.

| Load | Figure, ms | Before (e1d55a00) | After (e5268df9) |
| --- | --- | --- | --- |
| Batching, 48 zones, 30,000 a second | Longest stall | 488; 522; 537 | 323; 150; 152 |
| | Slowest payment | 1,176; 1,111; 1,125 | 457; 219; 193 |
| | p99 | 183; 103; 129 | 237; 119; 62 |
| Wallets, 8 zones, 5,000 a second | Longest stall | 534; 482; 521 | 135; 140; 107 |
| | Slowest payment | 1,149; 1,174; 1,106 | 247; 217; 192 |
| | p99 | 453; 498; 420 | 87; 66; 61 |

The batching p99 shows no gain beyond its variance. In one wallet run after the change, one of the 66,667 streams reconnected. The paused server on
separate machines was not measured again.
