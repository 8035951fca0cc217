# Yen and cents in a payout file were paid as dollars

**Found by** a model-run tester of the wallet.

**How it showed.** 500 was paid as 500.00 USD under the titles `Currency: Japanese yen` and `Unit: cents`, with `JPY` in a column that also had
`-`, and with `EUR` in the total's row.

**Cause.** A title's unit was found only after the word "in". Any other text in a column cleared its error, and the total's cells were not checked.

**Fix.** Each cell of a title is tested, and whatever follows the label `Currency` must be the network's. A placeholder is not other text, a
currency's code is an error in any column but one of names, and the total is checked like a row.

**Test.** `PayoutFileTest.rejectsFileAndNamesCause`.

**Cost.** A department `PHP` in a column of notes is now an error, which says to delete the column.
