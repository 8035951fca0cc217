-- It is set if the status is 'CANCELLED'.
ALTER TABLE invoices ADD COLUMN cancelled_at BIGINT;

-- Of an invoice with shares: their JSON, and the hash that its payment names. Its amount is the merchant's part.
ALTER TABLE invoices ADD COLUMN shares TEXT;
ALTER TABLE invoices ADD COLUMN split_hash TEXT NOT NULL DEFAULT '';

-- The mandates of subscriptions, and the holds.
CREATE TABLE grants (
  id TEXT NOT NULL,
  kind TEXT NOT NULL,
  chain TEXT NOT NULL,
  amount BIGINT NOT NULL,
  created_at BIGINT NOT NULL,
  status TEXT NOT NULL DEFAULT 'ACTIVE',
  -- The next attempt. The largest BIGINT during one, and NULL once the grant has ended.
  due_at BIGINT DEFAULT 0,
  -- The attempts since the last one that left nothing unfinished.
  attempt_count BIGINT NOT NULL DEFAULT 0,
  -- It tells an attempt that a request has changed the grant meanwhile.
  request_count BIGINT NOT NULL DEFAULT 0,
  PRIMARY KEY (id, kind)
);
CREATE INDEX due_grants ON grants (due_at) WHERE due_at IS NOT NULL;

-- One for each period of a subscription, and for each capture of a hold.
CREATE TABLE charges (
  reference TEXT PRIMARY KEY,
  id TEXT NOT NULL,
  kind TEXT NOT NULL,
  name TEXT NOT NULL,
  amount BIGINT NOT NULL,
  created_at BIGINT NOT NULL,
  status TEXT NOT NULL DEFAULT 'QUEUED',
  reason TEXT,
  transfer_id TEXT
);
CREATE INDEX charges_by_grant ON charges (id, kind, created_at);
CREATE INDEX queued_charges ON charges (id) WHERE status = 'QUEUED';
