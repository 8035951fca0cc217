# A backup of a running watchtower omitted its retained evidence

Found by a model-run tester of the storage, by reading, and reproduced in the simulation.

**Symptom.** A watchtower trims its log while it is copied. Restored from that copy, it cannot serve the exit evidence of idle channels during an archive outage. Nothing is lost.

**Cause.** A trim appends that evidence to the log's end, and then moves the trim point. The documented steps copied the segments first, and the newer trim point second.

**Fix.** The steps copy the log's end again after the trim point. Copying the trim point first would not do: a segment above it could be deleted before its turn.

**Test.** `ArchiveFaultTest.backupOfARunningNodeKeepsItsEvidence`, which runs the old and the new steps. The old ones lost the evidence until it was [restored from the archive](bug-retained-evidence-not-repaired.md).

**Cost.** One more segment is copied. Nothing writes the evidence again that an older backup lacks, or that is damaged: that node reads it from the archive until the channel's next payment.
