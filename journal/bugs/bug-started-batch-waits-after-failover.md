# A partly answered batch waited 4 s after a failover

**Found by.** A model-run tester of overload.

**Symptom.** A leader was killed while a batch had some of its outcomes. The gateway ended the response after 3.96 s, although it knew the new leader after 0.15
s.

**Cause.** `Backend.startTerm` skipped calls that had a part.

**Fix.** It ends those that another node had started, and the client resubmits the rest.

**Test.** `GatewayFailoverTest.partlyAnsweredBatchEndsWhenANewLeaderStarts`.

**Cost.** After a handover, a client may resubmit transfers whose outcomes the old leader was about to send.
