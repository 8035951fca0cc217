# A damaged header of the ledger's last segment could not be repaired

**Found by** a model-run tester of the operator's procedures, by reading, and then reproduced.

**How it showed.** After one flipped bit in the first 76 bytes of the last segment, a stopped ledger refused to start. The docs asked for a copy from after its last block, which seldom exists, and an older one loses blocks.

**Cause.** Only records had a repair. A header holds the log's id and the watermark, without which no frame could be checked.

**Fix.** The start takes the id from another segment, or else from a backup of any age, and follows the valid frames. If they end at the padding, it writes the header again.

**Tests.** `SegmentHeaderRepairTest`, `LogRepairTest.rebuildsADamagedHeaderWithABackupThatLacksTheLaterBlocks`.

**Cost.** None. The start is still refused if a frame that no backup holds is damaged or torn too, since the lost watermark alone could tell which it is.
