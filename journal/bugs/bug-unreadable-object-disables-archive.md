# One unreadable object disabled a watchtower's whole archive

Found by a model-run tester of storage.

**Symptom.** The bucket answers the reads of one object with status 500. With an index part, every archived read failed, nothing was rebuilt, and the log stopped shrinking.

**Cause.** Any such failure opened the circuit breaker for all objects. The probe closed it each second, and the scrubber opened it again with the same read.

**Fix.** The probe writes and reads back an object of its own, then repeats the failed read. An object that fails three such probes counts as damaged, so the usual repair
runs and the breaker stays closed. A listing alone would not do as the control: a store that lists but serves nothing would have every index run rebuilt.

**Tests.** `ArchiveFaultTest.oneUnreadableObjectDoesNotDisableTheArchive` and `bucketThatListsButReadsNothingIsAnOutageAndNotDamage`.

**Cost.** One more object, `probe/object`. Archived reads still fail for the first 3 s.
