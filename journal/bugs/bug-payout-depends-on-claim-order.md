# The same evidence paid 6,500 or 11,500

**Found by** a model-run tester of payouts.

**How it showed.** In the fallback, an owner exited with a credit and a later state. A receipt between the two counted only if it was filed before the exit.

**Cause.** An exit retained the evidence that held a maximum at that moment. The state tied with the credit that it had absorbed, and won. But a state can lack credits that precede it, so only the credit's position counted the receipt. The queue's merge had the same tie, and dropped a covered credit too.

**Fix.** `ExitValuation.selectCreditEvidence` retains the earliest evidence of each of the four highest credit totals, and of the four highest that the books cover, besides the evidence that pays most now. The queue merges by the same selection.

**Test.** `PayoutRulesTest.receiptBetweenACreditAndTheStateThatAbsorbedItCounts` and `PayoutPropertyTest`.

**Wrong guesses.** Changing only the tie is not enough: a lower total at an earlier position can overtake a higher state. The property test then found a second dependence: a receipt for an approved exit was recorded only while some other exit's countdown ran. Its first version also compared what was paid, which differs rightly when a debit arrives after the payout.

**The property test's power.** Its first histories passed with this fix removed, until states absorbed fewer credits and the second order was the reverse of the first. Of its 50 cases, this many fail without each fix:

| Fix removed | Failures |
| --- | --- |
| [Ignoring a delivery's deposit as a receipt](bug-delivery-paid-twice.md) | 26 |
| This selection | 2 |
| [Keeping a deferred payment](bug-exit-debit-forgotten.md) | 3 |
| Taking a dispute's unsettled debit | 2 |

**Cost.** A rules version, and a few bytes for each exit. Exact independence would need every state of a channel. With more than four totals and no covered credit at the highest, the order can still matter, and filing the dropped evidence again corrects it.
