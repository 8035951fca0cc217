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
| A hash trie in the log (`KeyValueLog`) | O(1) | About log2(n) / 2 reads | About 250 bytes of pointers per entry, and no space is reclaimed. |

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
