# A watchtower's void head halts the restored ledger (partly open)

**Found by** a model-run tester of the operator's procedures, on real processes.

**Symptom.** All nodes start, with the ledger on an old volume. It makes a block and halts. After the restore of its complete log, a node shows it that void block, so it halts again and refuses to start. Nothing is lost.

**Cause.** The ledger sends heads to a node that shows no header, and cannot tell a void header from a lost one.

**Fixed for replicas**, which [show a stored head at their start](bug-zone-commits-void-header.md). So the ledger also halts as soon as the first replica connects.

**Closed for a ledger with [copies](../ledger-copies.md).** A copy on an old volume makes no block before it has caught up with its peers (`LedgerFailoverTest`).

**Open for watchtowers** beside a single ledger. They store no header. The procedure in docs/ledger.md now restarts them, which avoids the second halt.

**Rejected, by reasoning.** A file like the replicas'. A watchtower without it, such as one that has just been upgraded or replaced, would store a void head, and a restart would no longer clear it.
A replica excludes that with the epoch in its replicated log, which a watchtower lacks.

**Test.** `LedgerRollbackTest.watchtowersAcceptNoVoidHead`, expected to fail.
