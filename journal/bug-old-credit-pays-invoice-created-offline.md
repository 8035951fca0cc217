# After a restore, an old credit paid an invoice that was created without the zone

**Found by.** A model-run tester of the operator's procedures.

**Symptom.** An invoice was created and paid after a backup. After the restore the server started without its network, and the shop created that reference again for another customer. The replayed credit paid it.

**Cause.** An invoice stores the last credit that precedes it, and that was 0 until the zone had answered.

**Fix.** It is at least the last credit that the database or a wallet knows.

**Test.** `MerchantFaultsIT.invoiceThatIsCreatedAgainWithoutTheZoneIsNotPaidByAnOldCredit`.

**Cost.** One query for each batch of invoices. If the wallets are restored too, only the zone knows the later credits, so this can still happen until it answers.
