# A payout changed a no-break space in its reference

**Found by** a model-run tester of the wallet.

**How it showed.** After `payouts` had paid a reference with an inner U+00A0, `status` of the same text said `abandoned`, and `pay` paid again.

**Cause.** Every cell's no-break spaces became spaces, which suits amounts. The canonical form of a reference keeps them.

**Fix.** A reference cell is only canonicalized. If an earlier release paid the row under the old reading, the row is matched to that payment.
That also resumes a first-release row `'007`, which could only be refused.

**Tests.** `PayoutFileTest.keepsANoBreakSpaceInsideAReference` and `PayoutRerunTest.unchangedRowThatAnEarlierReleasePaidIsSkipped`.
