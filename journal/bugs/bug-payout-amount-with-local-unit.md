# Two payout files were underpaid a thousandfold

**Found by** a model-run tester of the clients, on a network in yen.

**Symptom.** An unquoted `1,234円` or `1,234 yen` before an empty column paid 1. A results file that a spreadsheet had rewritten to `5.000` paid 5, in spite of `--decimal-separator comma`. Both exited with 0.
The error for `12.250` in a currency of three decimals advised only `12250`. A paid reference with an added NUL or color code counted as a new payment.

**Cause.** The check for an amount that a comma has split knew only upper-case codes and currency signs as units. Results were always read with a decimal point.

**Fix.** That check takes every unit that the file's other checks know, and common local ones. A tester of this fix added `1,234.-` and `12,50 USD.`, so it ignores spaces, points and dashes around the unit. An amount in results with more decimals than the currency has follows the option.
The error names a spelling for each reading. A reference with a control character is an error.

**Rejected.** Taking any short text for a unit, which would refuse ordinary references such as `12a`.

**Test.** Four methods of `PayoutFileTest`, from `rejectsSplitAmountWithAUnit` on, whose 13 cases fail without the fix.

**Cost.** None.
