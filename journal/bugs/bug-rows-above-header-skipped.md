# Payout rows above the header were skipped

**Found by** a model-run tester of the wallet.

**How it showed.** In a file that was sorted together with its header, earlier rows were taken for titles if the address came last or the row had a
colon. The command exited with 0.

**Cause.** Those lines were judged before the delimiter and the columns were known.

**Fix.** They are parsed again with the header, and one with an address and an amount in their columns is an error.

**Test.** `PayoutFileTest.rejectsFileAndNamesCause`.
