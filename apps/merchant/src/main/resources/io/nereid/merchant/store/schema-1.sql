-- Valid in both SQLite and PostgreSQL. Times are Unix milliseconds, and amounts minor units.

-- One row. Each transaction of the leader updates it first, which fences earlier leaders.
CREATE TABLE leader (
  epoch BIGINT NOT NULL,
  -- 0 if nobody holds the lease.
  heartbeat BIGINT NOT NULL,
  holder TEXT NOT NULL,
  -- The last credit that has its event.
  credit_cursor BIGINT NOT NULL,
  last_event BIGINT NOT NULL,
  -- Every event up to this one is delivered or a dead letter.
  webhook_cursor BIGINT NOT NULL
);
INSERT INTO leader VALUES (0, 0, '', 0, 0, 0);

-- One row. It fences the transactions that pay invoices, so that they can run beside the leader's others.
CREATE TABLE invoice_fence (epoch BIGINT NOT NULL);

INSERT INTO invoice_fence VALUES (0);

CREATE TABLE api_keys (
  name TEXT PRIMARY KEY,
  secret_hash TEXT NOT NULL UNIQUE,
  scopes TEXT NOT NULL,
  daily_limit BIGINT,
  spent_day BIGINT NOT NULL DEFAULT 0,
  spent_amount BIGINT NOT NULL DEFAULT 0,
  revoked BOOLEAN NOT NULL DEFAULT FALSE
);

CREATE TABLE invoices (
  reference TEXT PRIMARY KEY,
  amount BIGINT NOT NULL,
  description TEXT NOT NULL,
  expires_at BIGINT NOT NULL,
  status TEXT NOT NULL DEFAULT 'OPEN',
  payment_sequence BIGINT
);
CREATE INDEX open_invoices ON invoices (expires_at) WHERE status = 'OPEN';

CREATE TABLE events (
  sequence BIGINT PRIMARY KEY,
  created_at BIGINT NOT NULL,
  id TEXT NOT NULL,
  body TEXT NOT NULL
);

CREATE TABLE dead_letters (
  sequence BIGINT PRIMARY KEY,
  id TEXT NOT NULL,
  body TEXT NOT NULL,
  failure TEXT NOT NULL,
  retry_count BIGINT NOT NULL,
  retry_at BIGINT NOT NULL
);
CREATE INDEX due_dead_letters ON dead_letters (retry_at);

CREATE TABLE payouts (
  id TEXT PRIMARY KEY,
  request_hash TEXT NOT NULL,
  row_count BIGINT NOT NULL,
  final_count BIGINT NOT NULL DEFAULT 0,
  failed_count BIGINT NOT NULL DEFAULT 0
);

-- Refunds and the rows of payouts.
CREATE TABLE outgoing_payments (
  kind TEXT NOT NULL,
  request_id TEXT NOT NULL,
  row_index BIGINT NOT NULL,
  recipient TEXT NOT NULL,
  amount BIGINT NOT NULL,
  reference TEXT NOT NULL,
  payment_sequence BIGINT,
  api_key TEXT,
  -- The next attempt. The largest BIGINT during one, and NULL once it is final or failed.
  due_at BIGINT,
  attempt_count BIGINT NOT NULL DEFAULT 0,
  -- In zone time: no transfer of its latest attempts is valid after it.
  max_expiry BIGINT NOT NULL DEFAULT 0,
  -- The same for the attempts of all earlier leaders.
  uncertain_until BIGINT NOT NULL DEFAULT 0,
  status TEXT NOT NULL DEFAULT 'QUEUED',
  reason TEXT,
  transfer_id TEXT,
  PRIMARY KEY (request_id, kind, row_index)
);
CREATE INDEX due_payments ON outgoing_payments (kind, due_at, row_index) WHERE due_at IS NOT NULL;
CREATE UNIQUE INDEX used_references ON outgoing_payments (reference, recipient) WHERE status <> 'FAILED';
