# A deleted dead letter blocked all webhooks

**Found by.** A model-run tester of the merchant server.

**Symptom.** With a concurrency of 1, a dead letter whose retry got 503 was posted again after its deletion, and no other event was.

**Cause.** The sender retried a 503 without limit, in memory, and held its slot. `nereid listen` retried dead letters in the same way.

**Fix.** `WebhookSender.sendEventOnce` reports any failure, and both callers use it for dead letters.

**Test.** `MerchantFaultsIT.deletedDeadLetterBlocksNoWebhook`.

**Cost.** An outage of the endpoint lengthens a dead letter's delay.
