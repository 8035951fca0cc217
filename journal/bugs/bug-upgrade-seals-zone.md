# The upgrade started a seal countdown for exits that were paid

**Found by** a model-run tester of the ledger.

**How it showed.** A network of the first release with one paid exit was upgraded. Its zone started more than `W` blocks after the ledger, and was sealed.

**Cause.** The activation revoked all approvals, and the oldest exit without one started the countdown, paid or not.

**Fix.** Under version 3 only an exit that is not paid in full starts it. Such an exit still gets nothing more without an approval, and if it is owed more later, its countdown starts then. The step from version 2 revokes nothing.

**Test.** `RulesUpgradeTest.exitThatWasPaidInFullStartsNoCountdownUntilItIsOwedMore`; `RulesV2UpgradeTest` compares the countdowns around the activation.

**Rejected.** Counting paid exits as approved: a retired key could then raise them without totals.

**Cost.** A rules version.
