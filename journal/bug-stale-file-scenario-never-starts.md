# The scenario `stale-file` failed before its first fault

**Found by** running every scenario. CI leaves this one out, since it takes over half an hour.

**Cause.** It waited for two kinds of file that the archive had before it stored packs. dceecdca has the same list.

**Fix.** It waits for a pack and for an archived part of the index.

**Test.** The scenario itself. `FileFaultTest.everyKindOfFileIsListed` pins the same names.

**Cost.** None.
