# A replaced replica process that resumes can lose commits (partly open)

Found by a model-run review of [overlapping processes](bug-restart-record-loses-commits.md). Shown in the simulator, also on dceecdca, and not tried on real processes.

**Symptom.** A replica's process X is paused, and a process Y starts on another host with the same certificate. Y commits with peer A while peer B lags, and stops. X resumes, and forms a quorum
with B that lacks those commits. `operator replace` revokes X's certificate, which excludes this.

**Cause.** `StartupGuard` runs once for each process. X had passed it, so it only renewed its sessions.

**A partial fix with session tokens.** Once Y had used its token, B refused a probe with an earlier one. B still took X for a new process if X had paused during its start,
or if B was cut off between its reply to Y and Y's next message. Refusing X as soon as Y had probed would have let a delayed probe of a dead process restart the live one.

**Fix.** Processes take [ordered numbers](startup-guard.md#exclude-then-restart), which both peers sync and every message carries. X is refused, and starts its log again with a higher number.

**Limit.** X may hold a record of B that B has since withdrawn at Y. If B then loses its disk and reaches only the resumed X, it joins by that record, and the two lose commits.
Before records, B needed the third replica, which refuses X, so this narrows the fault model: a replaced process now counts as the faulty one until it has ended.
A revocation helps only where it is installed, since B's empty disk has lost the fetched one.

A holder drops its records after a pause of 5 s, which covers a paused X if its monotonic clock ran on. An X that was only cut off sees the same as a holder whose two peers are down, so no rule can cover it.
`PartialFailureTest.isolatedHolderOfAWithdrawnRecordLetsNoEmptyReplicaJoin` is expected to fail.

**Tests.** `OverlappingProcessesTest`, `MembershipTest` and `RandomMembershipTest`.

**Cost.** 20 bytes a message, and a sync on each replica when one of them is restarted.
