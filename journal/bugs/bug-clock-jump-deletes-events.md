# A clock jump deleted the event log

**Found by.** A model-run tester of the clients.

**Symptom.** A leader ran for 3 s with a clock 31 days ahead. A shop that polls never saw three `invoice_paid` events.

**Cause.** Events were dated and pruned by the local clock.

**Fix.** Pruning compares with the time of the zone's latest view, and waits for one. Events are dated by the [median of three
clocks](bug-slow-clock-expires-invoices.md).

**Test.** `MerchantFaultsIT.onlyTheZonesClockDeletesEvents`.

**Cost.** Nothing is pruned while the zone is down or sealed.
