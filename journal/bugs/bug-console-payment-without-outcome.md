# Some console payments never got an outcome

**Found by.** A model-run tester of the console, in Chromium.

**Symptom.** A payment that a reload interrupted before its signature left no notice. An invoice that was paid in an outage left only "The network is
not answering".

**Cause.** The tracker restored only signed transfers. The invoice's check for an earlier payer threw its timeout.

**Fix.** The tracker stores its unresolved payments, and looks them up after a reload. A timeout of the check is `not_sent`.

**Test.** `console.test.ts`, the two tests that end in "gets an outcome".

**Cost.** None.
