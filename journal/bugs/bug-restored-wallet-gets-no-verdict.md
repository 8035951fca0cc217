# A sealed zone without one watchtower stopped every restored wallet

**Found by** the simulation, in seed 7100385.

**Symptom.** A wallet lost its disk, and then answered `not_sent` for good: "zone 0 and its watchtowers do not answer". Its own zone was healthy.

**Cause.** A destroyed zone had lost one watchtower, and the other two had attested its books and later restarted. A restarted watchtower counts for current reads only after it has heard
from a leader or both peers, so those two never served one again. With every exit attested, no fallback ended the wallet's wait either. The first guess, another zone of that
run which lost two watchtowers, was wrong.

**Fix.** Attested books end the chain, so a watchtower that holds them counts without recovering. A read still needs two.

**Tests.** `MoveTest.newStoresPayAfterASealedZoneHasLostOneWatchtowerAndRestartedTheOthers`.

**Cost.** None.
