# A watchtower refuses to start without its first segment and its marker (open)

Found by a model-run review of the code.

**Symptom.** A watchtower that has archived nothing loses both `blocks/0000000000000000.log` and `blocks/unarchived`. It exits at every start with `archive is empty, but must
hold the blocks before`. Creating the file that the message names cures it, and nothing is lost.

**Cause.** `TieredDirectory` cannot tell that state from an archive that is not mounted.

**Proposal, not built.** Start with the archive unavailable, write nothing below its mount point, and fetch the missing blocks from the peers.

**Test.** `ArchiveFaultTest.startsWithoutItsFirstSegmentAndItsMarker`, expected to fail.
