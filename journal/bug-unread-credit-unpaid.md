# An offline payee of a lost zone was not paid a final payment

**Found by** a model-run tester of the ledger.

**How it showed.** A payee with 10.00 received 70.00 from another zone, and never read it. Its zone was lost with its watchtowers, and its exit paid 10.00, although the payer's zone held the receipt.

**Cause.** Watchtowers filed only the transfers above the other zone's books. They left the rest to that zone's own watchtowers, which the fallback lacks.

**Fix.** `ReceiptDuty` scans each link to a zone in the fallback, newest first, and asks the ledger from which height each payee needs receipts: that of its exit's newest covered credit. A payee without an exit gets its newest receipt, since an exit needs a positive balance. Further exits start another scan.

**Test.** `LostZoneTest.payersZoneFilesTheReceiptsThatAPayeeNeverRead`.

**Rejected.** Filing a link's whole history, which the ledger would have to verify and keep.

**Two faults of the first fix,** which a model-run tester of payouts found. It filed only credits, so an honest exit from an old backup was paid its gross income since: 220.00 for a title of 10.00. The duty now files the debits that its zone has credited first, from half a window before the fallback. Also, any old receipt on the ledger stopped the filing for a payee without an exit, whose exit was then rejected at a balance of 0. `LostZoneTest.exitFromAnOldBackupIsPaidItsLaterCreditsLessItsLaterDebits` and `olderReceiptOnTheLedgerHidesNoUnreadCreditOfAnEmptyChannel` cover them.

**What remains.** A stale exit now collects its later credits, but its later payments within the lost zone count only if their payees file them. The bond bears the difference, as for any unproven debit. An exit that is filed during the fallback leaves other zones `W` blocks to scan for its debits.
`LostZoneTest.exitFromAnOldBackupIsNotOverpaidByItsLaterPaymentsWithinTheZone` is expected to fail: the exit is paid 107.00 for a title of 100.10. No surviving node holds that debit.

**Cost.** A peer message of version 3. No index finds a payee's transfers, so a scan reads the whole link, from the archive too, for at most a fifth of its time. It repeats after each restart of the watchtower. The payout follows as a top-up. A payment within the lost zone still needs its payer or payee.
