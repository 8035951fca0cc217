# An overpayment showed only as an incomplete audit

**Found by** a model-run review, and reproduced on the simulator.

**How it showed.** False closing totals overpaid an exit by 6.00, and the zone went down. One watchtower was lost. Another held a block that was neither released nor cut, and could not reach the third.
Until the seal, every audit was refused with `the exit payouts of zone 0 are not compared with its titles yet`, and no other zone was proved.

**Cause.** `PayoutComparison` withholds an overpayment while a synced block is unreleased, and `ZoneReports` needs two reports of one, so `CutCollector` completed no cut.

**Fix.** Once no cut has been complete for the age limit, a zone that is down and not sealed is left unproved. The audit then fails, checks the other zones, and names the amount that one watchtower has found.

**Test.** `OverpaymentAuditTest.completesACutThatFailsTheZoneIfAWatchtowerHoldsAnUnreleasedBlock`.

**Rejected.** Comparing with unreleased blocks, which hides overpayments. Doing the same for a sealed zone, whose audit would pass as unverified.
