# A replica took outdated keys from a peer, and credited a retired key's transfer

Found by a model-run review of the [stored key registry](bug-restart-forgets-replaced-keys.md). Fixed.

**Symptom.** In the simulator, one replica of zone 1 missed the replacement of zone 0's key. During a ledger outage, a second lost its disk and the third crashed. The zone then credited 5,000
from a block that the retired key had signed above the cut.

**Cause.** Any head from a peer counted as current.

**Fix.** A leader takes other zones' segments only if its head is at least as high as the last ledger block that the zone's log has consumed (`LedgerFollower.hasCurrentRegistry`). That height is
replicated, so the rule trusts no single disk or peer. A head whose keys are unchanged is now stored too, in the background, so that the zone still credits after all three replicas restart.

**Rejected.** Waiting for both peers' heads fails if the only replica that stored the change loses its disk. A registry in the log would change the log, the snapshot and the digest.

**Test.** `LedgerOutageTest.replacedDiskTakesNoOldKeysFromAPeerThatMissedTheChange`.

**Cost.** Each group replica replaces a small file once for each ledger block, off its event loop. If no running replica has a recent enough head, cross-zone credits wait for one that does, or for the ledger.
