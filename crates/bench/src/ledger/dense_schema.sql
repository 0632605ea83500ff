CREATE TABLE organizations (id uuid NOT NULL, name text NOT NULL);
CREATE TABLE customers (
    id uuid NOT NULL, organization_id uuid NOT NULL, email text NOT NULL, balance bigint NOT NULL,
    profile bytea NOT NULL
) WITH (fillfactor = 85);
CREATE TABLE invoices (
    id uuid NOT NULL, organization_id uuid NOT NULL, customer_id uuid NOT NULL, due_at timestamptz NOT NULL,
    total bigint NOT NULL, tags bigint[] NOT NULL, number integer NOT NULL, revision integer NOT NULL,
    writer integer NOT NULL, sequence bigint NOT NULL, balance bigint NOT NULL, payload bytea NOT NULL
) WITH (fillfactor = 85);
CREATE TABLE payments (
    id uuid NOT NULL, invoice_id uuid NOT NULL, sequence bigint NOT NULL, amount bigint NOT NULL,
    writer integer NOT NULL, invoice_number integer NOT NULL
);
CREATE TABLE documents (id uuid NOT NULL, customer_id uuid NOT NULL, body bytea NOT NULL);
ALTER TABLE documents ALTER body SET STORAGE EXTERNAL;
CREATE TABLE reminders (invoice_id uuid NOT NULL);
-- Stands for a table between two vacuums, whose scan must check each row's transaction.
CREATE TABLE usage_counters (id bigint NOT NULL, value bigint NOT NULL) WITH (fillfactor = 90, autovacuum_enabled = off);

CREATE TABLE benchmark (seed bigint NOT NULL, invoice_count integer NOT NULL);
CREATE TABLE benchmark_steps (name text PRIMARY KEY);

CREATE VIEW accounts AS SELECT number AS id, writer, sequence, balance, payload FROM invoices;
CREATE VIEW events AS SELECT writer, invoice_number AS account, sequence, amount FROM payments WHERE writer >= 0;

CREATE PROCEDURE consume_transaction_ids(id_count integer) LANGUAGE plpgsql AS $$
BEGIN
    FOR iteration IN 1..id_count LOOP
        PERFORM pg_current_xact_id();
        ROLLBACK;
    END LOOP;
END $$;
