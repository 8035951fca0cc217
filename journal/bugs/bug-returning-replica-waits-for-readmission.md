# A group stops if a replica is lost just as another returns (open)

Found by a model's comparison of the fault tests with dceecdca, which did not have this wait.

**Symptom.** Replica A is silent for over a second and returns. If C is lost before B has readmitted A, which takes a round trip to C, A and B form no quorum until C returns or is replaced. Nothing is lost.

**Cause.** C may still hold B's record of the [exclusion](../startup-guard.md#exclude-then-restart), by which another process of B could join beside it. So B needs C's confirmation.

**Tests.** `ExclusionTest.aReturningReplicaFormsAQuorumAtOnce` is expected to fail. `stale-file` and the disk scenarios pause the next node at once, and fail if they meet this case.
`FaultSchedule` also isolates a replica at once. It accepts a stall only if a survivor reported an exclusion, and then requires every readmission within 2 s of a heal, and commits without that replica.
