# Where a sealed zone's chain ends

## The problem

A watchtower that holds a block, and has no news of its release, cannot tell two cases apart when its peers are silent. The block may
have been final, with its other holder lost. Or no other disk may ever have had it. The earlier rule was to wait for a peer for `W/4`
blocks after the seal, and then to act alone. Reading had suggested two holes in that rule, and `LastBlocksTest` reproduced both on the
whole system. One watchtower holds three transfers: 700 out of the zone, 200 inside it and 30 into it.

| Schedule | Result before the fix |
| --- | --- |
| The holder files the books and loses its disk | The 30 was neither credited nor reclaimed. The 700 moved to the other zone's slice, and nobody could claim it |
| The holder files everything and becomes unreachable | The payer's exit was debited by 700, and the payee got nothing |
| The holder returns `W + 10` blocks after the seal | The payers had been paid or refunded, and the payees were paid too: 16,930 in all, of 16,000 |
| The holder returns exactly `W` blocks after the seal | Books and top-ups were in time, and the challenge was not: 16,900 |

9 of the 11 cases failed. The first row is inside the fault model. The last row was not known.

## Options

| Option | Verdict |
| --- | --- |
| Never act alone | A final payment is lost if its other holder is lost and the third watchtower is partitioned |
| Watchtowers report their heads to the ledger, which takes the second highest | A restarted watchtower cannot vouch that it never held a block, so one restart brings back the lone decision |
| A late watchtower does not release alone | Its peers copy the block, which then has two copies and is released. Forbidding the copy leaves a race with the deadline |
| Put the blocks into claims | Claims have a size limit, and blocks hold private totals |
| **Copy the blocks to the ledger's disk, then let the contract accept or reject their books** | Chosen |

The ledger is the one party that a watchtower must reach in order to act, and the fault model lets it lose no synced data. So it is the
second copy. After a seal there is one path for a block whose release is unknown, whatever the peers say: upload it, claim `last_books`,
and release it when the ledger's books cover it. That rule of release existed already, so the timeout and the separate quorum rule for
sealed zones are gone.

`last_books` is a claim of its own because late ordinary books must still count: they describe released blocks, which other zones may have
credited. The contract accepts last books exactly as long as they can raise the received cursors, so a transfer is never both reclaimed and
credited. Afterwards every watchtower drops the unreleased blocks above the books, and copies no such block.

Accepted last books restart the zone's open challenge windows. Without that, books in the last permitted block are followed by a payout
before any challenge. An earlier deadline of `3W/4` was considered instead. It shortens the time to save a block that was final, and still
leaves peers less than the `W/2` blocks for which they may be away.

The audit had a related fault: two peers that had not fetched the blocks yet could report a top-up from them as an overpayment. A watchtower
now withholds an overpayment until it has released the blocks up to the ledger's books.

## Costs and limits

- Payouts in a sealed zone come later by the time from the seal to its last books, at most `W` blocks. A zone whose watchtowers know every
  release files none.
- The ledger's host holds those blocks, with their channels' totals. Only the zone's watchtowers can read them. On a public chain they would be
  encrypted data beside the claim.
- A block that was final is void if no holder reaches the ledger for `W` blocks after the seal and none knows of its release. That takes two
  of three watchtowers, one of them outside the fault model. No rule can do better: the holder's disk is the same as in the third row above,
  where acting pays twice. A holder that knows of the release still acts late, because receipts exist, and the bond pays.

## On real processes

The scenario `last-books` runs the table's first row under load, with the full history checker. In one run, 5 blocks were on one watchtower, its peers fetched
them from the ledger, and all 66 exits were paid exactly. With that download disabled, the peers never released them and the scenario failed.

One peer is now partitioned from the ledger until the claim, since two earlier attestations correctly void the blocks. A first version then healed every partition for an instant.
A model-labelled review noted that the proxies could deliver the buffered blocks, in place of the ledger. That was not observed: with the download disabled, that version failed
in both runs. Only the ledger's link heals now, and the scenario still fails without the download.

## Changed checks

`StoreThenRelease` now counts the ledger's disk as a copy. It searches for the block's signature, which the ledger's own log does not hold, so
only an uploaded block matches. Two tests of `ReleaseTest` required a second watchtower; `sealedZonesBlockWaitsUntilTheLedgerHasACopy`
replaces them, and also removes the first holder.
