# A search that omits a payment makes it pay again

**Found by** a model-run review of the known faults.

**Symptom.** A wallet whose store lacks some states asks the zone whether they hold a reference. If the answer wrongly omits the match, the wallet pays it again. That took a
compromised node, or a fault in one watchtower's index that passes its checksums.

**Cause.** Each element of a page is signed, but the absence of others is not. The leader checked a filtered page's head, and took the rest from one watchtower.

**Fix, for a faulty index.** A leader reports an empty search for a payment only after two watchtowers have. A zone needs two to pay in any case.
TypeScript searches a key's earlier zones, and both SDKs a sealed zone, directly at one watchtower. That one now repeats an empty search at another, whose answer it returns.

**Tests.** `HistoryTest.paymentIsFoundAlthoughOneIndexOmitsIt` and `emptySearchForAPaymentNeedsAnyTwoWatchtowers`, and `LookupTest.watchtowerReportsNoEmptySearchForAPaymentByItself`.

**Cost.** A second watchtower read, after the first, for each search of an unpaid reference. Such a search fails while one watchtower is down and another rebuilds that part of its index.
A zone's watchtowers may now ask each other for such a search (peer version 3). One whose peers are both of dceecdca answers alone.

**Fix, for a gateway.** The leader signs the query, the client's nonce, the matches' ids and the head, on a worker thread. Both SDKs require that signature before they conclude that a reference is unpaid, or sum refunds.
This entry first said that a signature would not help, since each replica holds the zone's key. But a gateway holds none, and it is the node that faces the public.

The search has its own route, since a header on `/states` would have tied it to the page encodings, and earlier clients keep that route. A found payment needs no signature, so a gateway still asks the watchtowers of a silent zone.
The nonce is needed only for a lookup: a transfer names the head that was searched, so a replayed answer could not make it pay twice.

`LyingGatewayTest` and `moves-and-exits.test.ts` change the query, remove the signature and replay an answer. Every search of the simulation's wallets is signed. Each costs the zone one signature and the wallet one verification.

**Open.** A replica that lies can still omit a match, which is outside the fault model: the only proof of absence is every state that the store lacks, as `payouts` reads them.
A gateway can also hide another channel of the key, or the end of its chain, since views and watchtowers' answers are unsigned. That cannot affect a key at its open home.

**Failed attempt.** The Java wallet was changed to read its whole gap instead of searching. With only 300 earlier payments, a restored wallet then received 411,546 bytes before it had paid,
against `ColdStartTest`'s limit of 15,000, and three of that class's five tests failed. The cost grows with the history, and a TypeScript store, which keeps none, would pay it at every start.
Reading only short gaps in full would make that test pass, but protect no longer history. Asking two nodes does not help behind a gateway, which relays both answers.
