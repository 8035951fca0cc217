# A failover took 170 ms if a tick fell into its pre-vote

Found by `LoadEngineTest.followsANewLeaderWithinASecond`, after unrelated changes had moved its crash to 1 ms before a tick. Eleven other seeds took at most 13 ms.

**Cause.** Both followers start a pre-vote when the leader's connection closes. The one with the higher index defers its candidacy, but only until its next tick.
A tick between its grant and the peer's answer ended the deferral, so both became candidates and the vote split.

**Fix.** The deferral lasts for one tick's duration from the grant.

**Test.** `RaftLogTest.splitsNoVoteWhenATickFallsIntoThePreVote`.

**Cost.** None.
