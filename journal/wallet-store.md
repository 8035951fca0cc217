# The wallet's store, and paying a reference once

## Problem

A payment must happen once, whatever kills the wallet, even after a restore or while a second copy
pays. Refunds must never exceed their payment under the same faults. And a CLI command opens the
store every time, so opening cannot depend on the length of the history.

## Where "once" is decided

| Option | Verdict |
| --- | --- |
| Ask the zone for the reference before each payment | Rejected on paper. It adds a read to every payment, the zone cannot prove absence, and two copies can both hear "no". |
| Search only after a conflict, and remember recent references | Rejected on paper. A retry that is older than the memory pays twice. |
| Index the whole state chain locally, and sign only on its head | Chosen. |

Transfer n names the hash of transfers 1 to n - 1. If the wallet signs only with all of them indexed,
the zone's one-successor rule does the rest: a copy that knows less gets a conflict, reads what it
missed and checks again. A refund's reference names its payment, so the refunded total is one more
index over the same chain. Payout files need no progress file. The price is that a restored wallet
reads its outgoing history before it pays: 11.6 s for 100,000 payments. An exit does not wait for it.

The key is the recipient and the reference, not the reference alone. Two merchants both have an
`order-1`, and a payroll file gives every row the same reference.

## The index

Of these, only the chosen design was built; the others were estimated. [SQLite](#against-sqlite) was built later.

| Option | Open | Lookup | Drawback |
| --- | --- | --- | --- |
| Replay the log into a map | O(n) | Memory | 2.5 GB to read at a million payments. |
| Sorted runs with merges | O(log n) | O(log² n) reads | A second format, compaction, and recovery between two files. |
| Hash chains in the log, 16,384 buckets | O(1) | n / 16,384 reads | Linear: about 600 reads at ten million. |
| A hash trie in the log (`KeyValueLog`) | O(1) | About log2(n) / 2 reads | About 250 bytes of pointers per entry, and it needs [compaction](#compaction). |

With the trie, the index is the log, so they cannot disagree, and every read is checksummed. A commit
record makes the changes of one event-loop task atomic. A checkpoint every 256 KiB, one at a time, bounds the replay.
States and signed transfers are keyed by their sequence, not by a hash ([users' calls](user-calls.md)).

Measured on a 32-core virtual machine under other load (load average 30 to 75):

- `wallet pay` took 1.12 to 1.16 s on a new wallet and 1.15 to 1.24 s after 1,000,000 payments (three
  alternating runs each). The store was 2.5 GB.
- 100,000 payouts took 19.8 s and 20.9 s. The next 900,000 took 262 s, with a busier machine.
- Repeating the 100,000, all paid, took 14.7 s and 17.5 s. I expected a few seconds. The profile shows
  the trie's file reads: each row makes four lookups in entries that have left the node cache. A larger cache helped little ([users' calls](user-calls.md)).

## Against SQLite

Commit 3ee9b26c puts SQLite behind `KeyValueLog`, with `-Dnereid.sqliteStore=FILE`: WAL, full syncs, group commits off the event loop, and reused rows for the
transfers in flight. Both stores ran through the CLI, alternately, on one development cluster. The load average was 165 to 240 on 32 cores, so CPU time says more than wall time.

| Command | Trie: wall; CPU | SQLite: wall; CPU |
| --- | --- | --- |
| Three payouts of 100,000 rows | 75, 61, 54 s; 30, 34, 30 s | 70, 55, 85 s; 39, 35, 42 s |
| Their reruns, all paid | 20, 19, 18 s; 16, 16, 16 s | 21, 16, 15 s; 15, 13, 13 s |
| Five `pay` after 300,000 payments | 3.4 to 4.9 s; 2.6 to 3.5 s | 3.4 to 5.7 s; 2.6 to 3.4 s |
| The store after them | 828 MB | 617 MB |

The trie is not several times faster anywhere, so speed would not justify it. It stays because the SDK must need no native library and take under 10 MB. SQLite's driver is
a native library in a 12 MB jar, and the SDK has 0.3 MB to spare. SQLite for the CLI alone would give one wallet directory two formats, of which the SDK could open one.
The simulator also could not cut SQLite's power at each disk operation.

SQLite still needs 2.1 KB a payment against 2.8 KB, so most of the store is the receipts themselves, and reclaiming the trie's garbage would save about a quarter.

### SQLite without a native library

`io.roastedroot:sqlite4j` 3.50.4.1 is SQLite compiled through WebAssembly to bytecode, in 1.6 MB with its dependencies. It ran behind the same prototype, with one connection.
The stores alternated on 8 cores that also ran the cluster.

| Command | Trie | Native SQLite | sqlite4j |
| --- | --- | --- | --- |
| Three payouts of 100,000 rows, in s | 8.8, 9.7, 12.3 | 11.2, 12.2, 17.0 | 21.9, 27.0, 29.8, each from an empty store |
| Their CPU time, in s | 13.9, 15.7, 19.3 | 17.7, 19.0, 26.5 | 32.8, 40.2, 45.7 |
| Their reruns, in s | 6.2, 4.7, 4.4 | 4.5, 3.7, 3.9 | |
| `pay` from a new wallet, in s | 0.96, 0.78, 0.62 | 0.84, 0.85, 0.68 | 1.08, 0.89, 0.75 |
| The store afterwards | 710 MiB | 596 MiB | 0 bytes |

| Design | Verdict |
| --- | --- |
| sqlite4j | Rejected. Its driver copies the database into an in-memory file system, so commits never reach the disk: the reopened wallet showed a balance of 0. |
| Its bytecode on a file layer of our own | Not built. Payouts take 2.4 to 2.8 times as long before any sync, and durability would again be hand-written. |
| Native SQLite in a separate module | Rejected. No program can pay without a store, so each would need a native library and 22 MB. Payouts take 26 to 38% longer, the store is twice the compacted trie, its pages have no checksums, and the simulator could only test a substitute. |
| The trie with compaction | Chosen. |

## Compaction

A pass appends the live entries of the log's prefix again, and a commit advances the start position. So it needs no second file and no recovery of its own.
It drops confirmed transfers, and deflates about 32 KiB of values together. Deleting old receipts was rejected on paper: a repeated payment would then need the archive.

| 300,000 payments | Before | After |
| --- | --- | --- |
| The store | 744 MB | 309 MB, in 17 s, after three runs that got SIGKILL |
| Reruns of 100,000 rows, with identical result files | 5.6, 5.4, 5.8 s | 6.3, 7.0, 7.3 s |

- `compact` first only finished the current pass, which had started when the store was small. It left 671 MB.
- Each pass first waited 5 s, so a small, busy store outgrew its test's bound. Now only a newly opened store waits.
- With background steps during payouts, those took 9.3, 9.5 and 13.9 s against 8.8, 9.7 and 12.3 s. The merchant server's refunds had a p99 of 229, 315 and 169 ms
  against 390, 158 and 161 ms, on 8 cores with the network, which ranks nothing. A pass cannot keep up with a payout anyway, so it now pauses.

Simulated wallets use 16 KiB segments: 40 seeds ran 163 passes. `KeyValueLogTest` stops a pass at every disk operation.

## Expiry uses the zone's clock

The first plan was to sign with the local clock and correct it on `EXPIRY_TOO_FAR`. That fails: a
transfer dated a day ahead is neither accepted nor abandoned, and becomes valid a day later. So the
wallet reads the zone's time before its first signature, and advances it with the monotonic clock.
That read also lets a payment during an outage end as abandoned instead of unknown.

## A held exit

A zone can sign a transfer and be lost, with its watchtowers, before the payer hears of it. The payee's
challenge then holds the payer's exit, and the first version could not release it, since it had no
signed state. The opening is in the stored in-flight transfer and the ledger returns the payee's
evidence, so `exit` now joins the two.

## Start-up of the CLI

`wallet pay`, three alternating runs each, at a load average near 45:

| Change, alone | Wall time | CPU time |
| --- | --- | --- |
| None | 1.76 to 2.69 s | 4.3 to 4.9 s |
| No optimizing compiler | 1.49 to 2.01 s | 2.0 to 2.2 s |
| No native signature library (`nereid.crypto.pureJava`) | 1.83 to 2.14 s | 3.7 to 4.0 s |
| A dynamic class archive | 1.49 to 1.69 s | 3.3 to 4.0 s |
| All three | 0.91 to 1.14 s | 1.3 to 1.6 s |

An ahead-of-time cache gave 1.32 to 1.58 s where the class archive gave 1.18 to 1.23 s, and needed a
7 s training run, so it was dropped. Commands that verify many signatures keep the compiler and the
native library.

## Checks

The simulator stops the wallet at every disk operation and every 250 µs of a pipelined payment, by a
kill and by a power loss. Sending before the sync fails all four of those tests, and reporting before
the sync fails two. Two copies under random faults passed 200 seeds (`-Dnereid.seedCount=200`).
