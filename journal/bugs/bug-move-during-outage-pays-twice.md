# A key that moved while its old zone was cut off paid twice

**Found by** a model-run tester of the wallet, on real processes.

**Symptom.** A zone committed a block that it could not release, and became unreachable. The payer exited, moved and repeated its payout file. When the zone returned, 128 of 600 rows were paid twice.

**Cause.** The new wallet took the watchtowers' head for the end of the old chain. Their current read proves only that a payment is not final yet. Java also closed a sealed
zone's channel before the ledger had decided its last blocks, and TypeScript never asked the old zone at all.

**Fix.** The old chain ends when its own zone reports the exit, or when that zone's books are frozen. Until then the watchtowers still prove a payment, but an unpaid
reference is `unknown` or `not_sent`.

**Tests.** `TwoZoneKeyTest.movedKeyWaitsForAnUnsealedZoneThatMayHoldAnUnreleasedPayment`, and `moves-and-exits.test.ts`.

**Cost.** A key that leaves a silent zone pays new references only after that zone's return or its seal, which its own exit brings about within the challenge window.
