# Storing blocks on watchtowers before their release

## The problem

A payment must stay final when its zone is destroyed a millisecond later, so two of three watchtowers sync each block before
anyone sees it. That puts them on the payment path: 100,000 payments a second through each, or 48 zones of small blocks.
Any one of them may come back with an old or empty disk, and cannot tell.

## One log, never truncated

All zones share one log, so 48 zones share each sync. A block is stored as the bytes that arrived. Decoding, the Merkle root,
the signature and the index keys are computed on the worker pool; the event loop folds the books and appends.

A shared log cannot be truncated for one zone. A block therefore supersedes the unreleased blocks from its height on, and a
cut needs no record: the watchtower derives it again from the fresh ledger head that every start waits for.

## An acknowledgement that outlives its disk

Watchtower A acknowledges block 6 and loses its disk. It backfills from B and C, which have only block 5. Then B syncs block 6,
and the leader, which still counts A, releases a block that only B holds.

| Option | Why not |
| --- | --- |
| A tells the leader to discard its acknowledgements | The message may never arrive, and a deposed leader may hold one too |
| Acknowledgements expire | Safety would depend on a clock |
| A counts its starts | An empty disk has no counter |
| **Each acknowledgement names the process that the sender knows on each watchtower** | Chosen |

Two acknowledgements form a quorum only if each names the other's process. What B acknowledged before it learned of A's new
process is in the head that A backfills to; what it acknowledges afterwards cannot pair with the old A. Process ids were random at first,
and a peer accepted a new one only with its current challenge. They are now [ordered numbers](bugs/bug-replaced-watchtower-still-runs.md).

The cost: after a restart, two watchtowers must have exchanged heartbeats before they can form a quorum.

With one peer down, A asks the leader instead. The leader's own height is not enough, since a deposed leader may be far behind.
It first commits an entry after A's start, and then names its height.

## A new leader while one watchtower is lost

With one watchtower lost, a restarted one waited for a leader, and a new leader waited for two recovered watchtowers. The zone stalled until it was sealed
(simulation seed 5000211). The same messages arise when the replicas and one watchtower were rolled back and the third is only cut off, and signing then
spends money twice. So the leader needs evidence that no disk can give.

| Option | Verdict |
| --- | --- |
| Count a restarted watchtower's head | That is the double spend |
| Trust a log that is not empty | Misses restored backups, and two empty replicas beside a lagging one |
| One replica that never restarted | It may lag behind two rolled-back ones. `LostDisksTest` shows the second signature with a quorum of 1 |
| **Two replicas that have run since one of the zone's batches, and have the leader's state digest** | Chosen. Only the third can have forgotten anything, which the start-up guard tolerates |

A replica counts once it has caught up and then executed a batch, since that batch's leader had passed the same guard. The leader asks only after 200 ms
without the watchtowers' heads, which stay the first choice because they also expose a stolen key's blocks.

If two replicas restart as well, nothing in memory is left, and the operator must replace the lost watchtower. The simulated operator does so in that case only.

## Release without the zone

Heartbeats carry each head's height and hash every 50 ms. Two watchtowers that count and hold the same block release it.
Up to a registered cut, two synced copies suffice even if a holder is recovering, because the new leader needs those blocks to start.
The same heartbeats drive repair, so a leader keeps only unreleased blocks and never waits for the third watchtower.
A block is requested from a peer only after 100 ms, when it is no longer likely to be on its way from the leader.

## Measurements

`StoreBenchmark` runs three watchtowers in one process, with real threads and syncs but no sockets or TLS. 70% of payments cross
zones, and both zones' entries are counted. The machine was a 32-core AMD EPYC VM with a load average of 30 to 55 from other work,
so the figures are noisy. CPU is that of one watchtower's threads, without the collector's.

| Load | Heap | Release p50 / p99, ms | CPU per payment, µs: workers + loop + disk |
| --- | --- | --- | --- |
| 4 zones, 100,000/s, 125 per block | growing | 2,800 / 3,125 | 9.3 + 2.8 + 6.0 |
| the same, with a profiler | growing | 6,993 / 7,817 | 11.1 + 4.9 + 9.2 |
| the same | pre-touched | 3.8 / 12.6 | 6.3 + 2.2 + 2.9 |
| the same | pre-touched | 16.8 / 91.1 | 4.9 + 1.2 + 3.9 |
| the same | growing | 2.5 / 12.3 | 5.5 + 2.1 + 2.9 |
| 48 zones, 28,800/s, 6 per block | pre-touched | 2.5 / 28.4 | 18.3 + 14.7 + 8.5 |

The goal was 6 µs; the best run took 10. The profile shows the workers' share as SHA-256 and the derived codecs.

A wrong guess: after the third run, page faults of a growing heap looked like the cause of the first two. The fifth run
disproved that. In the second run, syncs took up to 390 ms and young collections 50 to 250 ms, against 4 to 8 ms in the third.
Blocks that wait for the disk are held decoded, so a stall lengthens collections, which may prolong the stall. The benchmark's
leaders have no limit on unreleased blocks, unlike real ones. This is not resolved.

## Do the tests notice?

400 seeds of `StoreFaultTest` passed. After the archive directory was added, seed 129 read a chain that lacked its last state.
A corrupt index page had restarted the watchtower, and the test waited for one zone to recover and then read the other. That
zone held block 221, but had not synced the note of its release, and correctly served up to 220. The test now waits for both.
Zones are not affected, since their queries name a minimum height.

These defects were inserted, one at a time:

| Defect | Caught by |
| --- | --- |
| Process ids ignored in the quorum | One scripted test; none of 8 random seeds |
| Acknowledgement before the sync | One scripted test; none of 8 random seeds |
| No recovery after a start | Two scripted tests and 7 of 8 seeds |
| Release without the peer's height | 8 of 8 seeds |
| Seal and retirement ignored | Two scripted tests |
| No truncation above the cut | Nothing at first: fork repair replaced the void blocks later. The test now checks the head before any new block. |
