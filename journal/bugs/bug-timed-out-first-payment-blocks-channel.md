# A first payment that timed out made its channel depend on every zone

**Found by** the simulation, in five of the first 2,000 seeds from 94000000 (such as 94000216).

**Symptom.** A channel's first payment ended as `unknown`. Another zone was then lost with its watchtowers. The repeat and every later payment failed with
"cannot search for the key's earlier payments", although the channel's own zone had signed the first transfer.

**Cause.** The fix for [payments from two channels](bug-old-store-pays-again.md) ended the search only when the zone's answer to the first transfer reached its call.
A transfer that the wallet found in the chain later counted as another device's.

**Fix.** The store records that it has signed a first transfer after its flag and search. It needs no further search once the channel has a state.
Any other channel sees the flag, and so cannot have started. An earlier release's transfer has no such record, since no flag preceded it.

**Failed attempt.** The first fix also skipped the search while the timed-out transfer was still unsigned. A model-run tester then paid that reference from another zone with a wallet of dceecdca,
which reads no flag, and the repeat paid it again. That half was undone, so such a channel [waits for every zone](bug-new-key-waits-for-every-zone.md), and its payment is `unknown` until the transfer has expired.

**Test.** `FirstPaymentTimeoutTest`, and the cases of a timed-out first payment in `moves-and-exits.test.ts`.

**Cost.** One more record in the wallet's store.
