# `verifyWebhook` dropped the mark of a late payment

**Found by** a model-run tester of payouts.

**Symptom.** `listen` posted `late: true`, but the event that the TypeScript SDK returned had no such field, so a shop could deliver an expired order.

**Cause.** The event's codec lacked `late`, and also `decimal_amount`.

**Fix.** It has both.

**Test.** "keeps its late mark" in `merchant.test.ts`.

**Limit.** The tester also saw no mark from a delegate's `listen`, or a restored wallet's. An invoice is signed offline, and only its issuer's `invoices/` holds its expiry.
Two invoices that differ only in their expiry can give the same credit, which is late for one and timely for the other, so no reader without that directory can mark it.
The docs now say that it must be copied.
