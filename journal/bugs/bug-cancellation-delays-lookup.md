# After a cancellation, a lookup stayed `unknown` for 40 s

**Found by** a model-run review of the code.

**Symptom.** A transfer is signed within 10 s of a cancellation, and does not reach the zone. Its lookup stays `unknown` for up to 40 s, where [the manual](../../docs/payments.md) promises 30 s. No money moves wrongly.

**Cause.** A restored wallet's cancellation covers every transfer that the lost store may have signed, so it expires up to 30 s ahead, the protocol's maximum. The zone then accepts only later expiries.
So `Pipeline.sign`, and `batch-planner.ts` in TypeScript, give the next transfer a lifetime of up to 30 s instead of 20 s. A lookup is decided 10 s after the expiry.

**Options, rejected by reasoning.** A cancellation that expires after 20 s would not cover a lost transfer with a longer lifetime, so an `abandoned` payment could be paid.
Signing only once a 20 s lifetime suffices would delay the next payment by up to 10 s, which `CancellationTest.bothCopiesPayAtOnceAfterACancellation` forbids.

**Fix.** The 10 s are only the uncertainty of a view's time. A refusal has none, so a lookup that finds its transfer expired by the view's time sends a cancellation that has expired too. That voids nothing that could still be valid,
whoever signed it. Sending the expired transfer itself was rejected: a new leader with a slower clock could sign it, and a lookup must never pay. An ordinary `unknown` payment is now decided after 20 s, and a lost store's after 30 s.

**Two related suspicions**, both about a payment whose own deadline lies before the cancellation's expiry.

| SDK | Found | Change |
| --- | --- | --- |
| TypeScript | Confirmed by reading: an invoice with under 30 s left was `abandoned` as `expired`, since its transfer never outlived it | The transfer outlives the invoice in that case, as Java's always may |
| Java | A call with a `maxExpiry` is `abandoned` as `expired` before that time. The verdict is true, since no valid transfer exists, and the merchant server retries it | Documented |

**Tests.** `CancellationTest`, and in `moves-and-exits.test.ts` the test that starts with "after a cancellation".
