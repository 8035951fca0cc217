# A replica that resumed from its record in tmpfs could lose commits

Found by a model-run tester who read the fix for [a crash beside a lost replica](bug-crashed-replica-waits-for-both-peers.md). Fixed by reverting that fix, which was never released.

**The reverted design.** After each sync, a replica wrote its term, its log position and its peers' session tokens to `/dev/shm`. The next start joined beside one peer, if its disk reached
the position and that peer still accepted the token. The safety argument assumed that each process of a replica ends before the next one joins. The fault model allows pauses, so it was narrowed to fit.

**Symptom.** One replica runs on the hosts X and Y, with the peers A and B. In the simulator, both schedules replace a committed entry. On dceecdca, the last start waits, and nothing is lost.

1. X gets B's reply and pauses. Y gets A's reply and pauses. X resumes, joins and crashes. Y gets B's reply, commits with B and crashes. X restarts, and A confirms its record.
2. X pauses. Y joins and crashes. A restarts. X resumes, commits with A and crashes. Y restarts, and B confirms its record.

**Cause.** A token shows only that its peer has seen no later process. The other peer may have.

**Why it was reverted.** In the second schedule, Y and B hold the same bytes as after a plain crash of Y while A is down, so they cannot refuse. A would have to refuse X, even across its own restart.
A virtual machine that resumes from a snapshot also brings back a record, which a peer that was cut off meanwhile confirms. Keeping the record only for `ContinuityCheck` would let an outdated one
replace the watchtowers' heads.

**Test.** `OverlappingProcessesTest` runs both schedules. They fail with the record.

**Cost.** The waits of dceecdca are back: after that crash, and after [restarts beside a lost watchtower](bug-restarted-watchtower-waits-for-both-peers.md).
