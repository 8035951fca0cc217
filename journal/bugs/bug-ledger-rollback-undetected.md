# A ledger on an old log ran on a fork

**Found by** a model-run tester of storage.

**How it showed.** Every node restarted, and the ledger from a backup that preceded the zones' current keys. It made new blocks and passed every check.

**Cause.** Only a zone's signing leader showed its stored header, and no zone could sign against a ledger without its key.

**Fix.** A replica shows the header as soon as it leads its replicated log.

**Test.** `LedgerRollbackTest`.

**Cost.** One round trip to the ledger after each election. Watchtowers store no ledger header, so after a restart of everything, only a replica stops the fork. Each [now does at its start](bug-zone-commits-void-header.md).
