# Detecting a stolen key

## The problem

Watchtowers compared headers of one height, and nothing else. That catches a thief who competes with the running zone. It misses one who
controls the zone and spends a state twice inside one valid chain, and one who shows a forged debit only to the recipient's zone.

## Two successors in one chain

| Option | Verdict |
| --- | --- |
| An index lookup for each debit | A lookup reads pages of every index file, on the disks of the payment path |
| A cache of channel heads, with a lookup on each miss | Most shoppers pay rarely, so most payments would miss |
| Notice duplicates when index files merge | Free, but the delay has no bound, and the oldest files never merge |
| **A table of each channel's highest sequence since the process started** | Chosen |

A slot has 8 bytes, so 250,000 channels take 4 MiB. A debit above the channel's entry cannot be a second successor, and needs no read. Any other
is looked up. A channel's first debit after a restart has no entry. It is looked up too, at most 100 a second per zone, and skipped and counted
once 1,024 wait. The table's cost on the event loop was not measured separately.

The index assumes that a key's sequences ascend, so its ordinary lookup returns the forged entry and hides the first one. `listEntriesAt` asks every
file. A thief can also store a debit without its owner's signature. The ledger would reject that proof for ever, and it would have taken the key's
one claim, so proofs are verified first.

## A debit that only another zone has seen

The recipient's block holds the source's signed header. A watchtower that stores both zones compares it with the source's chain. An honest header
matches at once or after a moment. Another header at a stored height is a header proof. A header above the chain stays in a queue of 64, and its
debits are looked up in turn, until the real zone signs that height or the same state. `StateEquivocationTest` has each case, in both orders.

## Not built: voiding a retired key's evidence

A retired key can forge exit evidence at heights up to its cut. The idea was to let a watchtower void evidence whose header is not in the chain. No
small form of it is sound.

| Option | Why not |
| --- | --- |
| Show the true header of that height | Both headers have the same key's signature. The thief would void an owner's true evidence in the same way |
| Show the headers from that height to the cut's hash | Sound, but millions of headers do not fit a claim |
| Register a Merkle root of all old headers, and require a path with old evidence | A wallet's files have no such path, so an exit would depend on a watchtower, against P5 |
| Register that root, and void evidence with a path to the true header | Sound, but see below |

The last option changes most of the exit rules. The contract keeps only each total's maximum, so it would have to keep every observation in order to
take one back. A top-up is paid at once, so each would need a window of its own. The thief can forge again after each voiding, so a voiding would also
have to close the exit to unproven evidence. A zone that is sealed without a rebuild has no root at all. Old keys must be destroyed instead.

[Approvals](exit-approvals.md) later solved it from the other side: they state the true totals, so no evidence needs voiding.
