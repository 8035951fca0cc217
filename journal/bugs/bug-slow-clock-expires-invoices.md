# A slow clock made new invoices expire at once

**Found by.** A model-run tester of the merchant server.

**Symptom.** With the server's clock 20 minutes slow, every new invoice had already expired.

**Cause.** The expiry came from the local clock. So did a queued payment's due time and a key's day.

**Fix.** All three use the median of the zone's time, one node's and the machine's. The first fix used `Connection.readTime` alone, until a model-run
tester showed that one gateway's wrong clock moves that. The zone's time alone would lag while the zone is idle and the ledger is down.

**Test.** `MerchantFaultsIT.invoiceExpiresByTheNetworksClock`.

**Cost.** Without its zone, a server's first request waits up to 5 s, and uses one node's clock or its own.
