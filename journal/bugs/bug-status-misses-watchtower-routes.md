# `nereid status` missed broken routes to and between watchtowers

Found by a model-run tester of the operator's tools, on real processes.

**Symptom.** A gateway is cut off from all watchtowers, or the watchtowers from each other. Payments and audits go on, but the gateway answers `evidence?watchtower=1` with 503, while `nereid status` and `/v1/ready` pass.
The same reads serve wallets while a zone has no leader, so the operator learns of the fault only at a second one.

**Cause.** The 503 is correct: a watchtower needs a peer to confirm that it is current. But `ConnectivityRules` has no rule for these routes, and neither a gateway's status nor a watchtower's reports them.

**Fix.** `nereid status` asks each gateway and watchtower to ping the watchtowers that it needs (`RoutePings`). Heartbeats with a field in each status were the first idea, but they cost idle traffic,
change two formats, and show a restarted node as silent for a while. The check runs only if all others pass and no drain runs, and is not disqualifying, so no procedure refuses a node for it. `/v1/ready` is unchanged.

**Tests.** `ConnectivityHealthTest.gatewayThatMissesTheWatchtowersFailsStatus` and `watchtowersThatMissEachOtherFailStatus`.
