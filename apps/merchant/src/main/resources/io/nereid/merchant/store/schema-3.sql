-- It is set if the status is 'CANCELLED'.
ALTER TABLE invoices ADD COLUMN cancelled_at BIGINT;
