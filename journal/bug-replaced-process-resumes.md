# A replaced replica process that resumes can lose commits (open)

Found by a model-run review of [overlapping processes](bug-restart-record-loses-commits.md). Shown in the simulator, also on dceecdca.

**Symptom.** A replica's process is paused, and a second one starts on another host with the same certificate. The second commits with one peer while the other peer lags, and stops. The first
resumes, the peers talk to it again, and it elects the lagging peer. `operator replace` revokes the old certificate, which excludes this.

**Cause.** `StartupGuard` runs once for each process. The resumed process has passed it, so it only renews its sessions.

**Test.** `OverlappingProcessesTest.keepsTheCommitsOfAReplacementAfterTheReplacedProcessResumes`, expected to fail.
