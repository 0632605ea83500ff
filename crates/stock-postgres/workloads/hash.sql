-- Long overflow chains, which VACUUM compacts and later insertions reuse.
CREATE TABLE chains (id int, key int);
CREATE INDEX ON chains USING hash (key);
INSERT INTO chains SELECT i, i % 3 FROM generate_series(1, 9000) i;
DELETE FROM chains WHERE id % 5 = 0;
VACUUM (INDEX_CLEANUP ON) chains;
DELETE FROM chains WHERE id % 4 <> 0;
VACUUM (INDEX_CLEANUP ON) chains;
INSERT INTO chains SELECT i, i % 2 FROM generate_series(1, 3000) i;

-- Index scans mark dead entries, which insertions then remove.
DELETE FROM chains WHERE key = 1;
SET enable_seqscan = off;
SET enable_bitmapscan = off;
SELECT count(*) FROM chains WHERE key = 1;
INSERT INTO chains SELECT i, 1 FROM generate_series(1, 2000) i;

-- The metapage of a new index depends on the estimated row count, in steps from 512 buckets on.
CREATE TABLE estimated AS SELECT 1 AS key;
DO $$ DECLARE row_count int; BEGIN
    FOREACH row_count IN ARRAY '{100, 20000, 20500, 26000, 31000, 36000, 41000, 90000}'::int[] LOOP
        UPDATE pg_class SET reltuples = row_count, relpages = 1 WHERE oid = 'estimated'::regclass;
        CREATE INDEX ON estimated USING hash (key) WITH (fillfactor = 10);
    END LOOP;
END $$;
