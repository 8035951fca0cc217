# A stolen key's books stopped every audit

**Found by** a model-run review.

**How it showed.** After books of a height that no watchtower holds, one overpaid exit left every cut incomplete, for all zones and for good.

**Cause.** A watchtower withheld an overpayment until it had the blocks of the ledger's books, which could hold the missing credit.

**Fix.** In the fallback it waits only while a peer has more. The audit then names the overpayment, and the other zones' checkpoints are served again.

**Test.** `AuditTest.reportsAnOverpaymentBesideForgedBooks`.
