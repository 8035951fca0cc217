# A key rotation ended a TypeScript till

**Found by** a model-run tester of the TypeScript SDK, in a load run with two rotations and no other fault.

**Symptom.** `credits.stream` threw `VerificationError` for an authentic credit, if the client knew a ledger head in which the zone's key was retired and had no successor yet.

**Cause.** A retired key's blocks above the books count only once the rebuild includes them. The SDK read two heads, and then reported such evidence as invalid. Java waits.

**Fix.** Unconfirmed evidence has its own error class. Pages, evidence, title proofs and payment outcomes repeat their verification every 500 ms until a head decides or the call times out.
A stream falls back to pages, and reports a wait above 3 s as a lost connection. A call's timeout now also ends its wait for a ledger head.

**Test.** `key-rotation.test.ts`.

**Cost.** A status that the ledger never allows now ends a read with `TimeoutError` instead of `VerificationError`, as in Java.
