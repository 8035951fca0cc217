# After a seal, a merchant's final payments got no event

**Found by.** A model-run tester of the merchant server.

**Symptom.** A credit that the server had not read before the seal, and a payment that the ledger delivered, had no event. Refunds got 503, and
payouts stayed `queued`, for ever.

**Cause.** The credit feed only logged the seal, and the executor deferred every payment.

**Fix.** The feed continues at the watchtowers. `LedgerCreditRecorder` reads the ledger's blocks above the frozen books, and reports each delivery and
deposit. `SealedPayments` looks each queued payment up, and fails it only if attested books have ended the chain and a current read of the watchtowers
lacks it.

**Test.** `MerchantLostZoneIT`.

**Cost.** After the fallback, unpaid rows stay `queued`: a payee may still prove a debit above the books. A delivery [paid no
invoice](bug-delivered-payment-pays-no-invoice.md).
