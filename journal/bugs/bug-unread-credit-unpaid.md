# An offline payee of a lost zone was not paid a final payment

**Found by** a model-run tester of the ledger.

**How it showed.** A payee with 10.00 received 70.00 from another zone, and never read it. Its zone was lost with its watchtowers, and its exit paid 10.00, although the payer's zone held the receipt.

**Cause.** Watchtowers filed only the transfers above the other zone's books. They left the rest to that zone's own watchtowers, which the fallback lacks.

**Fix.** `ReceiptDuty` scans each link to a zone in the fallback, newest first, and asks the ledger from which height each payee needs receipts: that of its exit's newest covered credit. A payee without an exit gets its newest receipt, since an exit needs a positive balance. Further exits start another scan.

**Test.** `LostZoneTest.payersZoneFilesTheReceiptsThatAPayeeNeverRead`.

**Rejected.** Filing a link's whole history, which the ledger would have to verify and keep.

**Two faults of the first fix,** which a model-run tester of payouts found. It filed only credits, so an honest exit from an old backup was paid its gross income since: 220.00 for a title of 10.00. The duty now files the debits that its zone has credited first, from half a window before the fallback. Also, any old receipt on the ledger stopped the filing for a payee without an exit, whose exit was then rejected at a balance of 0. `LostZoneTest.exitFromAnOldBackupIsPaidItsLaterCreditsLessItsLaterDebits` and `olderReceiptOnTheLedgerHidesNoUnreadCreditOfAnEmptyChannel` cover them.

A third was that an exit filed during the fallback left other zones only `W` blocks to scan for its debits. It is now [held](bug-slow-history-delays-challenges.md) until they have.

**What cannot be fixed.** A stale exit collects its later credits, but its later payments within the lost zone count only if their payees file them. Take a backup at 100.00 and a later credit of 7.00. In one history the owner does nothing more and is owed 107.00.
In another it pays 6.90 within the zone and is owed 100.10. The books, the exit and all that other zones hold are the same, so any rule pays both the same. The rule that pays less takes a final payment from an honest payee, and this one charges the bond.
`LostZoneTest.paymentWithinTheZoneLowersAnOldBackupsExitOnlyIfItIsFiled` runs both, and a third in which the payee files its receipt.

**Cost.** A peer message of version 3. No index finds a payee's transfers, so a scan reads the whole link, from the archive too, for at most a fifth of its time. It repeats after each restart of the watchtower. The payout follows as a top-up. A payment within the lost zone still needs its payer or payee.
