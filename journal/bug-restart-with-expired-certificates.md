# `operator restart` refused nodes whose certificates had expired

Found by a model-run tester of the operator's tools.

**Symptom.** All certificates of a network expire in the same second. After `init renew`, `operator restart` refused every watchtower and replica, because a zone
"needs" it while its peers are expired.

**Cause.** Expired peers counted as blockers, and a node that restarts alone cannot recover either. No rolling order exists.

**Fix.** The command first restarts every process whose certificates have all expired, and only then waits for them. `nereid status` reports a rejected handshake as
`certificate_expired`, not as `unreachable`.

**Test.** `ExpiredCertificatesTest`.

**Cost.** None.
