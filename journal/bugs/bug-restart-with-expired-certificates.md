# `operator restart` refused nodes whose certificates had expired

Found by a model-run tester of the operator's tools.

**Symptom.** All certificates of a network expire in the same second. After `init renew`, `operator restart` refused every watchtower and replica, because a zone
"needs" it while its peers are expired.

**Cause.** Expired peers counted as blockers, and a node that restarts alone cannot recover either. No rolling order exists.

**Fix.** With `--allow-expired`, the command first restarts every process whose certificates have all expired, and only then waits for them. `nereid status` reports a rejected handshake as
`certificate_expired`, not as `unreachable`.

**A bug in the first fix.** It needed no option. A model-run tester of the storage fixes set the operator's clock past the expiry while the nodes' clocks were right.
The probe judges expiry by its own clock, so every process looked expired and restarted without a check or a wait. With one server down, the zone signed nothing in the
next 20 s. The command now refuses such processes unless the option is given, and prints the local time and the expiry.

**Test.** `ExpiredCertificatesTest`.

**Cost.** After a real expiry, the operator must pass the option. With the option and a fast clock, the checks are still skipped.
