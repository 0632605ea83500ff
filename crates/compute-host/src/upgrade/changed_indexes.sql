-- Lists the indexes whose keys PostgreSQL 18 computes differently from 15. It has other stemmers and another
-- unaccent.rules, and in an ICU database, text search, pg_trgm and ltree take their letter case from ICU.
-- PostgreSQL records no dependency on a built-in function, or of a body that is a string, so this follows names.
WITH RECURSIVE routines (name, pattern, id) AS (
    SELECT lower(name), regexp_replace(name, '[[:punct:]]', '\\\&', 'g') || suffix, id FROM (
        SELECT proname::text, '"?\s*\(', oid FROM pg_proc UNION ALL SELECT oprname, '', oprcode FROM pg_operator
    ) names (name, suffix, id) JOIN pg_proc p ON p.oid = id JOIN pg_language l ON l.oid = prolang
    WHERE id >= 16384 AND prokind = 'f' AND lanname NOT IN ('c', 'internal')
        AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, id, 'e'))),
definitions (index_id, definition) AS (
    SELECT indexrelid, concat(pg_get_expr(indexprs, indrelid), ' ', pg_get_expr(indpred, indrelid)) COLLATE "C" FROM pg_index
    WHERE indexrelid >= 16384 AND (indexprs IS NOT NULL OR indpred IS NOT NULL)
    UNION
    SELECT index_id, pg_get_functiondef(id) COLLATE "C" FROM definitions JOIN routines
    ON CASE WHEN strpos(lower(definition), name) > 0 THEN definition ~* ('(^|\W)' || pattern) OR name !~ '\w' END),
provider AS (SELECT datlocprovider = 'i' AS is_icu FROM pg_database WHERE datname = current_database())
SELECT index_id FROM definitions, provider
-- The configuration `simple` has no stemmer. A function with EXECUTE can call anything.
WHERE CASE WHEN is_icu THEN definition ELSE regexp_replace(definition, 'to_tsvector\(''simple''', '', 'gi') END
        ~* '\m(\w*to_tsvector|\w*to_tsquery|ts_lexize|ts_headline|ts_debug|unaccent)"?\s*\(|^CREATE OR REPLACE FUNCTION .*\mEXECUTE\M'
    OR is_icu AND definition ~* '\m(show_trgm|\w*similarity)\s*\('
UNION
SELECT indexrelid FROM pg_index JOIN pg_opclass c ON c.oid = ANY (indclass), provider
WHERE is_icu AND opcname IN ('gin_trgm_ops', 'gist_trgm_ops', 'gist_ltree_ops', 'gist__ltree_ops')
