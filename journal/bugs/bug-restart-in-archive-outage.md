# A watchtower could not restart in two kinds of archive outage

Found by a model-run tester of storage.

**Symptom.** The node exited at every start if its new bucket was down before its first trim there, or if its archive directory was mounted read-only.

**Cause.** A start checks a changed archive by listing it, and only a trim stored the new name. And each start opened the `mounted` markers for writing.

**Fix.** The start stores the new name once the check has passed. A failure to write a marker is ignored if the archive is known to be mounted.

**Tests.** `ArchiveFaultTest.restartsInAnOutageOfAnArchiveToWhichItHasNotWrittenYet` and `opensAReadOnlyArchiveDirectory`.

**Cost.** None. The first start with a new archive still needs it.
