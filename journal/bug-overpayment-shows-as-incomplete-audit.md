# An overpayment can show only as an incomplete audit (open)

**Found by** a model-run review, and reproduced on the simulator, not on real processes.

**How it shows.** False closing totals overpay an exit by 6.00, and the zone goes down. One watchtower is lost. Another holds a block that is neither released nor cut, and cannot reach the third.
A watchtower of a healthy zone then answers `the cut is incomplete: the exit payouts of zone 0 are not compared with its titles yet`. The audit does not name the overpayment, and proves no other zone.

That lasted for the 200 ledger blocks until another exit had the zone sealed. The seal released the block, and the audit then named the overpayment. It did so at once if the two watchtowers reached each other, or if no block was unreleased. A rebuild was not tried.

**Cause.** `PayoutComparison` withholds an overpayment while a synced block is unreleased, and `ZoneReports` needs two reports of one, so `CutCollector` completes no cut.

**Proposal, not tried.** Complete the cut with that zone failing. A comparison with unreleased blocks would hide overpayments.

**Test.** `OverpaymentAuditTest.completesACutThatFailsTheZoneIfAWatchtowerHoldsAnUnreleasedBlock` is expected to fail. `namesTheOverpaymentIfEveryBlockIsReleased` is its control.
