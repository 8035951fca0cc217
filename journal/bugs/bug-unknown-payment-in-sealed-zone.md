# An `unknown` payment in a sealed zone never resolved

**Found by** a model-run tester of the wallet, on real processes.

**Symptom.** The payer's zone died with payments in flight, and was sealed. Long after the exit's payout, 608 of them were still `unknown`.

**Cause.** In both SDKs, only the zone's own view could show that a transfer had expired.

**Fix.** Once the zone's books are frozen, its chains have ended. A lookup or a repeated payment then reads the head from the watchtowers, with a current read, and abandons every
transfer beyond it. A lookup of an unpaid reference answers `not_found`, after a search of the key's other zones.

**Tests.** `TwoZoneKeyTest.unknownPaymentInASealedZoneIsAbandonedOnceTheBooksAreFrozen`, and the lost zone in `scenarios/table.ts`.

**Cost.** None. Without two watchtowers the payment stays `unknown`, since nobody knows.
