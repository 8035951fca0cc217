# With one of two gateways silent, a wrong clock dated invoices

**Found by** a model-run tester of payouts.

**Symptom.** With a clock 2 hours slow and one gateway paused, 2 of 6 invoices of the CLI and 5 of 6 of the TypeScript SDK had expired when they were signed.

**Cause.** The time is read with a timeout of 3 s, but a request leaves a silent gateway only after 4 or 5 s. The failure was then cached for a minute.

**Fix.** After 1 s without an answer, both SDKs also ask the first four servers. A failure is cached for 6 s from its start. A longer timeout would have delayed every offline invoice.

**Tests.** `GatewayClockTest` and `network-clock.test.ts`.

**Cost.** Up to four more requests for a slow read. Offline, an invoice waits 3 s unless another has just done so; before, one a minute did.
