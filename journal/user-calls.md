# The time of users' calls

## Problem

Only the payment path had been timed. Single runs suggested gaps elsewhere: 45 s for a statement of
1,000,000 rows, 15 s to run a paid payout file again, and webhooks one at a time. `nereid bench
calls` now times every call at two sizes. All figures here are from a 32-core virtual machine at a
load average of 60 to 195, where the same command's wall time varied threefold. CPU time (user and
system) varied by about a quarter, so comparisons use it, from three alternating runs each.

## What grows with the history

Nothing that reads a fixed amount: a balance, a page, a lookup and exit evidence took the same time
at 2,000 and at 1,000,000 credits, within the noise.

## Changes

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Evidence behind one read barrier instead of three. Median of 101, relative to a plain read in the same run | 3.0 to 3.1 times | 1.1 to 1.2 times | Yes |
| A page's signatures as one batch on the Vector API, with fewer regular expressions and `Writer` calls per row. Statement of 300,000 rows | 33.0 to 34.7 CPU-s | 21.8 to 23.1 CPU-s | Yes |
| A trie cache of 262,144 compact nodes instead of 16,384. Rerun of 100,000 rows, store of 300,000 payments | 25.5 to 27.0 CPU-s | 24.3 to 26.1 CPU-s | Yes |
| That, and the run skips the rows that its plan found final | 31.2 to 33.5 CPU-s; 23 to 39 s | 17.3 to 19.0 CPU-s; 13 to 16 s | Yes |
| A feed reads three pages ahead. `watch` of 100,000 credits, which also saves evidence now | 8.6, 15.3 and 10.9 s | 6.3, 9.4 and 16.2 s | Yes, but the gain is not proved |
| `listen --concurrency 32`, endpoint of 5 ms, start-up included | 1,000 events in 12 to 13 s | 3.3 to 4.1 s | Yes, as an option |

The statement's two changes were not timed apart. Its profile showed the cause only indirectly: the
native verifier is invisible to Java samples, which explained a fraction of the CPU time. The price
of the Vector API is the JVM's incubator warning on standard error, so `watch` and `listen`, which
rarely have a backlog, do without it. The price of batching is that a check runs twice if a
signature is invalid, to name it.

I expected the trie cache to fix the rerun. It removed a quarter of the system time and little else.
Each row was looked up in the plan and again in the run, with a curve check of its recipient, and
not doing that was the gain. About 11 CPU-s of any payout run are fixed, mostly compilation.

Webhooks stay sequential by default because the order is a documented guarantee. The window starts
at the cursor, so a failing event lets at most N - 1 others pass, and a crash repeats at most those
and what the lagging cursor file had not recorded.

## Payout files, on 4 dedicated cores

A run with `--chain-length 10000000` showed that no read grows with the history. The largest cost per item was a payout: 195 us
a row in a file of 1,000,000, and 77 us in its rerun, against 22 us for a statement's row. The wallet's trie hashed every key,
including `state/N` and `signed/N`. So each of a payment's three appends walked the whole trie, and those two kinds filled two
thirds of its cache. Now they keep their sequence as the key, and have a small cache of their own.

A file of 100,000 rows on a development cluster, with other jobs on the disk. Single runs unless a range is given:

| Variant | First run: wall, user CPU | Rerun: wall, user CPU | Kept |
| --- | --- | --- | --- |
| Before, 4 runs (a fifth, on a cold cluster, took 25.6 s) | 15.6 to 17.2 s, 24.8 to 28.3 s | 6.9 to 7.4 s, 11.9 to 12.5 s | |
| Ordered keys alone | 14.0 s, 22.7 s | 5.8 s, 10.8 s | Yes |
| Those, and less inlining (compilation had been 16.5 s of 30 CPU-s) | 13.3 s, 17.2 s | 6.3 s, 7.8 s | Yes |
| Ordered keys, and no optimizing compiler | 19.1 s, 23.3 s | 6.8 s, 6.3 s | No |
| Less inlining, a 256 MB young generation and the vector verifier | 13.4 s, 17.4 s | 5.0 s, 6.6 s | No |
| Less inlining, one checkpoint at a time, a precompiled pattern, and one curve check a row instead of two; 3 runs alternating with "before" | 13.5 to 14.3 s, 17.7 to 18.2 s | 5.1 to 6.4 s, 6.5 to 7.9 s | Without the single check |
| That, and 4,096 transfers in flight instead of 1,024; 2 runs | 10.4 and 12.4 s, 14.5 and 17.0 s | | No |

