# A full disk made the merchant server pay refused requests

**Found by.** A model-run tester of the merchant server.

**Symptom.** After 3 s of a full disk, or 35 s of a foreign write lock, a SQLite server answered 503 to every write. It stored a payout and a refund
that it refused with 403 and 409, and paid them after a restart.

**Cause.** SQLite rolls back by itself after `SQLITE_FULL`, so the driver's rollback failed. The pool kept its only connection, on which the driver
assumed an open transaction and sent no more `BEGIN`. Each statement then committed alone.

**Fix.** `Database.callInTransaction` reuses a connection only after a commit, or the rollback of a refusal, has succeeded. Any other failure closes
it.

**Test.** `DatabaseTest.transactionsStayAtomicAfterAFullDisk`.

**Cost.** A new connection after each failed transaction. Rows that an earlier release stored in that state cannot be told from accepted ones.
