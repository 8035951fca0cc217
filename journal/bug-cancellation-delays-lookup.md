# After a cancellation, a lookup can stay `unknown` for 40 s (open)

**Found by** a model-run review of the code.

**Symptom.** A transfer is signed within 10 s of a cancellation, and does not reach the zone. Its lookup stays `unknown` for up to 40 s, where [the manual](../docs/payments.md) promises 30 s. No money moves wrongly.

**Cause.** A restored wallet's cancellation covers every transfer that the lost store may have signed, so it expires up to 30 s ahead, the protocol's maximum. The zone then accepts only later expiries.
So `Pipeline.sign`, and `batch-planner.ts` in TypeScript, give the next transfer a lifetime of up to 30 s instead of 20 s. A lookup is decided 10 s after the expiry.

**Options, rejected by reasoning.** A cancellation that expires after 20 s would not cover a lost transfer with a longer lifetime, so an `abandoned` payment could be paid.
Signing only once a 20 s lifetime suffices would delay the next payment by up to 10 s, which `CancellationTest.bothCopiesPayAtOnceAfterACancellation` forbids.

**Test.** `CancellationTest.lookupDecidesATransferWithin30SecondsOfItsSignatureAfterACancellation` is expected to fail. TypeScript has no such test.
