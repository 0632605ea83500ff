-- Records that only wal_level=logical, wal_log_hints and full_page_writes produce.
SELECT pg_create_logical_replication_slot('slot', 'pgoutput');
CREATE TABLE logged (id int PRIMARY KEY, body text);
ALTER TABLE logged REPLICA IDENTITY FULL;
INSERT INTO logged SELECT i, 'inserted' FROM generate_series(1, 500) i;
CHECKPOINT;
SELECT count(*) FROM logged;
UPDATE logged SET body = 'updated' WHERE id % 2 = 0;
DELETE FROM logged WHERE id % 3 = 0;
COPY logged (id) FROM PROGRAM 'seq 1000 1500';
TRUNCATE logged;
VACUUM FULL pg_class;
