# Netting

## Problem

Money flows from shopper zones to merchant zones, so slices must follow within seconds. 48 zones have 2,256 links.
And the ledger moves money on a zone's signature, which a thief may hold.

## One claim per zone

A claim per link every fifth block would need 451 claims a block. One books claim carries all of a zone's cumulative
cursors, so 48 claims every fifth block are 9.6 a block: 4.8% of the capacity. A lost claim needs no repair, since the next
one includes it.

## How far a slice may fall

| Option | Result |
| --- | --- |
| Move every signed amount, and let the slice fall without limit | The initial design. With one stolen key, books that claim 2^112 sent give the recipient's zone an unlimited slice, and its payouts come from every other zone's money. With the bound removed, `stolenKeysReachOnlyTheSlicesAndBondsOfTheirZones` finds a zone below its bond. |
| Reject books that would take the slice below `-bond` | Not built. Honest zones would be rejected: a slice dips by all that passed through the zone until its source's books arrive. Two zones that paid each other more than their bonds would block each other for ever. |
| Subtract every zone's deficit from what any zone may pay out | Not built. One stolen key would freeze all payouts. |
| Accept the books, move what the slice and bond cover, and keep the rest as a debt | Chosen. |

Paying debts one by one does not end for a cycle of large debts and small funds. So each block first cancels cycles, which needs no
funds, and then pays in topological order. The audit equation is unaffected: debts move money only between slices.

Time of `finishBlock`, with random debts on every link and no deposits, which maximizes the cycles (one run, shared 32-core AMD EPYC):

| Zones | Books claims in the block | Median |
| --- | --- | --- |
| 48 | 10 | 1.0 ms |
| 48 | 48 | 3.1 ms |
| 256 | 200 | 269 ms |

## Reclaims

A reclaim is a debt of the sealed zone to the source. Checking only the link sequence would let a stolen key of the *source* name
any amount, so the total is also bounded by sent minus received.

An owner's latest fully signed state precedes their pending transfer. If nobody challenges that exit, the plain formula pays the
pending amount, and the reclaim pays it again; a withdrawal likewise. The ledger has seen both transfers, so it subtracts them. Without
that, `unchallengedStaleExitCollectsNoWithdrawalOrReclaimTwice` pays 140 for a title of 90.

## Not solved

Old-key signatures up to a rebuild's cut stay valid, and the ledger knows only the cut's hash. So a thief can go on forging exit evidence
for old heights, up to the zone's slice and bond. Closing that needs a proof that a header is an ancestor of the cut, such as a Merkle root
of all earlier headers in the registration, and a way for owners to get that proof.
