# Support showed an unpaid withdrawal like a paid one

**Found by.** A model-run tester of the console, in Chromium.

**Symptom.** With the ledger down, a withdrawal had the same green badge as after its payout.

**Cause.** The status was the zone's, which never changes.

**Fix.** The ledger is asked, and a withdrawal is `pending` until it has paid, or `unknown` if it does not answer.

**Test.** `SupportClientTest.withdrawalIsUnknownUntilTheLedgerAnswers`.

**Cost.** One request to the ledger for each withdrawal in a result.
