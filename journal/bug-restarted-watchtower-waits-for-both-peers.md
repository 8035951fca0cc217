# A zone stops if a watchtower and two replicas restart while another watchtower is lost (open)

Found by a model-run review of the code.

**Symptom.** No leader signs until the lost watchtower is replaced, and an exit can seal the zone meanwhile. Watchtowers that restart during an outage of their zone also
serve only stale reads.

**Cause.** A restarted watchtower recovers from a signing leader or from both peers (`ZoneRecovery`). A new leader needs two recovered watchtowers or two replicas that
have not restarted (`SigningGuard`). Counting a restarted watchtower's head unconditionally allows a double spend after a rollback.

**Proposal, not built.** Keep the acknowledged height and the leader's confirmation in tmpfs, bound to an incarnation that a live peer confirms. A disk that reaches that
height has recovered. It needs a new peer message.

**Test.** `DoubleFaultTest.zoneResumesAfterRestartsOfTwoReplicasAndAWatchtowerWhileAnotherIsLost`, expected to fail.