I expected a clear gain from the single curve check, since the two were 30% of the event loop's samples. There was none, because
the run now waits for its window of 1,024 transfers, and the cores were a third idle. It needed a new public type, so it was
dropped. The gain of the checkpoint change is not proved either. The larger window is faster, but one wallet would then hold four
times the 1,024 unreleased submissions that a slow zone is sure to admit; its effect on other payers was not measured.

At 1,000,000 rows, the first run went from 195 s to 165 s (217 to 171 CPU-s) and the rerun from 77 s to 62 s (84 to 65 CPU-s). Those
are single runs, with different files, clusters and server builds. So the gap is narrower, not closed; the rest was not profiled at that size.

The same file, saved again with combining accents (NFD), had other reference bytes, and a rerun would have paid those rows twice. It
was the one silent misreading among 68 generated variants of a payout file. References in a file are now normalized to NFC.

## Listeners save evidence

`watch` and `listen` reported credits that only memory held. With the zone and its watchtowers lost,
the merchant could not exit with them.

| Option | Verdict |
| --- | --- |
| Write to the wallet's store | Rejected: a listener would hold its lock for days, and block refunds. |
| One shared file | Rejected: a replay could overwrite a later credit, and a lock would let one paused listener stop the others. |
| One file for each concurrent writer, locked during the write | Chosen. The wallet verifies and merges them before an exit, an export or an offline balance. |

Only the last credit of a poll is written, since its totals cover the earlier ones: two syncs a poll.

## The two worst gaps

Both were timed on 4 cores of a busy machine (load average 21 to 44), in three alternating runs of one commit with and without the
changes. Each run had a new cluster and a chain of 600,000 credits.

| Call | Before | After |
| --- | --- | --- |
| Page of 100 with one entry in each large block, median of 3 unread pages | 401, 567 and 495 ms | 39, 42 and 59 ms |
| The first of those pages, with cold code | 473, 567 and 567 ms | 94, 99 and 97 ms |
| Page of 100 in a dense chain | 14, 13 and 15 ms | 12, 10 and 12 ms |
| Stream catch-up of 60,000 credits | 2.3, 2.7 and 2.8 s | 2.7, 2.1 and 2.7 s |
| Payout of 100,000 rows | 18.3, 17.6 and 19.1 s | 13.3, 10.5 and 13.9 s |
| Its CPU time | 23.6, 22.5 and 23.3 s | 18.3, 14.9 and 18.7 s |
| The same file again | 6.0, 7.0 and 7.4 s | 5.3, 5.2 and 6.1 s |

**The page.** [The history index](history-index.md#a-stored-outline) has the design. The floor is about 20 ms (computed): the 10 ms of a dense page,
and 0.1 ms an entry to open one or two outlines and hash 16 entries of each.

**The payout.** I had blamed the window of 1,024 transfers. A profile showed 10.3 s of CPU on the wallet's one event loop. Its samples, before and
after, come from two runs with different stores, and the changes were not timed apart:

| On the event loop, for 100,000 rows | Before | After | Change |
| --- | --- | --- | --- |
| Trie lookups and appends | 3.9 s | 1.7 s | A set-associative cache of compact nodes instead of a `LinkedHashMap<Long, ...>` |
| Curve checks of recipients | 1.8 s | 0 | Once a row instead of twice, on worker threads |
| Signing | 1.3 s | 1.4 s | |
| All | 10.3 s | 5.9 s | |
| Collections, off the loop | 1.5 s | 0.5 s | Commons Codec allocated 8 KiB for each address; results are formatted only with `--results` |

The single curve check had gained nothing by itself earlier. A payout now takes 35 CPU-s in all, 15 of them in the nodes, so 4 shared cores cannot finish it
in under 8.7 s. The wallet's own floor is its signatures, 1.4 s. It spends 3 s on start-up, parsing and the plan, and 3 CPU-s on compilation.

Single runs of what was not kept, against 13.5 s:

| Variant | Wall time | Why not |
| --- | --- | --- |
| Sign 128 transfers a task, so that sending overlaps signing | 13.1 and 11.7 s | Within the noise |
| A window of 2,048 | 10.9 s | One wallet would hold twice what a slow zone is sure to admit |
| A window of 4,096, signed 256 a task | 10.5 s | The same, for little more |

## Gaps that remain

- **A statement** uses 40 CPU-s and under 2 cores for 1,000,000 rows. A deeper read-ahead was not
  tried: three pages of each chain already take most of a zone's read budget of 8,192 records.
- **A payout** signs and indexes on one thread, about 60 us a row.
