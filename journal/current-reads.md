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

## What went wrong

- Four simulation tests hung once reads were strict, and passed when the checker's last reads and the wallet's exit asked for stale data. A sealed zone can be left with one watchtower.
- The lookup keys were committed before the rebuild of older indexes. In between, a deposit in released data was reported as absent, which the test of released data caught.
- A page read its elements and then its head, so a block indexed in between gave a head that the page was not complete up to. It now reads the head first. Found by reading.

## What remains

A leader can check a filtered page only by its head. An index that lacks one old match, but has the head, is for the watchtower's own checks to find.
