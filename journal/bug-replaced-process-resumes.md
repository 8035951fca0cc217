# A replaced replica process that resumes can lose commits (partly open)

Found by a model-run review of [overlapping processes](bug-restart-record-loses-commits.md). Shown in the simulator, also on dceecdca, and not tried on real processes.

**Symptom.** A replica's process X is paused, and a process Y starts on another host with the same certificate. Y commits with peer A while peer B lags, and stops. X resumes, and forms a quorum
with B that lacks those commits. `operator replace` revokes X's certificate, which excludes this.

**Cause.** `StartupGuard` runs once for each process. X had passed it, so it only renewed its sessions.

**Fixed for a process that had a session with B.** Once Y has used its token, B refuses a probe that carries an earlier token of another incarnation, also if B has restarted since X's session.
X gets `Superseded`, and starts its log again with the guard. Without an overlap, the rule refuses only the delayed probes of processes that have ended, since those cannot use a new token.

**Open.** B takes X for a new process if X never had its token: X paused during its start, after A's reply, or it joined after a clean shutdown and never reached B.
B also accepts X if it was cut off between its reply to Y and Y's next message.

**Rejected.** Refusing X as soon as Y has probed covers the last case. But a delayed probe of a dead process would then restart the live one, which waits if a peer is down.
A complete fix needs incarnation numbers that a quorum stores and that every vote and acknowledgement carries.

**Tests.** `OverlappingProcessesTest.keepsTheCommitsOfAReplacementAfterTheReplacedProcessResumes`. `keepsTheCommitsOfAReplacementAfterAStartingProcessResumes` is expected to fail.

**Cost.** One message in peer protocol 3. A refused process of dceecdca does not get it, and takes no part until it is restarted.
