# A watchtower could not restart beside a failing archive mount

**Found by** a model-run tester of the operator's procedures, who killed the FUSE daemon behind `state/archive`.

**How it showed.** Each access failed with ENOTCONN. `operator restart` stopped the watchtower, which then exited with "state/archive already exists" until the mount returned.

**Cause.** A start opened and listed the directory, for its marker and for the segments that the first release moved there, and any failure was fatal.

**Fix.** The directory is opened at its first successful use. If it cannot be listed, and the local segments reach back to the trim point, the node starts in an outage.
If it has archived before, it still writes nothing below an empty mount point. Otherwise it refuses, and names the cause.

**Test.** `FailingMountTest`.

**Cost.** None. A start still waits for a mount that hangs, which fails `disk_stalled` on the running node.
