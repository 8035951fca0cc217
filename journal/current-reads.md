# Reads that reflect every final transfer

## Problem

An independent client held a receipt and then read from a watchtower: 560 of 38,459 reads lacked the transfer, and an isolated watchtower served
28.8 s old data with status 200. Another 5,795 answers said `pending` about a final transfer, for good if the sender's zone died just then. A leader also
passed on whatever its watchtower returned, so one old index file gave empty exit evidence.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
| --- | --- | --- |
| Is this watchtower current? | Ask the leader | A sealed zone has none, and that is when watchtowers are read |
| | A lease from the peers' heartbeats | Stale by up to one heartbeat, and rests on clocks |
| | **The stored heights of two recovered watchtowers** | Chosen. One round for all reads that arrive together. A read waits for the release of the higher one |
| Is this debit final? | Ask the recipient's leader | No answer during its elections, or once it is sealed |
| | **Ask the recipient's watchtowers, through the same barrier** | Chosen. A credit that they hold needs no barrier, and "not yet" needs no disk |
| How to say "unknown"? | A new status | Released clients would fail on it in every partition, though they must treat it as `pending` anyway |
| | A field of `StateRecord` | Wallets store that record |
| | **A response header** | Chosen. The cost is that streams and batches cannot mark single records |
| How to find a deposit? | Binary search on `deposit_total` | Needs no index, but reads O(log n) blocks for each deposit of the channel |
| | **An index key** | Chosen, as for recipient with reference, and for refunds. A debit with a reference costs one more index record, and an older index is rebuilt |

## A leader's reads without the log

A leader's read waited for a batch to commit, and then for a probe of the watchtowers. Its token was verified alone, with two thread hand-offs, and its
answer took two more.

| Option | Verdict |
| --- | --- |
| A leader lease | Not built. It rests on clocks, and a rebuilt zone still needs the probe |
| Raft's read index beside the probe | Not built. Four more messages a round |
| **The probe alone**, answered with each watchtower's stored height | Chosen. A read must reflect released blocks only, and each is on one of any two watchtowers |

The value is taken when the probe leaves. If a watchtower then reports a block that the leader has applied since, a successor may have released it
first, so the value is taken again. Reads keep the rounds' pacing, since a probe for each read would cost six messages.

`LatencyBenchmark`, in virtual ms through a gateway, with 3 ms round trips. The client and the gateway account for 6 ms.

| Disk latency | p50, p99 before | After |
| --- | --- | --- |
| 0.5 ms | 17.0, 19.8 | 11.7, 14.1 |
| 5 ms | 24.8, 31.3 | 14.4, 25.3 |
| 20 ms | 56.3, 86.4 | 32.3, 73.1 |

Two pairs of `bench --clients wallets --gateways 1 --zones 4 --servers 3 --rate 600`, each run on 6 cores of a 32-core VM with a load average above 40:

| Build | Balance read p50, ms | Payment p50 and p99, ms | CPU µs a payment: zones, watchtowers |
| --- | --- | --- | --- |
| Before | 52 | 102, 323 | 1,931, 1,039 |
| After | 19 | 51, 3,711 | 2,162, 1,305 |
| Before | 116 | 365, 1,313 | 1,565, 817 |
| After | 31 | 81, 356 | 1,864, 1,058 |

They show no saving of CPU. The slower runs probably had larger batches, but that was not measured. The p99 of 3,711 ms is unexplained, and did not recur.

## What went wrong

- Four simulation tests hung once reads were strict, and passed when the checker's last reads and the wallet's exit asked for stale data. A sealed zone can be left with one watchtower.
- The lookup keys were committed before the rebuild of older indexes. In between, a deposit in released data was reported as absent, which the test of released data caught.
- A page read its elements and then its head, so a block indexed in between gave a head that the page was not complete up to. It now reads the head first. Found by reading.

## What remains

A leader can check a filtered page only by its head. An index that lacks one old match, but has the head, is for the watchtower's own checks to find.

## A sealed zone's last blocks

"Every released block is on one of any two" stopped being true when [last blocks](last-blocks.md) got their second copy on the ledger. In one of 100,000 seeds, a client saw
credit 7 of such a block, and a later read returned credit 5. `LastBlocksTest` shows two watchtowers that lack the block confirming each other.

Releasing last blocks only once a peer has them would stop a lone survivor's challenges. Asking the ledger in every round would stop reads whenever it and one watchtower
are down. So the ledger or the third watchtower is needed only while the lease cannot exclude a seal, and the books are not frozen.
