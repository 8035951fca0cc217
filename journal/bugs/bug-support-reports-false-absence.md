# Support said that existing payments did not match

**Found by.** A model-run tester of the console, in Chromium.

**Symptom.** A pending or delivered payment that was searched by its payee and reference, and a deposit that was searched by its id, gave only "No
payment matches."

**Cause.** The payee's chain lacks such a payment, and watchtowers index only transfers by id.

**Fix.** Such an answer has a warning. For an id the ledger is asked, and the warning names the deposit's block.

**Test.** `SupportClientTest.warnsThatAPayeesChannelLacksAPendingPayment` and `saysThatAnIdIsADeposit`.

**Cost.** Every search by reference that finds nothing has the warning.
