# A paused merchant server blocked its peer

**Found by.** A model-run review of the code suspected it, and a model-run tester of the merchant server showed it.

**Symptom.** While one server of a PostgreSQL pair was paused or cut off in an API transaction, the other accepted no invoice, or no refund, for over
70 s.

**Cause.** A takeover ended only the transactions that locked a fence. An uncommitted invoice blocked the peer's one batch, and a key's row lock all
of its spending.

**Fix.** On a connection of its own, each server ends all transactions of any other that has left one waiting for its client for 3 s. Sessions also
have an `idle_in_transaction_session_timeout` of 10 s and a `lock_timeout` of 20 s.

**Failed attempt.** Ending only the stalled session, after 4 s. The paused server's other transactions, which waited for the same key, then got its
lock one after another. The tester's case still blocked the peer for over 15 s.

**Test.** `MerchantFaultsIT.openTransactionOfAPausedServerBlocksNoInvoice` and `waitingTransactionsOfAPausedServerEndWithItsOpenOne`.

**Cost.** One more connection for each server. A server that stalls for 3 s in a transaction answers 503, or starts a new term.
