-- A posting tree of several leaves, which then lose entries, gain entries and are deleted.
CREATE TABLE postings (id int, keys int[]);
INSERT INTO postings SELECT i, '{1}' FROM generate_series(1, 30000) i;
CREATE INDEX postings_index ON postings USING gin (keys) WITH (fastupdate = on);
INSERT INTO postings SELECT i, ARRAY[1, 2, 3 + i % 500] FROM generate_series(30001, 40000) i;
SELECT gin_clean_pending_list('postings_index');
DELETE FROM postings WHERE id % 9 = 0 OR id BETWEEN 7000 AND 25000;
VACUUM (INDEX_CLEANUP ON) postings;
ALTER INDEX postings_index SET (fastupdate = off);
INSERT INTO postings SELECT i, '{1}' FROM generate_series(1, 9000) i;

-- Long keys make a tall entry tree. One row can fill several pages of the pending list.
CREATE TABLE entries (id int, keys text[]);
CREATE INDEX ON entries USING gin (keys);
INSERT INTO entries SELECT i, ARRAY(
    SELECT (SELECT string_agg(md5(i || '-' || j || '-' || k), '') FROM generate_series(1, 30) k)
    FROM generate_series(1, 20) j) FROM generate_series(1, 30) i;
DELETE FROM entries WHERE id % 2 = 0;
VACUUM (INDEX_CLEANUP ON) entries;
