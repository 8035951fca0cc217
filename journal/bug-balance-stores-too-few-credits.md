# A balance stored too few credits for an exit

**Found by** the simulation, and listed as a limit until a model-run review of the known faults proposed a fix.

**Symptom.** After the loss of a zone and its watchtowers, an exit paid 846 of 923: it lacked a transfer that the ledger had delivered.

**Cause.** The ledger adds deliveries only to evidence that the zone's books cover, so the wallet needs that credit and every later receipt. A balance stored only the newest
credit, Java's export none above 1,000, and TypeScript kept the newest 64, which evicted the covered one first.

**Fix.** A balance, `synchronize`, a restore and an export read backwards from the newest credit until they reach a covered one. The ledger head comes from the zone's own
servers, so a silent ledger delays nothing, and a gap of up to 16 credits needs no head. Java's compaction now drops the credits before the covered one; it kept all of them.

**Tests.** `LostCreditsTest.balanceStoresTheCreditsThatADeliveryNeeds`, `LostZoneExitTest` and `moves-and-exits.test.ts`.

**Cost.** A merchant's balance reads and verifies every credit since the last books, which is about 10 s of them, within the call's timeout. TypeScript's store is one document,
of about 3 KB a credit, so it stops at 10,000, which is an expected failure in `recent-credits.test.ts`. Keeping credits apart would change the `WalletStore` interface that applications implement.
