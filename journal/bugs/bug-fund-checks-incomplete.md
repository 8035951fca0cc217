# `operator fund` deposited before its checks, and reported deposits that it had not made

Found by a model-run tester of the operator's tools.

**Symptom.** An address with a valid checksum and no valid key passed `--dry-run`, and the run failed after 500 of 601 rows, without a line number. A row in two files
was counted twice and paid once. The same `--batch` with another `--from` would have paid every row again.

**Cause.** Only the ledger validated keys, and repeats were sought within one file. A deposit's id includes the paying account.

**Fix.** `FundingFiles` validates each key, and keeps sorted 64-bit fingerprints of the earlier files' rows. A match is confirmed by reading that file again. The deployment records each
batch's account, from this release on.

**Test.** `OperatorCommandsIT.fundDepositsNothingIfAKeyIsInvalidOrTwoFilesShareARow` and `fundsManyChannelsOnceAndProvesTheirTotal`.

**Cost.** One key check and 8 bytes of heap for each row.
