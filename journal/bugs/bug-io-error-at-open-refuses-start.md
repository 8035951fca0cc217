# An I/O error at the open of one file refused a start

Found by a model-run tester of the storage, by reading.

**Symptom.** If `open` of a segment, an index file or a manifest failed with EIO, the watchtower exited at every start, although the same error at a read is repaired.

**Cause.** `LocalDisk` turned only failed reads into `CorruptDataException`.

**Fix.** An existing file whose open fails with EIO opens as an `UnreadableFile`, which takes the paths of an unreadable sector. Other errors, such as a lack of descriptors or
a wrong owner, still refuse the start, since they are no damage.

**A bug in the first fix.** A model-run tester of the servers suspected that a short outage of an archive on a network file system now counted as damage, and started index rebuilds.
`DirectoryObjectStore` reports a failed open as an outage again.

**Tests.** `LocalDiskTest.ioErrorAtOpenIsDamageUnlikeALackOfDescriptors` and `DirectoryObjectStoreTest`.

**Cost.** The JDK reports EIO only as text, so under a locale that translates it the start is still refused.
