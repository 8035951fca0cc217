# A restore opened the channel that the key had left

**Found by** a model-run tester of the TypeScript SDK, on real processes.

**Symptom.** While the key's current zone was silent for 8 s, `restoreWallet` returned its exited channel in another zone, and bound the store to that address.

**Cause.** Silent zones were ignored as soon as any channel was found. The CLI's `restore` did the same.

**Fix.** If every channel found has an exit and a zone is silent, TypeScript asks again until its timeout, and the CLI fails and names the zones.

**Test.** `moves-and-exits.test.ts`, for TypeScript.

**Cost.** Restoring an exited channel during another zone's outage needs the zone as an argument.
