# Damage in a moved zone stopped the archiving of all zones

Found independently by model-run testers of storage and of the operator's tools.

**Symptom.** After `drain-watchtower --zone 1`, one flipped bit in an old block of that zone left `archive_failing` for good. No segment was deleted again.

**Cause.** The trim archives every zone in the log, and waited for the block's repair. No peer serves a zone to a node that no longer stores it. A rebuild of the index
waited in the same way.

**Fix.** On such damage the node writes the marker `blocks/incomplete-zone-N`, and skips the rest of that zone in the trim and in index rebuilds. If the zone returns,
the start deletes the index, whose rebuild fetches the missing blocks from the peers. Without that, an incomplete index would give stale evidence.

Dropping every moved zone at once was rejected: each return would then rebuild the index, during which reads of the node's other zones fail.

**Test.** `ArchiveFaultTest.damageInAMovedZoneStopsNothingAndIsRepairedIfTheZoneReturns`.

**Cost.** That one rebuild, after damage and a return.
