# A slow clock made new invoices expire at once

**Found by.** A model-run tester of the merchant server.

**Symptom.** With the server's clock 20 minutes slow, every new invoice had already expired.

**Cause.** The expiry came from the local clock. So did a queued payment's due time and a key's day.

**Fix.** All three use the network's time, which `ZoneMonitor` samples.

**Test.** `MerchantFaultsIT.invoiceExpiresByTheNetworksClock`.

**Cost.** Without any node, the server's first request waits up to 3 s, and the local clock is used.
