# A balance stored too few credits for an exit

**Found by** the simulation, and listed as a limit until a model-run review of the known faults proposed a fix.

**Symptom.** After the loss of a zone and its watchtowers, an exit paid 846 of 923: it lacked a transfer that the ledger had delivered.

**Cause.** The ledger adds deliveries only to evidence that the zone's books cover, so the wallet needs that credit and every later receipt. A balance stored only the newest
credit, Java's export none above 1,000, and TypeScript kept the newest 64, which evicted the covered one first.

**Fix.** A balance, `synchronize`, a restore and an export read backwards from the newest credit until they reach a covered one. The ledger head comes from the zone's own
servers, so a silent ledger delays nothing, and a gap of up to 16 credits needs no head. Java's compaction now drops the credits before the covered one; it kept all of them.

**Second fix.** TypeScript's store was one document, so the first fix stopped at 10,000 credits. A store may now have `segments`, to which the wallet moves each 1,000 consecutive
credits; only an exit and an export load them. An application's store without `segments` keeps all credits in its document. Removing the cap alone was rejected: in an outage of the ledger,
a till would rewrite an ever larger document for each credit, and then exhaust its heap.

**Tests.** `LostCreditsTest.balanceStoresTheCreditsThatADeliveryNeeds`, `LostZoneExitTest`, `moves-and-exits.test.ts` and `recent-credits.test.ts`.

**Cost.** A merchant's balance reads and verifies every credit since the last books, which is about 10 s of them, within the call's timeout. TypeScript writes each such credit twice,
and its store grows by about 3 KB a credit for as long as the books do not advance. Its export must fit in one string.
