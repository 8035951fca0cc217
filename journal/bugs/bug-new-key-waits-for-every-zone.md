# A key without a home zone cannot pay while another zone is silent with its watchtowers (open)

New keys [have a home zone](../home-zone.md), and no longer wait. This entry holds for the keys of earlier releases, and for a key that has left its home.
An exited channel ends a payment after one search, as `not_sent` with the reason `channel_exiting`.

**Found by** a model-run review of the known faults.

**Symptom.** While one zone and two of its watchtowers are unreachable, a channel of another zone that has never paid ends each payment as `not_sent`, with a message that names the zone.
It lasts until they answer, or the ledger shows them as lost. A zone that is down while its watchtowers answer stops nothing, and no money moves wrongly.

**Cause.** A copy of the key may have paid in that zone, also if this store generated the key.

**Undone fix.** A store that had generated its key, or had searched once, passed over the silent zone. References were then [paid twice](bug-old-store-pays-again.md), which is worse.
Passing over a zone only if the ledger shows no deposit of the key there was built too. On real processes, a copy that a payment had funded still made it pay twice.
That entry lists what a safe fix needs: a claim with which a copy registers its channel on the ledger.

**Test.** `TwoZoneKeyTest.generatedKeyWithoutAHomeZonePaysWhileAnotherZoneAndItsWatchtowersAreDown` and "pays with a generated key" in `moves-and-exits.test.ts` are expected to fail.
The simulation's `Progress` required the unsafe payment (seed 305), and now lets such a
wallet without a payment wait beside a zone whose history is lost, as it does a restored one.
