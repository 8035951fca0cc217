# A first-release batch name or refund key with white space paid again

**Found by** a model-run tester of the wallet.

**How it showed.** After the upgrade, the unchanged commands `payouts --batch "salaries "` and `refund --key " cup"` paid again.

**Cause.** The first release signed `salaries /2` and `refund:ID: cup`. Later ones trim the part before they join it, but compared whole references.

**Fix.** In both SDKs, the canonical form drops white space before a refund's key. The store lists a batch's references under its trimmed name.
A third case needed [the watchtowers](bug-untrimmed-reference-after-restore.md).

**Tests.** `UntrimmedReferenceTest.refundKeyRefundsOnce`, `PayoutRerunTest.batchThatTheFirstReleasePaidWithAnUntrimmedNameIsSkipped`, and the
refund key test of `sdk.test.ts`.
