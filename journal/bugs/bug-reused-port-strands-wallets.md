# A reused port stranded wallets with an older topology

Found by a model-run tester of the operator's tools.

**Symptom.** In a network without gateways, a replica moved away and another group's replica later moved to that host. A wallet that had been idle meanwhile failed every
call with `wrong_zone`, for good.

**Cause.** The second replica got the host's first free ports, which were the first one's. Both SDKs look for a newer topology only when a server is unreachable.

**Fix.** The deployment records every address that a node gives up, in `operator/retired-nodes.json`, and no other node gets one by default.

Changing the clients was rejected as the fix. It would not help the released SDKs, and a group's further zone gets `not_found`, which they cannot tell from a real absence.
Answering `unavailable` would not help either, since that triggers no refresh.

**Test.** `RetiredUrlsTest`.

**Cost.** None. Addresses that were given up before this release are not known, and an explicit port is taken as given. A stranded wallet needs the current `client.json`.
