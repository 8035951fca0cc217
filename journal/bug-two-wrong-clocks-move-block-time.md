# Two wrong clocks move a zone's block time (open)

**Found by.** A model-run review of the code.

**Symptom.** If two of a group's three clocks are ahead, its zones sign blocks with that time. Block time never falls, and runs at 7/8 speed once the clocks are
right, so it stays ahead for 8 times the error. The SDKs date transfers by the zone's time and keep paying. A client that uses its own clock gets `expired`, and
receipts and statements show the wrong time.

**Cause.** `GroupClock` takes the median of three clocks, and `ZoneClock` has no other source.

**Test.** `ClockSkewTest.twoClocksThatWereAnHourAheadDoNotMoveTheZonesTime`, which is expected to fail.

**Possible fix.** Cap the time at the last ledger head's time, plus the monotonic time since and a margin. That alone would let one wrong clock, the ledger's, hold
every zone back, which is worse. The cap must be the later of that and the earliest replica's clock, so `GroupClock` has to report its minimum too. It was not tried.
