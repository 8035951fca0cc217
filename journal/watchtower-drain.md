# Draining a watchtower

## The problem

A zone kept its three watchtowers for ever. `replace` moved one to another host under the same name, but the pool could not shrink, and an added
watchtower took no load from the others.

| Option | Verdict |
| --- | --- |
| Run the drained name as a second process on another watchtower's host | Rejected. The process count stays, and no host qualifies if the two share a zone |
| Reload the assignment in running nodes | Not built. Leaders, stores, duties, gateways and the ledger would each need a second way to be set up |
| A fourth watchtower that copies the zone before it takes the slot | Not built. It would keep the zone's fault tolerance during the copy, but needs a new role in repair and release |
| **Hand the slot over as `replace` does, with restarts in a fixed order** | Chosen. The release protocol and the ledger's rules are unchanged |

## The order

The slot goes from the source to the target, and two peers stay. Two watchtowers form a quorum only if each has the other in its topology.

| Restart | The zone's quorum meanwhile | Why here |
| --- | --- | --- |
| The target, with a key of a later generation than the source's | Any two | The first peer applies the slot's generation on the ledger to the target, and would otherwise ignore it in their other zones |
| The first peer | The source and the last peer | The target needs a peer to copy from |
| The source | The peers | It must have left before the target's files name the zone, so that no crash can give the slot two holders |
| The target; then the ledger, the replicas and the gateways | The peers | The last peer does not know the target, so only a leader can end its recovery |
| The last peer, once the target is healthy | The first peer and the target | |

Each node reports a digest of the assignment that it started with. That makes a repeated command skip finished restarts, and exposes a `--command` that
installs no files. A single rolling restart for all moves has no valid order, since one move's target is another's last peer.

A watchtower answered `wrong_zone` for a zone that it does not store, which clients treat as final. With an old topology that would fail reads, so it now
answers `unavailable`.

## Results

`chaos --scenario drain-watchtower --zones 4` shrank a pool of four to three in 3 moves and 33 restarts, on 5 shared cores. All 210,997 payments became final.
The histories were minutes long; the copy of a long one is not measured.
