# A watchtower archived into an unmounted mount point

Found by a model-run tester of the operator's tools, from an earlier tester's lead.

**Symptom.** `state/archive` is unmounted while the node runs. The node wrote packs below the mount point, deleted their segments and passed its checks. After the
remount those packs were hidden, and 48 of 64 history reads failed.

**Cause.** The `mounted` markers were checked only at a start, and the store creates any directory that it lacks.

**Fix.** `DirectoryObjectStore` checks for a marker before it opens a directory, after each write, and before it reports an object as missing. Without one it is in an outage.
The markers are written at the first trim, so an unmount before that is found only at the remount.

**Test.** `ArchiveFaultTest.unmountedArchiveDirectoryIsAnOutage`.

**Cost.** One more `open` for each write and listing of a directory archive.
