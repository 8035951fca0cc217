# A replaced replica process that resumes can lose commits (partly open)

Found by a model-run review of [overlapping processes](bug-restart-record-loses-commits.md). Shown in the simulator, also on dceecdca, and not tried on real processes.

**Symptom.** A replica's process X is paused, and a process Y starts on another host with the same certificate. Y commits with peer A while peer B lags, and stops. X resumes, and forms a quorum
with B that lacks those commits. `operator replace` revokes X's certificate, which excludes this.

**Cause.** `StartupGuard` runs once for each process. X had passed it, so it only renewed its sessions.

**A partial fix with session tokens.** Once Y had used its token, B refused a probe with an earlier one. B still took X for a new process if X had paused during its start,
or if B was cut off between its reply to Y and Y's next message. Refusing X as soon as Y had probed would have let a delayed probe of a dead process restart the live one.

**Fix.** Processes take [ordered numbers](../startup-guard.md#exclude-then-restart), which both peers sync and every message carries. X is refused, and starts its log again with a higher number.

**Limit.** X may hold a record of B that B has since withdrawn at Y. If B then loses its disk and reaches only the resumed X, it joins by that record, and the two lose commits.
Before records, B needed the third replica, which refuses X. A revocation did not help, since B's empty disk had lost the fetched one. So a forgotten X and any later disk loss were enough.

| Option | Verdict |
| --- | --- |
| A holder drops its records after a pause of 5 s | Built. It covers a paused X if its monotonic clock ran on |
| The runbook installs the revocation in the peers' directories | Used at first. Safety then depended on a manual step |
| Records expire while their holder hears no peer | Rejected on paper. A withdrawal at a new process would have to wait out the expiry, which rests on clocks, and a slow restart would stop the zone |
| **A process joins beside one peer only after two watchtowers of a zone have reported no higher revision than its own** (`RevocationFetch`) | Built. It costs no zone any availability, since none pays without two watchtowers |

The first draft took such a reply without its record. After the third replica's reply, the process would then have joined without inheriting the exclusion, and left a stale record behind. The whole reply is now ignored.

**Open: a clone with X's certificate.** An X that was only cut off sees the same as a holder whose two peers are down, and nothing revokes it.
`PartialFailureTest.clonedHolderOfAWithdrawnRecordLetsNoEmptyReplicaJoin` is expected to fail.

**Tests.** `OverlappingProcessesTest`, `PartialFailureTest`, `TopologyGossipTest`, `MembershipTest` and `RandomMembershipTest`.

**Cost.** 20 bytes a message, and a sync on each replica when one of them is restarted.
