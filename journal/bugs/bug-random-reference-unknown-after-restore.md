# The CLI called a refused payment without a reference `unknown` after a restore

**Found by** a model-run tester of the SDKs.

**Symptom.** For 40 s after `wallet restore`, `wallet pay` without `--reference` to a zone that is down ended as `unknown`, with exit code 4. TypeScript answered `abandoned`.

**Cause.** The CLI generates the reference, so the Java wallet took it for one that a lost store may have signed.

**Fix.** `wallet pay` and `wallet withdraw` pass a generated reference to `payWithNewReference`, whose refusals ignore lost transfers. A repeat with `--reference` is an ordinary payment.

**Test.** `RestoreTest.refusalOfANewReferenceIsAnAbandonment`.

**Cost.** One more method in `Wallet` and `AsyncWallet`.
