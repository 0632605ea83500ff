-- A pgbench script. Each transaction locks one row, or rows in key order, so none deadlocks.
\set id random_zipfian(1, 4000, 1.01)
\set key random(1, 12)
\set action random(1, 200)
BEGIN;
\if :action <= 110
INSERT INTO items SELECT i, 0, :key, left(repeat(md5((i % 30)::text), 9), i % 250) || i, ARRAY[:key, i]
    FROM generate_series(:id, :id + 2) i
    ON CONFLICT (id) DO UPDATE SET key = excluded.key, tags = excluded.tags;
\elif :action <= 140
UPDATE items SET counter = counter + 1 WHERE id = :id;
\elif :action <= 160
SELECT FROM items WHERE id = :id FOR KEY SHARE;
SELECT count(word) FROM items WHERE key = :key;
\elif :action <= 170
SELECT FROM items WHERE id = :id FOR SHARE;
SELECT count(word) FROM items WHERE point(id, key) <@ box(point(0, :key), point(500, :key));
\elif :action <= 198
DELETE FROM items WHERE id = :id;
\endif
\if :action % 10 = 0
ROLLBACK;
\else
COMMIT;
\endif
\if :action = 199
VACUUM (INDEX_CLEANUP ON, FREEZE, SKIP_LOCKED) items;
\endif
