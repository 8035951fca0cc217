# A zone stopped if a watchtower and two replicas restarted while another watchtower was lost

Found by a model-run review of the code.

**Symptom.** No leader signed until the lost watchtower was replaced, and an exit could seal the zone meanwhile. Watchtowers that restarted during an outage of their zone also
served only stale reads, even if they restarted one at a time.

**Cause.** A restarted watchtower recovers from a signing leader or from both peers (`ZoneRecovery`). A new leader needed two recovered watchtowers or two replicas that
had not restarted (`ContinuityCheck`). And only a leader could make a watchtower a read witness.

**Fix.** Neither half trusts a watchtower's disk.

- A replica that [resumes from its record](startup-guard.md#a-crash-while-another-replica-is-down) has forgotten no promise, so it stays continuous. The leader signs, and the watchtower recovers from it as before.
- A recovered watchtower becomes a read witness once it reaches the heads of both peers, if both are read witnesses. Every released block is on one of them. The query already existed, so dceecdca answers it too.

**Rejected: a record in the watchtower's tmpfs that one peer confirms.** Unlike a replica, a watchtower can join without one of its peers noticing. W crashes on host X. It starts on Y while P is cut off,
recovers from the leader, and releases a block with Q. Then it returns to X while Q is down. P still confirms X's record, and the two serve reads that lack a final payment, with only one old disk.

**Tests.** `DoubleFaultTest` and `RestartsInOutageTest`, each with a case in which restored disks must still be refused.

**Cost.** A watchtower that no leader confirms queries its peers until they do. Some [restarts still wait](bug-unproven-disks-wait-for-both-peers.md).
