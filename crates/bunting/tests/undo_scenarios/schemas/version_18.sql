CREATE EXTENSION btree_gist; CREATE DOMAIN code AS text CONSTRAINT has_code NOT NULL;
CREATE TABLE prices (id int CONSTRAINT has_id NOT NULL, during int4range, label code, note text DEFAULT 'none',
    amount int NOT NULL NO INHERIT CHECK (amount > 9) NOT ENFORCED, doubled int GENERATED ALWAYS AS (amount * 2),
    PRIMARY KEY (id, during WITHOUT OVERLAPS));
CREATE TABLE sales (number int PRIMARY KEY, id int, during int4range, previous int REFERENCES sales NOT ENFORCED,
    FOREIGN KEY (id, PERIOD during) REFERENCES prices);
CREATE TABLE totals (amount int, doubled int GENERATED ALWAYS AS (amount * 2));
CREATE TABLE refunds (LIKE sales) INHERITS (sales); CREATE TABLE exchanges (reason text) INHERITS (sales);
CREATE TABLE events (id int GENERATED ALWAYS AS IDENTITY, kind int NOT NULL) PARTITION BY LIST (id);
CREATE TABLE created PARTITION OF events FOR VALUES IN (1);
CREATE TABLE attached (id int NOT NULL, kind int NOT NULL); ALTER TABLE events ATTACH PARTITION attached DEFAULT;
INSERT INTO prices VALUES (1, '[0,5)', 'a', NULL, 1), (1, '[5,9)', 'b', 'b', 2);
INSERT INTO sales VALUES (1, 1, '[3,7)', 99); INSERT INTO events (kind) VALUES (1), (2);
ALTER TABLE prices ADD CONSTRAINT has_note NOT NULL note NOT VALID;
COMMENT ON CONSTRAINT has_id ON prices IS 'x'; GRANT MAINTAIN ON prices TO PUBLIC;
