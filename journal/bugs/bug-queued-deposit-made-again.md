# A queued deposit was made again in another zone

**Found by** a model-run tester of the wallet, by reading. The test below reproduces it.

**Symptom.** A deposit waited in the ledger's queue, and its call timed out. The same command from the key's wallet in another zone deposited again. Both went to the key's own channels.

**Cause.** A wallet looked for the same order to each zone, but the ledger reported only executed ones.

**Fix.** `GET /v1/deposits/{id}?queued_by=ACCOUNT` reports a queued one too, and both SDKs wait until it is executed or lost.

That left two calls that both look before either order arrives, since an order's id includes its zone. The ledger now computes an expiring order's id for every zone. While one of those is queued it
answers `queued` and queues nothing, and once one has executed it rejects the order. Both SDKs then look again, and report the other deposit as a `duplicate`. The first guess was that this needs
a new order format. It is a policy of admission, so no rule or log changes.

**Tests.** `MoveTest.movedKeyRepeatsNoDepositThatWaitsInTheQueue` and `simultaneousDepositsInTwoZonesAreMadeOnce`, and `moves-and-exits.test.ts`.

**Cost.** A query parameter, and a hash for each zone at each submission. A repeat of a queued deposit to the same zone now reports `duplicate`. dceecdca's wallets report the rejection as an error.
Batches, and the first release's orders that do not expire, are not compared.
