# Credits above a lost zone's books

## The problem

One run of `wallet-exit` found two transfers both final and reclaimed. That scenario destroys a zone with all its watchtowers. The ledger decides
what can be reclaimed from the zone's books, which are about five blocks old, and only a watchtower could file later ones. `LostCreditsTest`
showed two holes on the simulator. Neither involves `last_books` or a `Released` notice.

| Schedule | Result before the fix |
| --- | --- |
| A payee reads credits of 345 whose countersignatures never reach the payers' zones, and exits at once | The payers' watchtowers reclaimed all 345. The payee was paid too, and the slice ended at -345 |
| The countersignatures arrive, and only the books are lost | The watchtowers reclaimed nothing, but the ledger accepted a payer's own reclaim of a final transfer |

The second was not known. It needs no race: it covers every cross-zone payment since the zone's last books.

## Options

| Option | Verdict |
| --- | --- |
| Leave it to the bond, and exempt it from `Finality` | The evidence exists and its holders are online, so the loss is avoidable |
| Derive the cursor from the credit in an exit | A credit names no link position, one exit proves only one link, and the payer's watchtowers file no exit |
| Give wallets the books of their credit's block | That covers every link with an existing claim, but each credit would carry the cursors of all 48 links |
| Protect only the receipt's own transfer | An exit collects `credit_total`, which includes earlier credits whose receipts the wallet never held |
| **A claim that raises the link's received count to one receipt** | Chosen |

A receipt has the authority of its block's books and no more: the same deadline, the same rule for retired keys, and nothing at or below the settled
books. The credit leaf does not sign the link position, so the sender zone's key alone vouches for it. Later books therefore replace a receipt.

Receipts have a deadline, so they cannot wait behind a mass exit. In the books lane they could delay a live zone's answer to a countdown, and in the
challenge lane they could pause every window. They have a lane of their own, with one claim per link and 10 a block. With 48 zones one waits at most
226 blocks, by calculation.

## What remains

If the only holder of a receipt stays away until the cursors are final, the transfer is reclaimed. `bondPaysThePayeeWhoReturnsAfterTheReclaims`
checks that the payee is still paid exactly, that no other owner loses, and that the slice is short by exactly that amount.

## Runs on real processes

No invariant changed. In `wallet-exit`, the probes that read credits as payees now file their latest receipt through the SDK, and the scenario waits
for every reclaim, which it did not before. A model-labelled review accepted both changes.

| Build | Scenario | Result |
| --- | --- | --- |
| Before, waiting 12 more blocks for reclaims | `wallet-exit`, 19 runs at 150 payments a second and 12 at 600 | All passed, so the original failure never recurred by chance |
| After, with the SDK's filing disabled | `lost-credits`, which stalls the zone's outgoing traffic first | The same `Finality` violation, for 7 transfers, and the payer was refunded |
| After | `lost-credits`, 2 runs | Passed |
| After | `wallet-exit`, 20 runs with seeds 1 to 20, on 3 CPUs of a busy machine | Passed |

The original run kept no logs. That it was the first schedule is an inference: the directed scenario gives the same violation, and no other path to it was found.

## A delivery beside a credit above the books

Deliveries later replaced reclaims. A payee who holds only a credit above the frozen books is paid its total, and no delivery on top of it.
`LostCreditsTest.newestCreditDoesNotShowWhetherItIncludesADelivery` builds two histories with equal books, proven debits, credit sequence and credit total (506).
One owes the payee 546. The other owes 506, and 40 to another owner, so adding the delivery would pay out that owner's money.

Two further rules would narrow the limit, on paper: a credit cannot include a later position of its own link, nor a debit of a later epoch. They were not built.
Neither decides a transfer that was in flight on another link, and both need new fields in the ledger's stored instructions and snapshots.
