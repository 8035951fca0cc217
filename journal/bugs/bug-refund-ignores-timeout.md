# A TypeScript refund paid after its timeout

**Found by** a model-run tester of the TypeScript SDK.

**Symptom.** With the device offline for 8 s, `refund` with a timeout of 1 s returned `final` after 9 s. An abort took as long.

**Cause.** The receipt's verification waited for a ledger head before the call's deadline existed. A payment to a zone that the client did not know yet also started its timeout twice.

**Fix.** One deadline covers the whole call. If it passes during the verification, the status is that of an aborted payment.

**Test.** `call-limits.test.ts`.

**Cost.** None.
