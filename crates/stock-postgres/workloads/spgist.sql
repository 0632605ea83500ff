-- A root that is still a leaf.
CREATE TABLE words (id int, word text);
CREATE INDEX ON words USING spgist (word);
INSERT INTO words SELECT i, md5(i::text) FROM generate_series(1, 50) i;
DELETE FROM words WHERE id % 2 = 0;
VACUUM (INDEX_CLEANUP ON) words;

-- Long prefixes fill the inner pages, so inner tuples move when they split or gain a node.
INSERT INTO words SELECT i, CASE WHEN i % 9 > 0 THEN
    left(repeat(md5((i % 40)::text), 40), 1200 - i / 7) || md5(i::text) END
    FROM generate_series(1, 8000) i;
DELETE FROM words WHERE id % 3 = 0 OR id % 40 < 10;
VACUUM (INDEX_CLEANUP ON) words;
SELECT txid_current();
VACUUM (INDEX_CLEANUP ON) words;
INSERT INTO words SELECT i, left(repeat(md5((i % 40)::text), 40), 1200 - i / 3) || md5(i::text)
    FROM generate_series(1, 3000) i;
