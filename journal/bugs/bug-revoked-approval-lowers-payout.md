# A revoked approval lowered a payout to 0

**Found by** a model-run tester of the ledger.

**How it showed.** A stolen zone key signed closing totals with a false debit total, and forced the fallback. The key was retired, and the fallback paid 0 of 10,000.

**Cause.** A retirement reset the count of approvals, but the valuation still took the stored approval's debit total as a floor. An exit also discarded evidence that its approval exceeded.

**Fix.** Under version 3 a revoked approval fixes no debits, and an exit selects its evidence without the approval too. That exposes a stale exit whose true approval is revoked, so the watchtowers of a sealed zone with a retired key read its exits again and challenge them, and a retirement during the fallback adds a window.

**Test.** `PayoutRulesTest.revokedApprovalLowersNoPayoutInTheFallback`, `creditThatAFalseApprovalExceedsCountsAfterItsRevocation` and `revocationInTheFallbackLeavesAWindowToChallengeAnApprovedStaleExit`; `LostZoneTest.challengesAStaleExitWhoseApprovalIsRevoked`.

**Rejected.** Storing every challenge of an approved exit. A mass exit would then take two claims for each channel.

**Cost.** A rules version. Between a retirement and the next approval, a stale exit shows its stale balance again, though nothing pays it.
