# With three decimals, a payout's results were paid a thousand times over

**Found by** a model-run tester of the clients, from a lead of an earlier one.

**How it showed.** A row `12,500` was abandoned under `--decimal-separator comma`. Its results, run with the same option, paid 12,500.000.

**Cause.** Results always have a decimal point, which that option reads as a separator of thousands.

**Fix.** A file with the results' header is read with a point, unless a spreadsheet has put a comma into the amount.

**Test.** `PayoutFileTest.readsResultsWithADecimalPointWhateverTheOption`.
