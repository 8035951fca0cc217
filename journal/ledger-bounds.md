# What a client can make large on the ledger

Two stalls came from loops whose length a client chose. This list is from a model-run reading of every loop on the ledger's event loop, and of every buffer.
`n` is a channel's proven debits or receipts. "New" marks a bound that the fixes of those stalls added.

## Loops

| Loop | Bound |
| --- | --- |
| Decoding a request | 1 MiB, and 256 claims |
| Verifying and offering a request | Slices of weight 64 plus one claim, between other tasks (new). A payment, 4 deposits or 16 exits' totals weigh 1 |
| Valuing an exit | At most about 25 observations, each with O(log n) sums (new), for each generation of the zone's key |
| Recording or finding a debit or a receipt | O(log n) (new). The first use of a list from snapshot format 3 converts it, once |
| Merging a queued dispute | The observations that an exit retains, and 4 debits |
| Filling a block | 200 claims, and 8,192 that no longer take effect for each lane (new) |
| Deposits in a block | 20 batches of 500, and single ones |
| Payments in a block | 200 claims of 64 |
| Approvals in a block | 1,024 exits for each closing claim. An attestation approves the exits that its slot or another has voted on; only watchtowers' keys vote |
| Scanning deferred payments, each block | 200,000 (new), and at most 4 for each exit whose debits no books cover |
| Recording deferred payments | 4,096 of sealed zones and 4,096 others in a block (new) |
| Deliveries, and payouts | 2,000 each in a block |
| Windows that start or end in a block | Those of the exits that were approved in one block. At a seal, the zone's unapproved exits: at most 200 for each of `W` blocks |
| Revaluing a zone's exits | All its exits, at a retirement, a registration, the fallback's start or a prolonged window's end. Each needs a key of the operator or the zone, or a seal. **Not bounded:** linear in the zone's exits |
| Finding the oldest unpaid exit | One word for 64 exits, only while approvals are revoked |
| Advancing a cursor over withdrawals or link sequences | Each sequence once in the ledger's life |
| Netting | The zones, at most 256 |
| A page of exits, or a lookup by a node | 1,024 valuations |
| A page of blocks | 256 blocks or 1 MiB, and 32 reads at once |
| Copying the state for a snapshot | The tables' pages, and the ordinary objects below |

## Buffers

| Buffer | Bound |
| --- | --- |
| Claims in verification | Weight 4,096 plus one request, for HTTP and for nodes each (new weights) |
| Responses that wait for a sync | 8,192 |
| `exits`, `challenges`, `top_ups`, `withdrawals` | 400,000 each |
| `payments` | Three queues of 4,096 claims |
| `deposits`, `deposit_batches`, `bonds` | 65,536, 200 and 4,096 |
| `books`, `approvals` | 5 and 7 for each zone |
| Rejections of expiring orders | 100,000 |
| Deferred payments | As above (new) |
| Debits above the books, and undelivered ones | Ordinary objects, one for each transfer that a sealed zone signed beyond a peer's or its own books. They need the zone's signature, and deliveries remove them |
| Waiting payouts, and votes | One for each exit or withdrawal, and three for each exit |
| A sealed zone's last blocks | 192 MiB for each zone, on disk |
| Accounts, orders, channels, exits, debits and receipts | **Not bounded.** They are packed (receipts: new), and grow by at most a block's claims. See [the heap](bugs/bug-ledger-heap-grows.md) |
