# Open: without the ledger, invoices in an idle zone do not expire

**Found by.** A model-run tester of the merchant server.

**Symptom.** While the ledger is down and the zone has no traffic, an invoice stays `open` after its expiry. A later payment is still `payment_late`.

**Cause.** An idle zone signs blocks only for the ledger's. A view's time is at most 10 s after the last block, and expiry waits for it.

**Possible fix.** Have an idle zone sign an empty block every few seconds. Extrapolating the time in the merchant server was rejected on paper: a zone
whose log stalls shows the same views, and its timely payments would become late.

**Test.** `MerchantFaultsIT.invoiceExpiresWhileTheLedgerIsDown`, which is expected to fail.
