# TypeScript's exit could not file 50 pending payments or 40 receipts

**Found by** a model-run tester of the TypeScript SDK, on real processes.

**Symptom.** `exit()` threw `request_too_large` after the exit was on the ledger. With 50 pending payments in a lost zone, their payee got 101 of 5,001.

**Cause.** The SDK put 64 proofs in one JSON claim, of up to 200 KB, and the ledger accepted 64 KiB. The tests had filed two receipts.

**Fix.** Proofs go to `POST /v1/claims/batch` in binary, four claims a request, as in Java. That works with earlier ledgers too. Smaller JSON claims would have taken
three times the block space in a mass exit.

**Test.** `moves-and-exits.test.ts` exits with 1,000 pending payments and 1,000 receipts, from the store and from an evidence file. It restarts the ledger from an earlier
copy, since stopping the ledger would give the payments only half a challenge window. Its first version never ended: a read of the channel's head made one payment final.

**Cost.** None.
