# A double click refunded a second payment

**Found by.** A model-run tester of the console, in Chromium.

**Symptom.** A double click on the Refund of 1.00 also refunded a payment of 30.00, in four of five tries.

**Cause.** The first click put a notice above the table, which moved another row under the pointer.

**Fix.** Notices are below the table. An action button ignores the second click of a double click, since a new payment moves the rows too.

**Test.** `console.test.ts`, "a double click on Refund returns only the payment that was under the pointer".

**Cost.** None.
