-- It is set if the status is 'CANCELLED'.
ALTER TABLE invoices ADD COLUMN cancelled_at BIGINT;

-- Of an invoice with shares: their JSON, and the hash that its payment names. Its amount is the merchant's part.
ALTER TABLE invoices ADD COLUMN shares TEXT;
ALTER TABLE invoices ADD COLUMN split_hash TEXT NOT NULL DEFAULT '';
