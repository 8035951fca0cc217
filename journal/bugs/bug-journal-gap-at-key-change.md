# Restored watchtowers lacked the blocks at a key change

Found by a model-run tester of storage.

**Symptom.** Back up a zone's three watchtowers, run `operator rotate-key` under load, and restore all three. They stayed `recovering` for good with
`no watchtower or replica supplies block 1025`, the cut. The zone took no payment, and every later receipt was unreadable. 4 of 10 rotations left such a gap.

**Cause.** A leader journaled a block when it saw its quorum. A retirement fences the watchtowers while blocks are in flight, and the cut is their highest
head, so it includes blocks that no leader had released. The rebuild replayed them, and nobody journaled them.

The tester also suspected a second gap, which a test confirmed. The replicas forgot a block once it was 256 behind the release, whether or not the leader's
journal had synced it. A stalled disk followed by a power loss left those blocks in no journal.

**Fix.** `Rebuilder` journals and syncs the last 512 blocks that it replays, before the new key signs. The replicas retain blocks until the journal has synced
them, up to 16 MiB; a leader whose disk stalls hands over long before that.

**Tests.** `RestoredWatchtowersTest.journalsHoldTheUnreleasedBlocksBelowAKeyChangesCut` and `nextLeaderJournalsTheBlocksThatAStalledDiskLost`. The simulation
never restored the watchtowers in a run with an incident; it now does so after key rotations.

**Cost.** A rebuild waits for one more sync for each batch of those 512 blocks. While a leader's disk stalls, each replica holds up to 16 MiB more of blocks.
