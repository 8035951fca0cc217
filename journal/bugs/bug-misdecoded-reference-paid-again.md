# A re-encoded or respaced payout reference was paid again

**Found by** a model-run tester of the wallet.

**How it showed.** A payout file was paid, opened as Windows-1252, saved and run again. Rows whose reference had `à` or `Á` were paid twice with
exit code 0. So were `INV001` after `INV 001`, and `PO - 7` after `PO-7`.

**Cause.** The second byte of `à` decodes to a no-break space, which was replaced or trimmed before the repair ran. Java's Windows-1252 lacks five
bytes that Windows maps to controls. Runs of spaces were collapsed, but a single space still counted.

**Fix.** `NearDuplicates` uses Windows' whole table, restores a no-break space where a UTF-8 sequence is incomplete, and has a key without spaces.
The restored text is an extra key: as a replacement it turned the correct `CAFÉ 1` into another word.

**Tests.** `NearDuplicatesTest.recognizesEveryMisdecodedLetter` and `PayoutRerunTest.rewrittenReferenceStopsTheRun`.

**Cost.** `week 1 12` and `week 11 2` are now near-duplicates for one recipient. A store adds the new keys once, before its next payout. Payments
that an earlier release indexed from the key's channel in another zone keep only their old keys, which is [open](bug-migration-omits-earlier-zone.md).
