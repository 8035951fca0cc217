# The console showed a partial refund as complete

**Found by.** A model-run tester of the console, in Chromium.

**Symptom.** After a refund of 2.50 of 20.00, Checkout said "Refunded" and disabled the button.

**Cause.** Any refunded amount above 0 counted as all of it.

**Fix.** The row shows the refunded amount, and the button refunds the rest, under a key that names it.

**Test.** `console.test.ts`, "a partial refund is shown, and the rest can be refunded".

**Cost.** None.
