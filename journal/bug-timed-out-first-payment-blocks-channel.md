# A first payment that timed out made its channel depend on every zone

**Found by** the simulation, in five of the first 2,000 seeds from 94000000 (such as 94000216).

**Symptom.** A channel's first payment ended as `unknown`. Another zone was then lost with its watchtowers. The repeat and every later payment failed with
"cannot search for the key's earlier payments", although the channel's own zone had signed the first transfer, or could still sign it.

**Cause.** The fix for [payments from two channels](bug-old-store-pays-again.md) ended the search only when the zone's answer to the first transfer reached its call.
A transfer that the wallet found in the chain later counted as another device's.

**Fix.** The store records that it has signed a first transfer after its flag and search. It needs no further search while that transfer may be signed, or once the channel has a state.
Any other channel sees the flag, and so cannot have started. An earlier release's transfer has no such record, since no flag preceded it.

**Test.** `FirstPaymentTimeoutTest`, whose four cases fail without the fix, and "needs no other zone after a first payment" in `moves-and-exits.test.ts`.

**Cost.** One more record in the wallet's store. While the first transfer is open, its repeat no longer finds a payment that a wallet of an earlier release has just made from another zone.
A model-run tester showed that it then pays twice. Such a wallet reads no flag, so that transfer could already do the same on its way; every device of a key must be upgraded.
