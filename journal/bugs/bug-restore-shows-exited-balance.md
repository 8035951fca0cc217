# A restore without the ledger showed the balance of a paid exit

**Found by** a model-run tester of the wallet, on real processes.

**Symptom.** `restore` and `balance --offline` showed 100.00 for a channel whose exit had been paid.

**Cause.** The restore read the zone's view only to see that the zone answered, and discarded its `exiting` flag. TypeScript's restore read no view, and `exit-status` recorded nothing.

**Fix.** Each of them stores the exit.

**Tests.** `TwoZoneKeyTest.restoreWithoutTheLedgerShowsTheExit`, and `moves-and-exits.test.ts`.

**Cost.** One more read in TypeScript's restore.
