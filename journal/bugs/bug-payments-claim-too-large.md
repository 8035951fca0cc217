# A valid `payments` claim exceeded the limit of `POST /v1/claims`

**Found by** a model-run tester of the TypeScript SDK.

**How it showed.** About 20 receipts or 37 debits in JSON got `request_too_large`, though a claim may hold 64.

**Cause.** The limit of 64 KiB was older than that claim.

**Fix.** The limit is 1 MiB, like that of every request.

**Test.** `ClaimSizeTest.acceptsAFullPaymentsClaimInJson` and `judgesAFullPaymentsClaimWithTheLongestPathsByItsContent`.

**Cost.** None: the batch route already took 1 MiB.
