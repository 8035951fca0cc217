# A wrong clock outvoted the zone after a few silent seconds

**Found by.** A model-run tester of the merchant server, on real processes.

**Symptom.** The server's clock was wrong, and the gateway was silent at its start or at the clock's jump. With a clock 31 days slow, new `invoice_paid` events were deleted at once, and new invoices had expired.
With one 3 days fast, a key spent its daily limit twice, and payouts stayed `queued` for days. A fast clock alone delayed the retry of dead letters by its error.

**Cause.** `NetworkClock.readTime` answers with the local clock after a failed read, and `ZoneMonitor` took that for a node's time, so the median of three had the local clock twice.
Before any answer, the local clock dated events and payments. Dead letters always used it.

**Fix.** `ZoneMonitor` keeps only a node's real answers, on the monotonic clock, and uses the zone's time while it has none. Until either has answered, the leader records no credit and attempts no payment,
and a limited key gets 503. Dead letters use the same time, and each term makes those due that wait for more than the longest delay.

**Test.** In `MerchantFaultsIT`: `invoiceExpiresByTheNetworksClock`, `limitedKeyQueuesNothingByThisMachinesClock` and `deadLetterOfAServerWithAFastClockIsRetried`. None changes the machine's clock, so
the jump and the deletion were checked only by the tester's runs with libfaketime.

**Cost.** Credits can wait half a second longer when an outage that began before the start ends. A server that has never reached a node still dates invoices by its own clock, and `webhook-timestamp` is always that clock's.
