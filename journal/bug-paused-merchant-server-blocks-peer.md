# A paused merchant server blocked its peer

**Found by.** A model-run review of the code suspected it, and a model-run tester of the merchant server showed it.

**Symptom.** While one server of a PostgreSQL pair was paused or cut off in an API transaction, the other accepted no invoice, or no refund, for over
70 s.

**Cause.** A takeover ended only the transactions that locked a fence. An uncommitted invoice blocked the peer's one batch, and a key's row lock all
of its spending.

**Fix.** Sessions have an `idle_in_transaction_session_timeout` of 4 s and a `lock_timeout` of 20 s. Each server also ends the sessions that have
waited 4 s for their client within a message, which the first timeout does not cover.

**Test.** `MerchantFaultsIT.openTransactionOfAPausedServerBlocksNoInvoice`. No test stops a server within a message.

**Cost.** A server that stalls for 4 s in a transaction loses it, and answers 503 or starts a new term.
