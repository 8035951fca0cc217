# The console said "Paid 4.00" when 40.00 had moved

**Found by.** A model-run tester of the console, in Chromium.

**Symptom.** A payment of 40.00 lost its answer. The user entered 4.00 with the same reference, and after the outage read "Paid 4.00 USD. The receipt
is verified."

**Cause.** The tracker kept the amount that was typed last, and attached the outcome of the reference to it.

**Fix.** The tracker refuses another amount for an unresolved reference. A notice takes its amount from the signed debit, and says "Already paid" if
that is not the typed one.

**Test.** `console.test.ts`, "a notice names the amount that moved, whatever is typed later with its reference", and `payment-tracker.test.ts`.

**Cost.** None.
