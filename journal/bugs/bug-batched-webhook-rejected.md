# The TypeScript SDK could not verify a batched webhook

**Found by** a model-run review of the code, and confirmed by a model-run tester.

**Symptom.** With `nereid listen --batch-size 2`, `verifyWebhook` threw `InputError` for every authentic request, so every credit became a dead letter.

**Cause.** It parsed the body as one event, and the SDK had no other check.

**Fix.** `verifyWebhookBatch` returns the verified events of either form. `verifyWebhook` keeps its result type, on which programs depend, and its error for a batch names the other method.

**Test.** `merchant.test.ts`.

**Cost.** None.
