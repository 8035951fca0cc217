# An emptied channel kept its key from paying in another zone

**Found by** a model-run tester of the wallet's fixes. It was a consequence of [paying from one channel at a time](bug-old-store-pays-again.md).

**Symptom.** A key spent its whole balance, and deposited in another zone. Payments there were `abandoned` with `other_channel_open`, and the ledger rejected the old channel's exit.

**Cause.** An exit needed a positive balance, so nothing could close that channel.

**Fix.** Under rules version 3, an exit with a signed state needs no balance. That admits no new flood: a channel with a state has had a credit, with which alone it could already exit.

**Rejected.** An empty channel cannot just be ignored, since anyone can credit it again, and its stores would then repeat the new channel's payments. Searching again after each
state that empties a channel would make every payment of a shopper who tops up exact amounts ask all zones.

**Tests.** `TwoZoneKeyTest.keyWithAnEmptiedChannelPaysFromAnotherZone`, and `moves-and-exits.test.ts`. One test each of `LostZoneExitTest` and `ExitRulesTest` had asserted the rejection.

**Cost.** Such an exit takes room in a block and on the ledger, and pays nothing. That includes a stale one that a challenge empties in the queue, which was dropped before.
