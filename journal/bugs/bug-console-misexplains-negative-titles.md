# The console said that negative titles cancel the uncredited deposits

**Found by.** A model-run review of the code.

**Symptom.** For a lost zone with titles of -15.00 and uncredited deposits of 25.00, the Solvency page said that these are the same amount and cancel. Other owners were still owed 10.00.

**Cause.** The text was fixed, and held only for a zone whose owners had all been paid.

**Fix.** It names each such zone, its uncredited deposits and the sum that its owners are owed.

**Test.** `negative-titles.test.ts`, for the text. No test renders it in a browser.

**Cost.** None.
