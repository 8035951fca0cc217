# The Netting page subtracted delivered payments

**Found by.** A model-run tester of the console, in Chromium.

**Symptom.** After the ledger had delivered 20.00, a flow of 21.00 read as 1.00.

**Cause.** The page subtracted the ledger's `reclaimed`, which has counted deliveries since version 2 of its rules.

**Fix.** A flow is what the sender's books show, or what arrived and was delivered if that is more.

**Test.** `model.test.ts`, "a payment that the ledger delivered is a flow". It replaces a test that asserted the subtraction.

**Cost.** A payment that the first release returned to its payer counts as a flow, since the ledger keeps one total for both.
