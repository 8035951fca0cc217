# `payouts` paid a row again after a spreadsheet turned `10%` into `0.1`

**Found by** a model-run review of the near-duplicate check, by reading.

**Symptom.** A payout file was paid, saved by a spreadsheet, and run again. A row whose reference had changed from `10%` to `0.1`, or from `1 1/2` to `1.5`, was paid twice.

**Cause.** `SpreadsheetValues` dropped a percent sign without dividing, and knew no fractions.

**Fix.** It also reads the value of a percentage or a mixed fraction, with the roundings of a long one to 10 and 15 digits. The store's migration indexes earlier payments under these keys.
The value is kept apart from the written number: in one set, `1%` and `100%` would refuse each other. A plain `1/2` stays a date, so that the instalments `1/2` and `2/4` differ.

**Tests.** `NearDuplicatesTest.recognizesRewrittenReferences` and `PayoutRerunTest.rewrittenReferenceStopsTheRun`. No spreadsheet was run.

**Cost.** A new payment `0.1` to a recipient who was paid `10%` needs another reference.
