# Public requests for block hashes delayed settlement reads

**Found by** a model-run tester of overload, by reading.

**How it showed.** With a slow disk, requests for `/v1/zones/ZONE/hashes/HEIGHT`, which need no token, queued ahead of the reads for challenges, attestations and repair.

**Cause.** The route shared a method, and so a priority, with those duties.

**Fix.** It reads at the priority of lookups.

**Test.** `ReadOverloadTest.requestsForBlockHashesDelayNoSettlementRead`.

**Cost.** Under a flood of such requests, the operator's own can get `unavailable` after 1 s instead of 3 s.
