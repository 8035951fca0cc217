# Links: push once, pull to recover

## Problem

A link must be ordered and exactly-once across lost messages, leader changes on either side, restarts and the destruction of a zone, while a
replica's memory must not grow with the payment count. A payer must also be able to get an old receipt, half of which the other zone signed.

## Options

Compared by reasoning; only the last of each table was built.

| Recovery | Verdict |
| --- | --- |
| Keep unacknowledged segments in the replicated state and retransmit | Needs a buffer on each side (the recipient must resend credits too), both in every snapshot, and still a second mechanism for a dead zone |
| The sender's leader refetches from its watchtowers and retransmits | No buffers, but still nothing delivers a dead zone's transfers |
| The receiver pulls from the sender's watchtowers | Chosen. The state is two cursors per link, and a dead zone is only a peer that stays silent |

| Old receipts | Verdict |
| --- | --- |
| Ask the recipient's watchtowers on each read | Nothing extra is stored, but one history page fans out to 47 zones, and a partition makes final payments look pending |
| Log the countersignatures in the sender's zone | Chosen. 64 bytes per payment plus one header and multiproof per segment, and they ride on later batches, off the payment's path |

## Wrong guesses

- Dropping out-of-order segments and pulling looked sufficient. Under load it never converges: pushes that arrive while the pull is in flight
  are dropped too, which opens the next gap. `SegmentInbox` keeps a bounded reorder buffer.
- Sorting a block's entries by peer would make each segment a contiguous range with a shorter proof. It breaks the order of one sender's
  pipelined transfers, which replay needs. Entries stay in execution order and segments use a general multiproof.
