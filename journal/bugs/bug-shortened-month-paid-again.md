# A month that a spreadsheet had shortened was paid again

**Found by** a model-run tester of the clients, on real processes. The [exception for labelled numbers](bug-localized-date-paid-again.md) had left it open.

**Symptom.** `payouts` paid a row again after `maj 2027` became `maj-27`, `maart 2027` became `mrt-27`, or `2027-03` became `Mrz 27`.

**Cause.** Two references of a word and a number were no dates unless one word began the other, so that `PAY-1` and `PAY-2001` stay distinct. The table also lacked Windows' German `Mrz`.

**Fix.** If only one number has four digits, they are dates when the separators differ, or when a word is a month in one of 27 common languages. A model-run tester of that fix found
`März 27` as `Mrz 27`, and `březen 2027` as `III.27`, so two such names are dates too, and the table has Roman numerals.

**Test.** `NearDuplicatesTest.recognizesAMonthAndYearThatASpreadsheetHasAbbreviated`, and rows of `recognizesRewrittenReferences`. No spreadsheet was run.

**Cost.** Running numbers whose label is such a month, as `PRO-1` and `PRO-2001` in Czech, are refused as near-duplicates. July in Kinyarwanda and September in Kirundi stay
unrecognized, since [another language uses their names for different months](bug-different-months-refused.md).
