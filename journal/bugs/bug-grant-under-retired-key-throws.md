# A grant that was logged under a retired key failed as invalid evidence

**Found by** the simulation's check `ClientCall`: seed 73200571 on 01aa49eb, and seeds 400000488, 400002542 and 400006897 on 9ce781ea.

**Symptom.** During a key rotation, the Java SDK's `addDevice`, `createMandate` and `placeHold` could fail at once with `UnconfirmedEvidenceException`, a `VerificationException`.
The grant was logged, and usually became valid seconds later. No money moved wrongly.

**Cause.** The client had read the retirement from the ledger, and the grant's block was above the zone's books. Such a block counts only once a new key's cut includes it.
Revocations, reads and the TypeScript SDK waited for that. `GrantClient.logGrant` did not.

**Fix.** It uses `verifyWhenConfirmed` too, so it returns the evidence once the next key is registered, or fails with `unavailable` at its timeout.

**Tests.** `GrantKeyRotationTest.grantThatARetiredKeyLoggedWaitsForTheNextKey` and `grantThatARetiredKeyLoggedIsUnavailableAtTheTimeout`.
