# Idle connections made a gateway refuse streams and payers

**Found by** a model-run tester of the clients' history, on real processes.

**Symptom.** With 16,920 idle connections at its limit, a gateway closed 24 of 24 new streams and 16 of 24 new payers' connections.

**Cause.** The event loops share the count of connections, but each closed only its own idle ones. The balancer had put them all on one loop, and the streams' loops had none.

**Fix.** A loop without a connection that has been idle for 2 s asks another to close one.

**Test.** `HttpBudgetsTest.closesAnIdleConnectionOfAnotherLoopToAdmitANewOne`.

**Cost.** Up to 64 descriptors a loop beyond the limit, for a moment, out of the reserve.
