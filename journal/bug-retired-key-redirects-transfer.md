# A retired key can redirect a transfer in flight (open)

**Found by** a model-run review of the known limits.

**How it shows.** After a seal, a stolen zone key signs another transfer at the link position of one in flight, and files it first. The ledger delivers that one, and the true payee gets nothing.

**Cause.** Books hold a link's count and sum, not its transfers.

**Proposal, not tried.** Commit a hash chain of each link in the books, and deliver a retired key's transfer only with the chain up to them. That changes signed books, so it needs new versions of the zones' and the ledger's rules.

**Test.** `OpenLimitsTest.retiredKeyRedirectsNoTransferInFlight`, expected to fail.
