# An overpayment may show only as an incomplete audit

**Open, not reproduced, and without a test. Found by** a model-run review.

**How it would show.** One watchtower is lost, and another holds a block that is neither released nor cut. That one withholds its comparison, and one
report is not enough, so no cut completes. The audit then fails without naming the overpayment, and proves no other zone.

**Next.** Test whether this outlasts the seal or a rebuild. If so, complete the cut with that zone failing. A comparison with unreleased blocks would hide overpayments.
