# A payout's results omitted the rows that were not started

**Found by** a model-run tester of the wallet.

**How it showed.** After an outage, the results of 6,000 rows had 2,048. Resuming from them ended with exit code 0.

**Cause.** `PayoutRun` returned only the rows that it had started.

**Fix.** The others are `not_sent`, or `final` if an earlier run paid them, with the references that the plan assigned. Also, another payout's
results are now kept as `FILE.1` even if they have no transfer id.

**Tests.** `PayoutRerunTest.resultsListTheRowsThatWereNotStarted` and `WalletCommandsIT.outputReplacesNoOtherImageAndNoOtherPayoutsResults`.
