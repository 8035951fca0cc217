# `nereid status` misses broken routes to and between watchtowers (open)

Found by a model-run tester of the operator's tools, on real processes.

**Symptom.** A gateway is cut off from all watchtowers, or the watchtowers from each other. Payments and audits go on, but the gateway answers `evidence?watchtower=1` with 503, while `nereid status` and `/v1/ready` pass.
The same reads serve wallets while a zone has no leader, so the operator learns of the fault only at a second one.

**Cause.** The 503 is correct: a watchtower needs a peer to confirm that it is current. But `ConnectivityRules` has no rule for these routes, and neither a gateway's status nor a watchtower's reports them.

**Possible fix.** Add the connected watchtowers to both statuses, as an optional field, and report `disconnected` after 5 s. It must not be disqualifying for a watchtower that leaders still count, or `operator restart` would refuse its peers, and a drain's temporary topologies need an exception.
It was not attempted, since it changes the status format and what the operator's procedures wait for.

**Tests.** `ConnectivityHealthTest.gatewayThatMissesTheWatchtowersFailsStatus` and `watchtowersThatMissEachOtherFailStatus`, both expected to fail.
