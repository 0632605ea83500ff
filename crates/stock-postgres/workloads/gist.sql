CREATE TABLE points (id int, location point);
CREATE INDEX ON points USING gist (location);
INSERT INTO points SELECT i, point(i, i % 100) FROM generate_series(1, 4000) i;
DELETE FROM points WHERE id < 3000;
VACUUM (INDEX_CLEANUP ON) points;
SELECT txid_current();
SELECT txid_current();
VACUUM (INDEX_CLEANUP ON) points;
INSERT INTO points SELECT i, point(i, i % 100) FROM generate_series(1, 3000) i;

-- Index scans mark dead entries, which insertions then remove.
DELETE FROM points WHERE id < 500;
SET enable_seqscan = off;
SET enable_bitmapscan = off;
SELECT count(id) FROM points WHERE location <@ box '(0,0),(500,100)';
INSERT INTO points SELECT i, point(i % 500, i % 100) FROM generate_series(1, 1000) i;

-- Long keys make a tall tree, in which one page can split into more than two.
CREATE EXTENSION cube;
CREATE TABLE cubes (shape cube);
CREATE INDEX ON cubes USING gist (shape);
INSERT INTO cubes SELECT cube(ARRAY(SELECT hashint4(i * j)::float8 FROM generate_series(1, 1 + i % 100) j))
    FROM generate_series(1, 800) i;
