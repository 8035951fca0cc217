# An invoice could not be paid while another tab had the shop

**Found by.** A model-run tester of the console, in Chromium.

**Symptom.** With Checkout open in a second tab, paying any invoice in Wallet said "open in another tab".

**Cause.** The check for an earlier payer opened the shop's store, which one tab locks.

**Fix.** It reads with a wallet in memory.

**Test.** `console.test.ts`, "an invoice is paid while another tab has the shop's wallet".

**Cost.** None.
