# A queued deposit was made again in another zone

**Found by** a model-run tester of the wallet, by reading. The test below reproduces it.

**Symptom.** A deposit waited in the ledger's queue, and its call timed out. The same command from the key's wallet in another zone deposited again. Both went to the key's own channels.

**Cause.** A wallet looked for the same order to each zone, but the ledger reported only executed ones.

**Fix.** `GET /v1/deposits/{id}?queued_by=ACCOUNT` reports a queued one too, and both SDKs wait until it is executed or lost.

**Test.** `MoveTest.movedKeyRepeatsNoDepositThatWaitsInTheQueue`. TypeScript has none.

**Cost.** A query parameter. A repeat of a queued deposit to the same zone now reports `duplicate`.

**Open.** An order's id includes its zone, so the ledger executes both if the second call looks before the first order arrives. Closing that needs an id without the zone, which is a new order format.
`MoveTest.simultaneousDepositsInTwoZonesAreMadeOnce` is expected to fail.
