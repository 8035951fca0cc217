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

**Overlapping first payments** at first remained: each search saw no payment in the other channel, and both started. A wallet now sets a flag on its own channel, then searches,
and treats another channel's flag like a payment. Each zone orders the write and the read of its own flag, so at least one wallet sees the other. The flag is a revocation of the
owner's own key as a delegate, which dceecdca's servers already store and serve. A flag that is set only when the search finds a second funded channel is not enough: the
second channel may be funded while the first one's transfer is in flight. A wallet sets it only for a payment that it would sign, so a low balance claims nothing.

The first version saved a search by setting the flag before any. A model-run tester found that a second channel, refused for the first one's flag, then blocked the first in turn.
The flag now follows a search too (`TwoZoneKeyTest.refusedSecondChannelDoesNotStopTheFirstWhosePaymentWasRefused`).

**A silent zone** was at first passed over, so that [a new key could pay](bug-new-key-waits-for-every-zone.md). If a copy of the key had paid there, both channels paid from then on.
The same tester also had it happen just after an outage, since a silent zone was skipped for 60 s. Every search now needs an answer about every zone, from the zone, two of its
watchtowers or, for a lost one, the ledger.

To pass over a zone safely, a store must read a mark that every copy leaves. No existing party has one:

| Party | Why not |
| --- | --- |
| The ledger | It knows only channels with a deposit. A copy that a payment has funded leaves nothing there |
| The store's own zone | A seed phrase names no zone, and the store's channel may have been unfunded when the copy paid |
| Every zone, or a majority | Zones admit 10 writes a second from unfunded keys, and the copy's first payment would wait for them |
| The ledger, with a new claim | It would work, but makes first payments wait for the ledger and its 100 claims a second. Not built |

**Tests.** `TwoZoneKeyTest` (`firstPaymentBesideASilentZoneRepeatsNoneOfItsPayments` funds the copy by a payment), `moves-and-exits.test.ts`, and the moves in `scenarios/table.ts`.

**Cost.** A key can no longer start to pay in a second zone without an exit, also if the zone refused its first transfer. Two first payments within one search can both be
refused, until one channel exits. A channel's first payment makes one more write, which takes a block entry, and two requests for each zone. It waits 0.5 s for a silent zone in
Java. While any zone is silent together with its watchtowers, it is `not_sent`, and so is the first payment of a store that an earlier release wrote.
