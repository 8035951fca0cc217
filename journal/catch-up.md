# A watchtower's catch-up

## The problem

At full size, the payments were slower after a [lost site's return](lost-site.md#on-separate-machines) than during its loss, and each returning watchtower grew from 1.4 to 3.8 GiB.

The first guess was the serving peers. In a run of d1e386f0 with a cut of 35 s, the samples of two of them showed a usual load. The two returning ones that were examined were saturated:
their young collections took 0.50 and 0.63 cores over the whole sample, against 0.06 and 0.09, and one left connections unanswered 20 s after its return.

Each of 16 zones asked the same peer for 2 MiB at once, and again as soon as that had arrived. The inboxes then held up to 64 MiB, and the feed to history 32 MiB, all decoded, at five to seven times that size.
History applied those 32 MiB in one task of its loop. Besides, each zone kept up to 4 MiB of its leader's new blocks behind the gap, from the moment of the return.

## Options

| Option | Verdict |
| --- | --- |
| A fixed rate | Not built. It must exceed the zones' own rate, or the catch-up never ends |
| At most two open requests | Not built. After each start, 256 zones with one missing block each would take 128 round trips |
| Request only while the feed's lag is small | Not built. The leaders' blocks of other zones could keep it large, and starve a zone that is needed for a quorum |
| Smaller batches | Not built. A zone of 25,000 payments a second would not catch up across 30 ms with 1 MiB |
| **The zones take turns within two budgets of bytes** | Chosen: 2 MiB of estimated answers for each peer, and 4 MiB of copied blocks that history has not indexed |

A request counts toward its peer's budget for only 100 ms. Otherwise a silent peer would cost each zone a timeout in turn, and a new watchtower would read a distant archive on two threads.
The zones start at alternate peers, and a leader's block behind a gap of over 256 is dropped. The messages are unchanged.

## Results

`StoreBenchmark DIRECTORY RECORDING 16 3 100 10000 0 56 20000` with `-DoutageSeconds=20` runs three watchtowers and their leaders in one process, here on four cores of a shared machine. One run each; the parts of the change were not timed alone.

| | Caught up after | Largest lag of history that was sampled | Largest heap of the process that was sampled | Release after the return: p99 of the first 4 s; maximum |
| --- | --- | --- | --- | --- |
| Before | 4 s | 12 MB | 4.4 GB | 397 ms; 422 ms |
| After | 4 s | 1 MB | 2.4 GB, as without a catch-up | 47 ms; 66 ms |

The three share their cores and their heap there, so the returning node delays its peers more than it would on separate machines.

With real processes, `bench --zones 16 --servers 3 --shoppers 30000 --merchants 1000 --rate 5000 --seconds 75` shared four cores with its cluster, and one watchtower was paused for 35 s. One run each, and every payment became final:

| | That watchtower before the pause; 30 s after it, GiB | Payments' p99 in each 5 s: the last before the return, and the next three |
| --- | --- | --- |
| Before | 1.0; 2.0 | 95; 1,401, 429, 144 ms |
| After | 1.0; 1.5 | 162; 293, 374, 122 ms |

The remaining growth is probably the heap's target, which follows the allocation rate. ZGC returns unused memory after 300 s at the earliest, and a shorter delay was not tried. [At full size](lost-site.md#after-the-paced-catch-up), the largest watchtower reached 2.4 GiB, against 3.7.
