# The scenario `stale-file` failed before its first fault

**Found by** running every scenario. CI leaves this one out, since it takes over half an hour.

**Cause.** It waited for two kinds of file that the archive had before it stored packs. dceecdca has the same list.

**Fix.** It waits for a pack and for an archived part of the index.

**Test.** The scenario itself. `FileFaultTest.everyKindOfFileIsListed` pins the same names.

**Cost.** None.

**Open.** Its first run since (`--rate 300 --seed 839201`, on 6 cores of a machine with a load average of 60 to 110) passed 76 faults with no violation of P1 to P5. After the pass of partly old files on the stopped node,
the watchtower did not serve a merchant's 63,515 credits within 120 s. Its logs were not kept, so a slow rebuild of the index cannot be told from one that had stopped. Repeat it with `--data-dir` on an idle machine.
