# Offline, TypeScript called a repeat with another amount `unknown`

**Found by** a model-run tester of the console.

**Symptom.** A payment of 40.00 was `unknown`. Still offline, a payment of 4.00 with the same reference was `unknown` too, as if 4.00 might move.

**Cause.** The conflict was checked only after the zone had answered. Java also checks it when a call ends.

**Fix.** A call that ends while the store holds a sent transfer of another amount throws `ReferenceConflictError`.

**Test.** `wallet-files.test.ts`.

**Cost.** None.
