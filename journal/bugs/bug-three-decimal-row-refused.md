# A payout row with three decimals was refused

**Found by** a model-run tester of the clients, on real processes.

**Symptom.** In KWD, `ADDRESS,12.125,101,taxi` was refused as a possibly split amount, whatever the quotes or `--decimal-separator`.

**Cause.** Only one or two decimals made an amount complete.

**Fix.** As many as the currency has do, unless the separator is a comma. Without the option, `12.125` gets the error for an ambiguous amount.

**Test.** `PayoutFileTest.readsANumberAfterThreeDecimalsByTheSeparator`.

**Cost.** None.
