# After a restore, a refunded payment could pay an invoice

**Found by.** A model-run tester of the merchant server, by reading. The test below showed it.

**Symptom.** A late payment was refunded, and a restore lost its invoice. The shop created the invoice again before the replay, which then reported
`invoice_paid`.

**Cause.** Any credit without an event could pay an invoice, even one that was older than the invoice.

**Fix.** An invoice stores the latest credit sequence that its server had seen at the zone, and only later credits pay it. A time would have made a
timely payment depend on two clocks.

**A gap in the first fix.** A model-run tester created the invoice again with another amount. The older credit, which had paid the lost invoice,
became `payment_wrong_amount` and was refunded. Every credit from before its invoice is now `payment_unmatched` (`restoreRefundsNothingByItself`).

**Test.** `MerchantFaultsIT.refundedPaymentCannotPayAnInvoiceThatIsCreatedAgain`.

**Cost.** A server's first invoice waits for its first read of the zone, up to 5 s. A server that has never reached its zone knows no sequence, so its
invoices lack this protection.
