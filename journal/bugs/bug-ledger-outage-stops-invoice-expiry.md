# Without the ledger, invoices in an idle zone did not expire

**Found by.** A model-run tester of the merchant server.

**Symptom.** While the ledger was down and the zone had no traffic, an invoice stayed `open` after its expiry.

**Cause.** An idle zone signs blocks only for the ledger's. A view's time is at most 10 s after the last block, and expiry waits for it. So does a payment's failure after a takeover.

**Fix.** When the zone's height has not changed for 4 s, the leader sends it a revocation of an unused delegate, for which it signs a block. That works with the servers of dceecdca too, and
costs a zone without a merchant server nothing.

**Rejected on paper.** Extrapolating the time in the merchant server: a zone whose log stalls shows the same views, and its timely payments would become late.

**Test.** `MerchantFaultsIT.invoiceExpiresWhileTheLedgerIsDown`.

**Cost.** One block of one entry every 8 s, while the zone is idle and gets no ledger block.
