# Operating zone servers

## Which log a new key belongs to

A key file names the log for which it signs. With one zone a log, the log's generation was the key's. In a group that rule is wrong:
rotating one zone would start a new log, and stop the other zones, whose keys name the old one.

| Option | Result |
| --- | --- |
| Always replace the keys of the whole group | Simple, but one rotation stops five other zones and starts their seal countdowns |
| A flag that selects a new log | An operator who forgets it after a disk loss leaves old disks unfenced |
| A new log exactly when a rebuild names every unsealed zone of the group (chosen) | No flag. A partial rebuild is refused unless a zone of the group has a leader |

A key that was prepared for one log is replaced, not reused, if the command then needs another. The checks of all zones run before the first retirement.

## A stopping server was elected

The first run of `move-replica` refused 3 of 15,918 payments with `link_down`. A server's follower reported at once that it had nothing to hand over.
While the process waited 200 ms for another group's handover, that follower was given the leadership, and then the process exited. The election took
1.8 s on the loaded machine. A process now asks all its replicas a second time. That narrows the window to one pass of the event loop; it does not close it.

## First runs

Each ran on 10 cores of a busy, shared machine, with cold JVMs.

- `lost-group`, once, with 48 zones on 9 servers, 500 channels a lost zone and 1,000 payments/s: 16 zones paid again 10.3 s after their servers'
  launch. After the second loss, all 8,000 exits were paid exactly.
- `slow-server`, with 5 zones at 300/s, misses its bound: p99 from 5 to 15 s after the fault was 1,535 and 1,375 ms. In a run that sampled every
  second, the leader moved after 2 s, and p99 was 331 ms after 6 s, 113 ms after 8 s, and at most 35 ms from 10 s on. The cause of that delay is not known.

## Alerts

`ZoneWithoutLeader` and `WatchtowerQuorumLost` listed the zones by the targets' `zone` label. A group's target has none, so they could never fire.
They now list the zones from the ledger's series of the last day.

## Adding a zone: not built

The zone count is in signed and stored data. Books have one entry for each peer, and the verifiers of both SDKs compare lengths with the genesis. The
ledger's links, a zone's snapshot and a watchtower's chain state are sized by it, and routing tables are built at start. A new zone needs
a ledger order, a rules version at which each zone widens its books, and verifiers that read a missing entry as zero.

Reserving zones in the genesis and starting them later would avoid that, but helps no existing network, and differs little from idle zones in a
group. Until then, capacity grows by moving group replicas to new servers.
