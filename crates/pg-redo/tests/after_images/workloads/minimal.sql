-- With wal_level=minimal, a new GiST index writes records only to obtain LSNs.
BEGIN;
CREATE TABLE unlogged_until_commit (location point);
CREATE INDEX ON unlogged_until_commit USING gist (location);
INSERT INTO unlogged_until_commit VALUES ('(1,1)'), ('(2,2)'), ('(3,3)');
COMMIT;
