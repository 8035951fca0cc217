# A long first scan delays every exit of a fallback (open)

**Found by** a model-run review of the fix for [repeated scans](bug-fallback-exit-waits-for-rescan.md), and reproduced on the simulator.

**How it shows.** A zone is lost with its watchtowers. Other zones start to scan their links to it 3.5 days before its fallback. If that takes longer, or two of a zone's watchtowers restart and begin again,
current exits are held too, for up to 7 more days. After that they are paid, and the bond covers the stale ones that the scan has not reached.

**Cause.** No index finds the debits of another zone's channel, so only the end of a scan shows that an exit lacks none. The result is kept in memory.

**Failed attempt.** A scan without its pauses, which take four fifths of its time, still fails the test. It only moves the length of link at which exits are held.

**Possible fixes, not tried.** An index of credits by their sender, which costs a write for each payment between zones, and a rebuild of the index. Or release an exit once the scan is below the block of its state,
which helps only owners who paid recently.

**Test.** `SlowFallbackTest.currentExitIsPaidOnTimeAlthoughTheFirstScanIsLong`, expected to fail.
