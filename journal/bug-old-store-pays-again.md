# A store never learned of the key's later channel

**Found by** a model-run tester of the wallet, on real processes and without a fault.

**Symptom.** A second device restored the key in another zone, and paid an invoice and a payout file. The first device called both `abandoned`, and paid them again.

**Cause.** A store searched the other zones once. The new channel knew of the old one, but not the reverse.

| Option | Result |
| --- | --- |
| Search before every payment | 47 requests a payment, and every zone's outage stops every payer |
| Refuse a deposit while the key has another open channel | Anyone can open a channel for a key by paying it, and so lock its owner out. A payment also funds a channel |
| A registry of channels on the ledger | A new claim for each of 12 million wallets, which covers no existing channel |
| **A key pays from one channel at a time** | Chosen. Only the owner's signature makes a channel count |

**Fix.** A channel makes its first payment only after a search, and not while another open channel of the key has paid: that is `other_channel_open`. From then on it needs no search until it is
closed, and then it searches at each call. A store that did not sign the first payment itself searches once more. A channel without payments is forgotten once the wallet's
own has paid; before, dust in every zone would have made each payment depend on all of them.

A first version searched again for calls made while the first transfer was in flight. They then waited a second for that transfer's evidence, which `LostCreditsTest` caught.
An exited channel's search then waited over 3 s for a dead zone at each call, so calls with a timeout of 4 s got no verdict (simulation seed 42). A repeated search now asks
the watchtowers after 0.5 s, and a sealed zone once.

**Tests.** `TwoZoneKeyTest`, `moves-and-exits.test.ts`, and the moves in `scenarios/table.ts`.

**Cost.** A key can no longer start to pay in a second zone without an exit. A channel's first payment makes one request for each zone, and waits 0.5 s for a silent one in Java, or 3 to 6 s if its watchtowers are silent too.

**What remains.** Two first payments in different zones that overlap see no payment in each other's channel, and both start. So does a first payment while the other channel's zone and
watchtowers are all silent, which is the price of [letting a new key pay](bug-new-key-waits-for-every-zone.md). Each store finds the other channel at its next search. Closing these
needs one place that orders a key's channels, and no such place exists. `TwoZoneKeyTest.overlappingFirstPaymentsInTwoZonesPayOnce` is expected to fail.
