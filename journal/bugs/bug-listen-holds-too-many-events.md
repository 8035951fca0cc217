# `listen` could hold 256,000 events in memory

**Found by.** A model-run review of the code. Nobody ran it out of memory; the size is computed.

**Symptom.** With `--concurrency 256 --batch-size 1000`, a backlog and an endpoint that is down, the events in flight need more than 1 GiB.

**Cause.** The bound was the product of the two options.

**Fix.** At most 32,000 events are in flight.

**Test.** `WebhookEndpointTest`, which checks the bound only.

**Cost.** With larger products, fewer requests are in flight than `--concurrency` allows.
