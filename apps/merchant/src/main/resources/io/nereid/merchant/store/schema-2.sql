-- The leader has not written an event yet.
ALTER TABLE leader ADD COLUMN is_new_term BOOLEAN NOT NULL DEFAULT FALSE;
-- Credits up to this one had their events before the latest restore.
ALTER TABLE leader ADD COLUMN restored_credit_sequence BIGINT NOT NULL DEFAULT 0;
-- After a seal, the last ledger block whose credits have their events.
ALTER TABLE leader ADD COLUMN ledger_cursor BIGINT NOT NULL DEFAULT 0;
-- The leader gets no answer from its zone.
ALTER TABLE leader ADD COLUMN is_isolated BOOLEAN NOT NULL DEFAULT FALSE;

-- The same as in the table leader.
ALTER TABLE invoice_fence ADD COLUMN heartbeat BIGINT NOT NULL DEFAULT 0;
ALTER TABLE invoice_fence ADD COLUMN holder TEXT NOT NULL DEFAULT '';

-- This credit existed before the invoice, so neither it nor an earlier one pays it.
ALTER TABLE invoices ADD COLUMN prior_credit_sequence BIGINT NOT NULL DEFAULT 0;

-- If it is set, later attempts only look the payment up.
ALTER TABLE outgoing_payments ADD COLUMN cancel_reason TEXT;

-- Deposits that may be payments which the ledger has delivered. Each has had its event as a deposit.
CREATE TABLE unresolved_deposits (
  id TEXT PRIMARY KEY,
  entry TEXT NOT NULL,
  retry_delay BIGINT NOT NULL,
  retry_at BIGINT NOT NULL,
  amount BIGINT NOT NULL,
  credit_sequence BIGINT NOT NULL,
  credited_at BIGINT NOT NULL,
  -- Otherwise the ledger lacks the terms, and the lookup may never succeed.
  is_ledger_silent BOOLEAN NOT NULL
);
CREATE INDEX due_deposits ON unresolved_deposits (retry_at);
CREATE INDEX deposits_by_amount ON unresolved_deposits (amount);

-- See RestoreTokens. A backup of schema 1 gets the same token each time that it is migrated.
ALTER TABLE leader ADD COLUMN restore_token BIGINT NOT NULL DEFAULT 0;
-- A wallet has shown a restore since the last check of restore_token.
ALTER TABLE leader ADD COLUMN is_restore_repaired BOOLEAN NOT NULL DEFAULT FALSE;

-- On this day, spent_amount counts requests that a restore has lost.
ALTER TABLE api_keys ADD COLUMN restored_day BIGINT NOT NULL DEFAULT 0;

-- The refund has failed in a restored backup, and a lost retry may have paid it.
ALTER TABLE outgoing_payments ADD COLUMN needs_recheck BOOLEAN NOT NULL DEFAULT FALSE;
CREATE INDEX rechecked_refunds ON outgoing_payments (request_id) WHERE needs_recheck;
-- A backup may have this refund as failed, and restore_token has not been retired since.
ALTER TABLE outgoing_payments ADD COLUMN is_unmarked_retry BOOLEAN NOT NULL DEFAULT FALSE;
UPDATE outgoing_payments SET is_unmarked_retry = TRUE WHERE kind = 'REFUND' AND due_at IS NOT NULL AND attempt_count > 0;

-- The creation time of an invoice whose prior_credit_sequence the zone could not confirm, or 0.
ALTER TABLE invoices ADD COLUMN not_before BIGINT NOT NULL DEFAULT 0;
CREATE INDEX unconfirmed_invoices ON invoices (not_before) WHERE not_before > 0;

-- The credits that were reported from the ledger. A watchtower that returns may have them in the chain.
CREATE TABLE ledger_credits (id TEXT PRIMARY KEY);
