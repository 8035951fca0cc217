# An exit's debit was subtracted and never delivered

**Found by** a model-run tester of payouts.

**How it showed.** A payer exited after paying 7,000, and its zone approved the exit and was lost before its next books. The payee never got the 7,000, and the repeated exit was answered `done`.

**Cause.** The ledger dropped a deferred payment when the countdown ended, but closing totals end it without books. The check of an exit also ignored its debits' delivery. Old receipts could fill the 100,000 deferred payments of a zone, which then dropped every exit's debit silently.

**Fix.** Under version 3, a payment waits until both books cover it, with or without a countdown. An exit or challenge takes effect if one of its unsettled debits is not held. No limit applies to the debits of a channel's first claim. A payment that both books cover is recorded at once instead of waiting.

**Test.** `PayoutRulesTest.debitOfAnApprovedExitIsDeliveredIfNoBooksFollow` and `earlierStateWithAnUnsettledDebitIsNotAnsweredAsDone`, `ClaimFloodTest.deferredPaymentsAreBoundedOverAllZonesAndKeepOutNoExitsDebit`, and `PayoutPropertyTest`.

**Rejected.** Answering `done` to covered payments during a countdown: a payee's debit is what lowers a stale exit in the fallback.

**Cost.** A rules version. A recent payment now takes block room without a countdown too, and a covered one that is filed during a countdown stays in the packed tables.
