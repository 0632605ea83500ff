CREATE EXTENSION vector;
CREATE FUNCTION build_vector(id int) RETURNS vector IMMUTABLE
    RETURN ARRAY(SELECT hashint4(id * 24 + i) % 1000 FROM generate_series(1, 24) i)::vector;
CREATE TABLE embeddings (id int, embedding vector(24));
INSERT INTO embeddings SELECT i, build_vector(i) FROM generate_series(1, 300) i;
CREATE INDEX ON embeddings USING hnsw (embedding vector_l2_ops) WITH (m = 4, ef_construction = 16);
CREATE INDEX ON embeddings USING ivfflat (embedding vector_cosine_ops) WITH (lists = 4);
INSERT INTO embeddings SELECT i, build_vector(i % 800) FROM generate_series(301, 900) i;

-- VACUUM repairs the graph, and later insertions reuse the deleted elements.
DELETE FROM embeddings WHERE id % 3 = 0;
VACUUM (INDEX_CLEANUP ON) embeddings;
UPDATE embeddings SET embedding = build_vector(-id) WHERE id % 3 = 1;
