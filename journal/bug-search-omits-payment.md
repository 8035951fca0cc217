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

**Open.** A node that lies can still omit a match: the expected failure in `moves-and-exits.test.ts` changes the reference in the search's URL. A signature on the answer would not help,
since each replica holds the zone's key. A state commits only to its predecessor, so the only proof of absence is every state that the store lacks, as `payouts` reads them. The cold
start's limit of 25 KB allows about ten. A commitment to the paid references in each state would be a new protocol, and would cover no existing history.

**Failed attempt.** The Java wallet was changed to read its whole gap instead of searching. With only 300 earlier payments, a restored wallet then received 411,546 bytes before it had paid,
against `ColdStartTest`'s limit of 15,000, and three of that class's five tests failed. The cost grows with the history, and a TypeScript store, which keeps none, would pay it at every start.
Reading only short gaps in full would make that test pass, but protect no longer history. Asking two nodes does not help behind a gateway, which relays both answers.
