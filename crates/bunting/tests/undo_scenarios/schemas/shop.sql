CREATE ROLE web;
CREATE ROLE "Migrator";
GRANT web, "Migrator" TO owner;
GRANT CREATE ON SCHEMA public TO "Migrator";
CREATE EXTENSION citext;

CREATE TABLE users (
    id bigserial PRIMARY KEY,
    email citext NOT NULL UNIQUE,
    name text COLLATE "C" CHECK (name <> ''),
    plan text NOT NULL DEFAULT 'free',
    lower_name text GENERATED ALWAYS AS (lower(name)) STORED
) WITH (fillfactor = 80, toast.autovacuum_enabled = false);
CREATE INDEX users_by_name ON users (lower(name) DESC) INCLUDE (plan) WHERE plan <> 'a ON ONLY b';
CREATE STATISTICS users_statistics ON name, plan FROM users;
ALTER TABLE users ENABLE ROW LEVEL SECURITY, REPLICA IDENTITY USING INDEX users_email_key,
    CLUSTER ON users_pkey, ALTER name SET STORAGE EXTERNAL, ALTER name SET STATISTICS 50;
CREATE POLICY own_row ON users FOR SELECT TO web USING (id = 1);
CREATE POLICY named ON users AS RESTRICTIVE USING (name IS NOT NULL) WITH CHECK (true);
GRANT SELECT, UPDATE (name) ON users TO web;
GRANT USAGE ON users_id_seq TO web;
COMMENT ON TABLE users IS E'It''s a \\ table';
COMMENT ON COLUMN users.name IS 'The full name';
COMMENT ON CONSTRAINT users_name_check ON users IS 'Not empty';
COMMENT ON POLICY own_row ON users IS 'One row';
CREATE VIEW user_names WITH (security_barrier) AS SELECT id, name FROM users;
CREATE VIEW first_user AS SELECT * FROM user_names WHERE id = 1 WITH CHECK OPTION;
GRANT SELECT ON first_user TO web WITH GRANT OPTION;
SET ROLE web;
GRANT SELECT ON first_user TO "Migrator";
RESET ROLE;

CREATE TABLE "Blog Posts" (
    id int GENERATED ALWAYS AS IDENTITY (START 10 INCREMENT 5) PRIMARY KEY WITH (fillfactor = 70),
    user_id bigint REFERENCES users ON DELETE CASCADE DEFERRABLE,
    "Title" varchar(40),
    tags text[]
);
CREATE TABLE audit (title text);
CREATE FUNCTION record_post() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
    AS $$ BEGIN INSERT INTO public.audit VALUES (NEW."Title"); RETURN NEW; END $$;
CREATE TRIGGER record_post AFTER INSERT ON "Blog Posts" FOR EACH ROW EXECUTE FUNCTION record_post();
ALTER TABLE "Blog Posts" ENABLE ALWAYS TRIGGER record_post, OWNER TO "Migrator";
REVOKE CREATE ON SCHEMA public FROM "Migrator";

CREATE SCHEMA billing;
GRANT USAGE ON SCHEMA billing TO web;
ALTER DEFAULT PRIVILEGES IN SCHEMA billing GRANT SELECT ON TABLES TO web;
CREATE TYPE billing.state AS ENUM ('open', 'paid');
ALTER TYPE billing.state ADD VALUE 'draft' BEFORE 'open';
CREATE FUNCTION billing.is_positive(numeric) RETURNS boolean IMMUTABLE RETURN $1 > 0;
CREATE DOMAIN billing.amount AS numeric(10, 2) DEFAULT 1 CHECK (billing.is_positive(VALUE));
CREATE TYPE billing.item AS (label text, price billing.amount);
CREATE SEQUENCE billing.numbers;
SELECT setval('billing.numbers', 1000, false);
CREATE TABLE billing.invoices (
    id serial PRIMARY KEY, user_id bigint REFERENCES users, state billing.state DEFAULT 'open', items billing.item[]);
CREATE FUNCTION billing.list_open() RETURNS SETOF billing.invoices
    BEGIN ATOMIC SELECT * FROM billing.invoices WHERE state = 'open'; END;
REVOKE EXECUTE ON FUNCTION billing.list_open FROM PUBLIC;

CREATE TABLE events (year int, id int, user_id bigint REFERENCES users, "Title" text DEFAULT '' CHECK (length("Title") < 9),
    PRIMARY KEY (year, id)) PARTITION BY LIST (year);
CREATE INDEX ON events ("Title");
CREATE TRIGGER record_event AFTER INSERT ON events FOR EACH ROW EXECUTE FUNCTION record_post();
CREATE TABLE events_2025 PARTITION OF events FOR VALUES IN (2025);
CREATE TABLE events_2026 PARTITION OF events FOR VALUES IN (2026) PARTITION BY RANGE (id);
CREATE TABLE events_2026_all PARTITION OF events_2026 DEFAULT;
CREATE TABLE tickets (year int, event_id int, FOREIGN KEY (year, event_id) REFERENCES events);

CREATE MATERIALIZED VIEW constants AS SELECT 1 AS one;
CREATE PUBLICATION feed FOR TABLE users (id, email) WHERE (id > 0) WITH (publish = insert);
CREATE SCHEMA other;
CREATE COLLATION other.plain FROM "C";
CREATE UNLOGGED TABLE other.sessions (id int, token text);

INSERT INTO users (email, name, plan) VALUES ('A@x', 'Ann', 'paid'), ('b@x', 'Bo', 'free'), ('c@x', NULL, 'free');
INSERT INTO "Blog Posts" (user_id, "Title", tags) VALUES (1, 'first', '{a,b}'), (2, 'second', NULL);
INSERT INTO billing.invoices (user_id, state, items) VALUES (1, 'paid', '{"(tea,2.50)"}'), (1, 'open', '{}');
INSERT INTO events VALUES (2025, 1, 1, 'old'), (2026, 1, 1, 'new');
INSERT INTO tickets VALUES (2026, 1);
CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM billing.invoices;
CREATE UNIQUE INDEX ON totals (count);
ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO web;
ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;
