# A delivered transfer was paid twice

**Found by** a model-run tester of the ledger.

**How it showed.** A sealed zone's transfer of 7,000 reached its payee as a deposit. The payee filed that deposit as the transfer's receipt, exited, and was paid 14,000. The audit then failed for good.

**Cause.** The deposit's Merkle leaf has the shape of a countersignature, since both name the transfer's id. The valuation added the receipt to a deposit total that held the amount already.

**Fix.** Version 3 of the rules ignores the countersignature of a transfer above a closed link's received cursor: the zone credits no such transfer. An approval also voids the receipts before it, because its totals hold every true one.

**Test.** `PayoutRulesTest.depositOfADeliveryIsNoCountersignature`, `PayoutPropertyTest`, and `RulesV2UpgradeTest`, which replays a log with the double payout.

**Rejected.** Marking the payment at its delivery. A snapshot of version 2 has no such mark, so a ledger that starts from it would differ from one that replays the log.

**Cost.** A rules version. What was paid twice stays paid. A false receipt that version 2 recorded still counts if its exit is never approved, or was approved before the delivery, since nothing stored tells it from a true one.
