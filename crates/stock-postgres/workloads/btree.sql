-- Long keys make a tall tree: splits and page deletions on inner levels, and a fast root.
CREATE TABLE tall (id int, key text);
ALTER TABLE tall ALTER key SET STORAGE PLAIN;
CREATE INDEX ON tall (key);
INSERT INTO tall SELECT i, repeat('k', 1200) || lpad((i * 7919 % 1500)::text, 5, '0')
    FROM generate_series(1, 1500) i;
DELETE FROM tall WHERE right(key, 5) < '01498';
VACUUM tall;
SELECT txid_current();
VACUUM tall;
INSERT INTO tall SELECT i, repeat('k', 1200) || lpad(i::text, 5, '0') FROM generate_series(1500, 2000) i;

-- Reused heap slots fall inside posting lists, also when the page splits.
CREATE TABLE duplicates (id int, key int);
CREATE INDEX ON duplicates (key);
INSERT INTO duplicates SELECT i, i % 13 FROM generate_series(1, 12000) i;
DELETE FROM duplicates WHERE id % 2 = 0;
VACUUM (INDEX_CLEANUP ON) duplicates;
INSERT INTO duplicates SELECT i, i % 2 FROM generate_series(1, 6000) i;

-- Index scans mark dead entries, which insertions then remove.
DELETE FROM duplicates WHERE key = 3;
SET enable_seqscan = off;
SET enable_bitmapscan = off;
SELECT count(*) FROM duplicates WHERE key = 3;
INSERT INTO duplicates SELECT i, 3 FROM generate_series(1, 3000) i;
