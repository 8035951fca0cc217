# Congestion on the ledger

## Problem

Block space is 200 claims, and there are no fees. Someone with a stale exit gains by filling blocks until
the challenge is too late. A mass exit fills them with honest claims, and its payouts all fall due in one block.

## Late challenges

| Option | Result |
| --- | --- |
| One queue, oldest first | Not built. 720,000 dust exits would outlast a window of 3,600 blocks. |
| Challenges before exits | Dust exits no longer matter, but the attacker can challenge their own exits. In `floodDelaysNoChallengePastItsWindow` an honest challenge with 1 block left is behind 29 blocks of those. |
| The same, and no window advances in a block that challenges fill | Chosen. That challenge lands in time, after 29 paused blocks. The test fails when the pause is removed. |

A challenge of an exit that is already due goes to the last lane, since it has no deadline to protect and would only
pause other windows. The first version of the flood test overlooked this: it challenged exits that had
fallen due, and failed because the windows paused less than it expected.

What remains: an attacker with many states can delay all payouts, at 180 to 200 valid claims a block.

## A full queue

Refusing new exits at the limit would let dust keep honest exits out. The lane evicts the smallest exit of the zone
with the longest queue instead. The queue and the log hold verified *instructions*, with the totals and the signing block's
generation and height but no proofs. A signed exit in the run below had 1,169 bytes even with empty Merkle paths.

## Payouts that fall due together

250,000 `exit_paid` events of 83 bytes are 21 MB, above the 16 MiB message limit. A block therefore makes at most 2,000
payouts, round-robin by zone, which adds 125 blocks to the last payout.

## Measurement

One run of `LedgerNode` on the real event loop (4 workers), disk and HTTP server, with 48 zones, a 10 ms interval and no
followers. The client was in the same JVM, and the 32-core AMD EPYC was shared (load average up to 50), so the
times are upper bounds. Every exit was stale and had its own headers, which costs 4 signature checks.

| Step | Result |
| --- | --- |
| 250,000 exits verified and queued, in batches of 250 | 15.2 s |
| All included | 1,262 blocks after the first batch |
| 250,000 challenges, sent after that, included | 1,255 more blocks, 1,250 of them paused |
| Payouts | About 128 blocks; the total was exact and the slice ended at 0 |
| Building and syncing a block | Mean 3.5 ms; 22 of 7,374 above 25 ms, none above 250 ms |
| Disk | 198 MB of blocks, 35 MB of snapshot |
| Restart in a new JVM, until the first HTTP response | 3.3 s |

Signatures are checked one at a time. Batch verification was not tried: intake is already 160 times the 100 claims
a second that blocks carry at the default interval.
