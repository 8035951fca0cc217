# The audit cut, and exits in the proof

## Problem

Solvency must be provable at any moment while 48 zones keep paying each other. Books read at arbitrary times do not add up: a transfer can be
received in one zone's reading and not yet sent in another's. The proof must also survive a dead zone, and stay small after 250,000 exits.

## The cut

The first two options were compared by reasoning only.

| Option | Verdict |
| --- | --- |
| Stop all zones at a barrier | One dead zone stops the network or the audit |
| The latest books of every zone, read again until no link is negative | Nothing bounds the number of reads under load, and no sum tree belongs to those blocks |
| Checkpoints at ledger heights, which travel with transfers | Chosen. Consistent without a retry, and any past epoch can be served |

The second option remains for a zone without a checkpoint. It converges there because such a zone is usually dead or cut off. After four
rounds the server falls back to an epoch that the lagging zones have closed.

Four points were not obvious:

- **Keys come from a later ledger block.** A rebuilt zone closes the epochs of its outage with a key that ledger block `e` does not list. The
  proof carries the newest ledger head too, which also puts `age_blocks` under a signature.
- **A zone that is milliseconds late is not a dead zone.** Just after a ledger block, the newest epoch would be served with stand-ins and no sum
  trees. A zone that is less than 2 s behind makes the server use the epoch before.
- **An idle zone's latest block is a checkpoint, whose header names the epoch that it closed.** The first version derived the last closed
  epoch from that header, and was one too low. Watchtowers now report it.
- **A failing proof is served.** Falling back to the last proof that verifies would hide an overpayment behind a growing age. The server holds
  back only a cut that a later block could correct.

The pool equation is weaker than it looks. If every zone's books balance, it reduces to the ledger's own sum of deposits and payouts. The
checks that catch a zone are that no term is negative, and that the tree equals the books.

## Exits

| Option | Size at 250,000 exits | Verdict |
| --- | --- | --- |
| Each channel's evidence | About 500 MB (estimated at 2 KB each) | Also publishes private totals |
| A Merkle root of the comparisons, with samples | Small | Proves nothing about the rest, and nothing proves that a sampled state is the latest |
| The sum tree where there is one, else one attested total per zone | Two numbers per zone | Chosen |

No offline proof can show that a dead zone signed no later state, so some trust in its watchtowers is unavoidable. The result states the
attested amount separately. The attestation has no exit count, because the verifier could not check one. A single watchtower cannot report an
overpayment, since it may lack the block of the credit that justifies the payout.

## Measurements

On a shared 32-core AMD EPYC machine with a load average of 30 to 60.

| Case | Result |
| --- | --- |
| 48 zones with 13-digit totals, median (p90) of 101 | 370 KB; encode 5 (16) ms, parse 13 (32) ms, verify 7 (24) ms |
| 48 idle zones and 12 watchtowers, simulated, 60 requests | Every cut one block old, with 48 checkpoints |
| 250,000 payouts in a few seconds, real processes, two runs | Every answer verified. The cut lagged by up to 593 and 1,227 blocks of 10 ms, and was current 6 and 13 s after the last payout |

A cluster of 48 zones on real processes was not measured.
