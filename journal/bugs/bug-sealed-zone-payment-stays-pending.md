# A delivered payment of a sealed zone stayed `pending`

**Found by** a model-run tester of exits, on real processes.

**Symptom.** A payment was pending when its payer's zone was destroyed. After the seal, the ledger delivered it. TypeScript's `getPayment` and a repeated `pay` still answered `pending`.

**Cause.** For a silent zone, TypeScript took the store's record or a stale read's, and only a current read asks the recipient's zone and the ledger. A repeated `pay` asked only the sealed
zone, in Java too.

**Fix.** All three read a pending record again from the watchtowers, with a current read.

**Tests.** `TwoZoneKeyTest.repeatOfAPendingPaymentInASealedZoneReportsItsDelivery`, and `moves-and-exits.test.ts` for `getPayment`. TypeScript's repeated `pay` has no test in the project.

**Cost.** One read. In Java, repeats of pending payments also read the ledger's head, at most every 2 s.
