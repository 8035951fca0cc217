# Old receipts kept deliveries and payees' debits out of the ledger

**Found by** a model-run review of the ledger's code.

**How it showed.** 4,096 claims of one owner's old receipts filled the `payments` lane for their zone. A delivery then got `queue_full`, and so did a payee's debit, while the fallback's window ran on.

**Cause.** All `payments` claims shared one queue by zone, and only the `challenges` lane paused the windows.

**Fix.** Claims that the books cover have their own queue. A claim that lowers a sealed zone's unapproved exit joins the `challenges` lane.

**Test.** `ClaimFloodTest.oldReceiptsNeitherFillNorDelayTheLaneOfDeliveries` and `floodDelaysNoPayeesDebitPastItsWindowInTheFallback`.

**Cost.** Such debits precede exits, and can pause the fallback's windows as challenges do.
