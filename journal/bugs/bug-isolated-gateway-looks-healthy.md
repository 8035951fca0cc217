# A gateway that reached no leader was healthy and ready

Found by a model-run tester of the operator's tools.

**Symptom.** With the only gateway cut off from a zone's replicas, no payment completed for 30 s. `nereid status` exited with 0, `/v1/ready` answered 200, and
`operator restart` took the gateway for recovered.

**Cause.** The gateway had no health check, and the assessment ignored which leaders it heard.

**Fix.** A gateway lists `zones_without_leader`, and the assessment compares that with the zones that have one. A restart keeps the last working gateway running.
The gateway's own check fails if it hears no leader for 10 s, and either the ledger is silent too or it shows newer books of some zone.

Failing readiness on silence alone was rejected: with all zones down, a load balancer would drop every gateway just when owners must exit. So was failing it for one
missing zone, since one zone that is cut off from all gateways would then stop the others.

**Test.** `ConnectivityHealthTest`, the three `gateway` cases.

**Cost.** A gateway without any leader reads the ledger's head every second. Readiness stays true while it hears one leader.
