# A watchtower does not rewrite damaged retained evidence (open)

**Found by** a model-run review of the [backup's fix](bug-backup-omits-retained-evidence.md), and reproduced on the simulator.

**How it shows.** A segment that holds the retained evidence of idle channels is damaged. The watchtower repairs the segment's blocks, and reads that evidence from the archive from then on, with the right answers.
During an archive outage it cannot serve or attest those channels. Its peers still do, so an exit waits for the archive only if two of them have lost the same channel's evidence.

**Cause.** `BlockRestorer` looks only for blocks in a damaged range. The index finds evidence by its block and entry, and not by its position in the log, so nothing knows what the range held.

**Possible fix, not tried.** After such damage, let `ArchiveScrubber` pass each archived block to `RetentionPolicy`, and append the notes that are unreadable.

**Test.** `RetainedEvidenceTest.isRewrittenAfterDamage`, expected to fail.
