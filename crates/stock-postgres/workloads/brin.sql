-- More ranges than one map page holds, with summaries that grow out of their pages.
CREATE TABLE ranges (id int, body text) WITH (fillfactor = 10);
ALTER TABLE ranges ALTER body SET STORAGE PLAIN;
CREATE INDEX ranges_index ON ranges USING brin (body) WITH (pages_per_range = 1);
INSERT INTO ranges SELECT i, lpad(i::text, 450, 'm') FROM generate_series(1, 1500) i;
SELECT brin_summarize_new_values('ranges_index');
UPDATE ranges SET body = 'z' || body WHERE id % 50 = 0;
UPDATE ranges SET body = (SELECT string_agg(md5(id || '-' || j), '') FROM generate_series(1, 50) j)
    WHERE id % 7 = 0;
SELECT count(brin_desummarize_range('ranges_index', i)) FROM generate_series(1, 1400, 9) i;
VACUUM ranges;
