# A zone consumed ledger blocks whose keys no replica had stored

**Found by** a model-run tester of the fixes for [outdated keys](bug-peer-confirms-old-keys.md) and [a forked ledger](bug-zone-commits-void-header.md), which caused it together.

**Symptom.** The ledger failed within a block interval after a group's three replicas had started. Once they had restarted in turn, payments from other zones stayed `pending` until the ledger returned.

**Cause.** A replica stored only a head that arrived after it had caught up, but the leader consumed blocks before that. No `key-registry` file then reached the log's ledger height.

**Fix.** The leader stores the head of the blocks that it consumes. Those arrive only after the ledger has confirmed the zone's epoch.

**Test.** `LedgerOutageTest.keysOfTheBlocksThatALeaderConsumedSurviveRestarts`. Its first version dropped only pushed heads, and passed without the fix.

**Cost.** None. The file is still written in the background, so a power loss of all three replicas in that moment can cause the same wait.
