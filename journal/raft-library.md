# The Raft library

## Problem

A zone proposes 100-1,000 commands a second, of 0.3-400 KB each. Its state is about 50 MB at 260,000 channels. A replica
must fit in 512 MiB, never stall payments for a snapshot, and run unchanged under deterministic simulation.

## Choosing a library

An earlier comparison ran three processes of each library with sync on. It was not repeated for this entry.

| | MicroRaft 0.9 | SOFAJRaft 1.4.1 | Ratis 3.3.1 | Aeron 1.49.3 |
| --- | --- | --- | --- | --- |
| Commit p50 / p99, ms | 1.3 / 3.0 | 1.8 / 2.9 | 2.5 / 5.5 | 3.1 / 6.5 |
| Cores at 2,000 entries/s | 1.2 | 4.0 | 6.3 | 4.2 |
| Idle RSS per process, MiB | 130 | 370 | 400 | 300 |

MicroRaft was also the only one shown to run on a simulated clock and network. Its large snapshots were untested.

## Option 1: MicroRaft through its public API

`PlainMicroRaftBenchmark` (commit 0285d2f) syncs and snapshots on the Raft thread, as the library expects. All three replicas
snapshot at the same index, so commits stop for the whole write: 275-310 ms for 50 MB in the table below, and 1,337 ms in
one earlier run. Its source shows four more problems:

- Every snapshot chunk and every command since the last snapshot stays on the heap.
- Batches are limited by entry count, and one is in flight per follower. The retry timer resends the whole batch.
- A rejected append moves back by one entry per round trip.
- It logs and swallows exceptions from the state machine, the transport and its own tasks.

## Option 2: file references as snapshot chunks

Rejected from the source, not built. `takeSnapshot` must return all chunks at once, and the log is truncated straight
afterwards, before a background write could finish. A transfer restarts whenever the leader takes a newer snapshot.

## Option 3 (the first release): MicroRaft decides, this module does the I/O

MicroRaft keeps terms, pre-votes, votes, log matching, the quorum check and the commit rule. It sees only indexes and terms.
The cost is that much of Raft's mechanism is this project's own code, and `MicroRaftCore` depends on library internals.

| Part | Job |
| --- | --- |
| `LogStore` | One append-only log holds terms, entries and snapshot references, so one sync orders them all. Up to 8 MiB of commands are cached, but committed ones only within 1 MiB. |
| `Replicator` | Pipelines up to 4 MiB in batches of 1 MiB. The commit index travels with the next entry or heartbeat: 4 messages per entry. A rejection carries the follower's last index. |
| `Snapshotter` | Writes in the background, at a threshold that each replica varies by 25%. Keeps up to 4 thresholds of log for a follower that is catching up. |
| `SnapshotDownload` | Pulls the offered file in 2 MiB pieces. The leader keeps that file while it takes newer snapshots. |
| `Applier` | Calls the state machine outside MicroRaft, so its exceptions stop the node. Entries store the commit index, so a restart replays without a leader. |

MicroRaft's own snapshots have no chunks; they only trim its window of entries. To install a real snapshot, the replica builds a
new MicroRaft node, because the library's truncation loops over every skipped index.

### Measurements

`RaftLogBenchmark DIRECTORY 1000 1000 8 50 N`: 1,000 commands/s of 1 KB for 8 s, open loop, three replicas in one JVM. The snapshot
is 50 MB of random bytes, not a real zone's state. Three alternating runs on a shared 32-core AMD EPYC VM (ext4, load average
10-15), so the medians are noisy. The plain variant passes objects between threads, with no encoding, sockets or TLS.

| | p50, ms | p99, ms | Longest, ms | CPU per entry, all replicas, µs |
| --- | --- | --- | --- | --- |
| Plain, no snapshot | 0.9 / 3.0 / 2.0 | 4.6 / 10.3 / 7.1 | 10 / 16 / 17 | 775 / 720 / 810 |
| Chosen, no snapshot | 1.4 / 2.5 / 2.1 | 6.1 / 10.0 / 8.1 | 24 / 18 / 22 | 1,580 / 1,590 / 1,680 |
| Plain, snapshot every 4,000 entries | 2.4 / 2.0 / 0.8 | 248 / 233 / 197 | 310 / 300 / 275 | 771 / 907 / 841 |
| Chosen, snapshot every 4,000 entries | 1.3 / 2.8 / 1.5 | 6.0 / 10.4 / 6.3 | 19 / 19 / 15 | 1,645 / 1,687 / 1,585 |

The chosen design uses twice the CPU in this comparison. The share of TLS and sockets was not separated from that of the extra thread
hand-offs. In a 35 s run (1,273 µs per entry), the event loops took 229 µs in user code and 317 µs in the kernel, and the sync threads 78
and 501 µs. Two thirds is kernel time, so larger batches from the zone are the way to spend less.

| Other runs | Result |
| --- | --- |
| 500 MB snapshots, 128 MiB heap for all three replicas, 2 runs | p99 7.0 and 9.6 ms, longest 18 and 31 ms |
| 100 commands/s of 400 KB, 23-24 snapshots of 50 MB in 10 s, 2 runs | p50 3.7 and 4.5 ms, longest 15 and 19 ms, 10 and 16 ms of CPU per entry |
| Restart until caught up, in a warm JVM whose state machine discards the chunks | 133-183 ms at 50 MB, 587 ms at 500 MB |
| Empty disk until caught up, likewise | 606-623 ms at 50 MB, 3.0 s at 500 MB |
| Leader stopped until the next one is ready, 18 runs | 355-406 ms |

Restarts first measured 1.1-1.3 s. The benchmark had started the log before it gave the network its peers' addresses.

## Elections

One second of MicroRaft's clock is one 50 ms tick, and the leader timeout is 8 ticks, or [up to 30 after a stall](overload.md). The clock counts ticks, not elapsed time, so
a paused process sees no timeout. A heartbeat's reply does not wait for a sync. Four corrections were needed:

- **Split votes.** Both followers time out together. Over 200 simulated failovers with aligned ticks, the median was about 545 ms, the 95th percentile 639 ms
  and the worst 1,136 ms. Now a replica that grants a pre-vote to a lower index does not stand in that tick: 361-402 ms.
- **A higher term in a rejected pre-vote** is ignored by MicroRaft. Without the correction, 4 of 2,000 seeds fail.
- **A granted vote** restarts the leader timeout. MicroRaft would start a pre-vote against its own candidate at the next tick.
- **The election timer** starts after the candidate's sync and doubles on each failure, so that slow disks can finish an election.

## Option 4 (chosen): no library

MicroRaft's tasks log and swallow their exceptions, so option 3 called the protected `doRun` by reflection, and the library has no other way to surface them.
It also depended on four undocumented behaviours, and its three adapter classes had 606 lines. What the library still decided is now `Election`,
`LogStore.mergeEntries` and `Leadership.advanceCommitIndex`, about 250 lines, with the four corrections above. With exactly three replicas, a candidate
needs one peer's vote, and there are no membership changes. The election messages and the files did not change.

Two rules differ from MicroRaft's. A voter accepts a candidate one tick before its own timeout, because their ticks are not aligned. A candidate whose
timer ends returns to the pre-vote, and still counts a late vote, so it does not raise the term while it is alone.

The module's existing tests passed with no change to their assertions, as did 5,000 seeds of `RandomFaultTest`. The change was not made for speed, and was not timed
by itself; MicroRaft had about 2% of a zone server's profile.
