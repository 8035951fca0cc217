# A capture above the bond blocked its hold's void (fixed)

Found by a model's reading of the merchant server.

**Symptom.** A capture of more than the bond of the payer's zone stayed `queued`. A void follows the queued captures, so the payer's money stayed reserved until the hold expired.

**Cause.** `ChargeExecutor` retried every `net_debit_cap`, although no netting makes room for such an amount. Only payouts and refunds compared it with the bond.

**Fix.** Both executors use `BondCheck`, so such a capture or charge fails with `net_debit_cap`.

**Test.** `MerchantDebitCapIT.captureAboveTheBondFailsAndItsHoldIsVoided`.
