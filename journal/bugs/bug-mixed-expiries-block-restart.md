# `restart --allow-expired` refused servers with an added zone

Found by a model-run tester of the operator's tools.

**Symptom.** After `add-zone`, the original certificates expired and were renewed. `operator restart --allow-expired` then refused every zone server, and the original zones stayed down.

**Cause.** A process counted as expired only if all its nodes were. The added replica's certificate was still valid, so the server waited for its peers' expired replicas for ever.

**Fix.** With the option, one expired certificate is enough. Without it the usual checks apply to such a server as before, and their refusal names the option.

**Test.** `ExpiredCertificatesTest.restartsServersThatHaveExpiredAndValidCertificates`.

**Cost.** The zones with valid certificates on those servers pause during that restart.
