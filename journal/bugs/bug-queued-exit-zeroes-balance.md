# A queued exit set TypeScript's stored balance to 0 for good

**Found by** a model-run tester of the TypeScript SDK, on real processes.

**Symptom.** `findExit` saw the phase `queued`, and the ledger crashed before its next block. `getStoredBalance()` stayed 0 for a channel that held 1,000.

**Cause.** The store recorded an exit in any phase, and nothing cleared it. Java already ignored a queued one.

**Fix.** Only an included exit is recorded. If the ledger has no exit, `findExit` clears the record, and a positive balance beside a recorded exit makes that call, which repairs an affected store.

**Test.** `moves-and-exits.test.ts`.

**Cost.** One more request for a balance during the challenge window.
