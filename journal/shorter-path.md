# A shorter path for a cross-zone payment

## Problem

A cross-zone payment waits for a commit and a release in each of its two zones, and its countersignature is then written a second time. Three changes
were proposed. None is in the product.

Latencies are virtual ms from `LatencyBenchmark`: through a gateway, with round trips of 3 ms and no CPU time.

## Direct receipts

The guess was that the payer waits for its own zone to log the countersignature. It does not: `OutcomeSender` answers when the credit segment arrives,
and a read of a pending debit asks the recipient's zone ([current-reads.md](current-reads.md)). A receipt from the recipient's leader straight to the
gateway would save one more one-way hop, by calculation 1.5 of 28 ms. It needs a return address with every debit on a link, and the sender's leader
would still build the receipt for resubmissions. Not built.

## Cursors instead of countersignatures

Commit dbdc6bc has them, as rules version 3. Where the peer has the same watchtowers, the sender logs how far each link is confirmed every 250 ms, and
history takes the countersignature from the peer's blocks. Other links log countersignatures as before, since copying between watchtowers is not built.

One pair of `bench --zones 48 --servers 3 --rate 6000 --warmup-seconds 35 --seconds 20`, each on 6 cores of a busy 32-core VM. Figures are for one payment.

| | Zones' bytes | Watchtowers' bytes | CPU, µs | p50, ms |
| --- | --- | --- | --- | --- |
| Countersignatures | 5,531 | 4,266 | 502 | 1,358 |
| Cursors | 4,732 | 3,996 | 560 | 153 |

Cursors wrote 11% less, against an expected quarter. Other jobs starved the first run, which made its batches larger and cheaper, so the pair says nothing
about CPU or latency and may understate the saving. Confirmations are off the payer's path. The change was reverted: it adds a permanent rules version
and a second way to find a receipt, and had not been through the fault simulation. It deserves a run on quiet machines.

## Overlap of commit and release

Commit 84dedb4 has an **unsafe** prototype, which bounds the gain. The leader executes and signs a batch when it proposes it, and releases it once it is both
committed and on two watchtowers. It has no rollback and no separate proposer's signature, so a leader's failure can fork a zone.

| Disk latency | Failed | Serial: p50, p99 | Overlap |
| --- | --- | --- | --- |
| 0.5 ms | Nothing | 27.8, 31.1 | 22.5, 27.5 |
| 0.5 ms | A follower of each zone, and a watchtower | 28.1, 31.5 | 23.8, 27.7 |
| 5 ms | Nothing | 46.5, 56.2 | 614, 1,165 |
| 5 ms | The same nodes | 52.2, 64.5 | 36.3, 45.1 |
| 20 ms | Nothing | 112, 149 | 764, 1,370 |

It saves 4 to 5 ms with fast disks and 16 ms in one slow case. The two long stalls are unexplained, and may be a fault of the prototype alone. It was
reverted because it is unsafe, not because it lost: a safe version also needs rollback, and a way for blocks without the zone's signature into the ledger and rebuilds.
