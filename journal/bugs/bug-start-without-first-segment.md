# A watchtower refused to start without its first segment and its marker

Found by a model-run review of the code.

**Symptom.** A watchtower that had archived nothing lost both `blocks/0000000000000000.log` and `blocks/unarchived`. It exited at every start with `archive is empty, but must
hold the blocks before`. The simulation's fault injector hid that by creating `archive/mounted`.

**Cause.** `TieredDirectory` took the state for an archive that is not mounted.

**Fix.** A trim point precedes every deletion of a segment, so a directory without one has archived nothing, and the node fetches the segment from its peers. Only the first
release archived without a trim point. So the start is still refused if the oldest local segment is of that release or unreadable. The injector's step is gone.

**Test.** `ArchiveFaultTest.startsWithoutItsFirstSegmentAndItsMarker`, and the simulation.

**Cost.** A node that loses both trim points while its archive is unmounted now starts, and archives the refetched blocks below the mount point.
