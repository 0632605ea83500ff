CREATE EXTENSION bloom;
CREATE TABLE signatures (id int, key int);
CREATE INDEX ON signatures USING bloom (id, key);
INSERT INTO signatures SELECT i, i % 10 FROM generate_series(1, 2000) i;
DELETE FROM signatures WHERE key < 4 OR id < 600;
VACUUM (INDEX_CLEANUP ON) signatures;
INSERT INTO signatures SELECT i, i % 10 FROM generate_series(1, 1000) i;
