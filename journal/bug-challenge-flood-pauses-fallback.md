# A flood of challenges pauses every payout in the fallback (open)

**Found by** a model-run review of the known limits.

**How it shows.** An owner of 200 exits challenges each with its next state in every block. No window of a zone in the fallback advances until those states run out. No money is lost.

**Cause.** A block that challenges fill pauses the windows of whole zones, so that no challenge is late.

**Proposal, not tried.** Pause only the exits that have a queued challenge, or whose challenge a full lane refused. Windows would no longer end in the order of inclusion, which `Exits` relies on, and a block would have to log the paused exits. It needs a rules version.

**Test.** `OpenLimitsTest.challengesOfOtherExitsDelayNoPayoutInTheFallback`, expected to fail.
