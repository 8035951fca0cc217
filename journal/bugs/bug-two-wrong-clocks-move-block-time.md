# Two wrong clocks moved a zone's block time

**Found by.** A model-run review of the code.

**Symptom.** If two of a group's three clocks were ahead, its zones signed blocks with that time. Block time never falls, and runs at 7/8 speed once the clocks are
right, so it stayed ahead for 8 times the error. A client that used its own clock got `expired`, and receipts and statements showed the wrong time.

**Cause.** `GroupClock` takes the median of three clocks, and `ZoneClock` had no other source.

**Fix.** The ledger's clock is a fourth: the newest head's time, plus the monotonic time since it arrived. `BatchClock` caps the median at the latest of that plus 5 s, the earliest replica's clock, and the last batch's time plus the monotonic time since.
So no single clock, the ledger's included, moves the time or holds it back. It is the leader's policy, and needs no version of the rules.

**Test.** `ClockSkewTest`.

**The first fix caused a new bug**, which a model-run tester of the servers found. It lacked the last batch's time, so the ledger's clock and one replica's together set the time back, and valid tokens and transfers
were refused. One slow machine that runs both was enough, and so was a paused server that read old messages from a crashed ledger and a crashed peer.

**Cost.** It caused [a lag after a restart](bug-restart-with-slow-ledger-clock.md), of which one case remains.
Three clocks that are ahead still move it, and so do two if the leader has not reached the ledger since its start.
