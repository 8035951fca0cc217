# The TypeScript verifier accepted a block that a rebuild had omitted

**Found by** a test that a model wrote for [another bug](bug-key-rotation-ends-till.md). It was not run on real processes.

**Symptom.** A credit that a retired key had signed above the rebuild's cut was returned as verified.

**Cause.** The verifier checked the block's height against the head with the retirement, and then fetched a new head to confirm the block. That head ended the retirement,
which counted as a confirmation, and nothing compared the height with its cut. Java repeats the whole check with the new keys.

**Fix.** `ZoneKeys.requireUsable` checks the height again after the confirmation.

**Test.** `key-rotation.test.ts`, "a credit that the rebuild omits is rejected".

**Cost.** None.
