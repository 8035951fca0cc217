# The example shop could never complete a failed refund

**Found by.** A model-run tester of the console, in Chromium.

**Symptom.** A refund that had failed with `insufficient_funds` got 409 at every repeat, also after new sales.

**Cause.** The shop repeated the idempotency key, which returns the stored failure.

**Fix.** It calls the refund's `retry` if an earlier request has failed. The first request does not wait, so that a new failure is not retried at once
and charged to the daily limit twice.

**Test.** `shop.test.js`, "a repeated request retries a refund that has failed", with a fake merchant server.

**Cost.** Two requests for each refund.
