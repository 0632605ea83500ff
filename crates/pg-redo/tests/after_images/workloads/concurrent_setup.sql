CREATE EXTENSION bloom;
CREATE TABLE items (id int PRIMARY KEY, counter int DEFAULT 0, key int, word text, tags int[]);
CREATE INDEX ON items (key);
CREATE INDEX ON items USING hash (key);
CREATE INDEX ON items USING gin (tags) WITH (gin_pending_list_limit = 64);
CREATE INDEX ON items USING gist (point(id, key));
CREATE INDEX ON items USING spgist (word);
CREATE INDEX ON items USING brin (word) WITH (pages_per_range = 1);
CREATE INDEX ON items USING bloom (key);
