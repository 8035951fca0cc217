# After a restore, an old credit paid an invoice that was created without the zone

**Found by.** A model-run tester of the operator's procedures.

**Symptom.** An invoice was created and paid after a backup. After the restore the server started without its network, and the shop created that reference again for another customer. The replayed credit paid it.

**Cause.** An invoice stores the last credit that precedes it, and that was 0 until the zone had answered.

**Fix.** It is at least the last credit that the database or a wallet knows. A model-run tester then showed that this fails if the wallets are restored too. So an invoice that is created before the zone has answered also stores its time, and no earlier credit pays it.

**Test.** `MerchantFaultsIT.invoiceThatIsCreatedAgainWithoutTheZoneIsNotPaidByAnOldCredit`.

**Cost.** One query for each batch of invoices. A genuine payment of such an invoice is `payment_unmatched` if the server's clock is so fast that it seems to precede the invoice.
