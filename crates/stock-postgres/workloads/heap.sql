CREATE TABLE rows (id serial PRIMARY KEY, value int, body text);
COPY rows (value) FROM PROGRAM 'seq 1000';
INSERT INTO rows (id) VALUES (1), (5000) ON CONFLICT (id) DO UPDATE SET body = 'upserted';
UPDATE rows SET body = repeat('x', 1000) WHERE id % 10 = 0;
VACUUM FREEZE rows;
SELECT FROM rows WHERE id % 100 = 0 FOR SHARE;

-- Each of these clears visibility-map bits. The last VACUUM prunes and freezes rows with two headers.
INSERT INTO rows (id) VALUES (5001);
VACUUM FREEZE rows;
COPY rows (value) FROM PROGRAM 'seq 10';
DELETE FROM rows WHERE id = 501;
UPDATE rows SET value = NULL WHERE id % 7 = 0;
VACUUM FREEZE rows;

-- A second session's key-share lock follows the update chain of an open transaction.
BEGIN;
UPDATE rows SET value = 0 WHERE id = 2;
\setenv PGDATABASE :DBNAME
\! psql -Xqc 'SELECT FROM rows WHERE id = 2 FOR KEY SHARE'
COMMIT;

BEGIN;
TRUNCATE rows;
COPY rows (value) FROM PROGRAM 'seq 1000' (FREEZE);
COMMIT;

CREATE TABLE partitioned (id int) PARTITION BY LIST (id);
CREATE TABLE partition_1 PARTITION OF partitioned FOR VALUES IN (1);
CREATE TABLE partition_2 PARTITION OF partitioned DEFAULT;
INSERT INTO partitioned VALUES (1);
UPDATE partitioned SET id = 2;
