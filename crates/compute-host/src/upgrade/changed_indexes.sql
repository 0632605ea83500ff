-- Lists the indexes whose keys PostgreSQL 18 computes differently from 15. It has other stemmers and another
-- unaccent.rules, and in an ICU database, text search and pg_trgm take their letter case from ICU.
-- The signatures of ltree fold the case of characters, where 15 folds that of bytes.
-- PostgreSQL records no dependency on a built-in function, or of a body that is a string, so this follows names.
-- Each name and each expression is one node of the call graph, however many schemas or partitions repeat it.
WITH RECURSIVE sources (name, pattern, definition, index_ids) AS (
    SELECT lower(name), regexp_replace(name, '[[:punct:]]', '\\\&', 'g') || suffix,
        string_agg(pg_get_functiondef(id), ' ') COLLATE "C", NULL::oid[]
    FROM (
        SELECT proname::text, '"?\s*\(', oid FROM pg_proc UNION ALL SELECT oprname, '', oprcode FROM pg_operator
    ) names (name, suffix, id) JOIN pg_proc p ON p.oid = id JOIN pg_language l ON l.oid = prolang
    WHERE id >= 16384 AND prokind = 'f' AND lanname NOT IN ('c', 'internal')
        AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, id, 'e'))
    GROUP BY name, suffix
    UNION ALL
    SELECT NULL, NULL, concat(pg_get_expr(indexprs, indrelid), ' ', pg_get_expr(indpred, indrelid)) COLLATE "C", array_agg(indexrelid)
    FROM pg_index WHERE indexrelid >= 16384 AND (indexprs IS NOT NULL OR indpred IS NOT NULL) GROUP BY 3),
nodes AS MATERIALIZED (SELECT row_number() OVER () AS id, *, lower(definition) AS lowercase FROM sources),
routines AS MATERIALIZED (SELECT id, name, pattern FROM nodes WHERE name IS NOT NULL),
calls (caller_id, callee_id) AS (
    SELECT NULL::int8, id FROM nodes WHERE name IS NULL
    UNION
    SELECT caller.id, callee.id FROM (SELECT DISTINCT callee_id FROM calls) reached JOIN nodes caller ON id = callee_id,
        LATERAL (SELECT id FROM routines WHERE CASE WHEN strpos(lowercase, name) > 0
            THEN definition ~* ('(^|\W)' || pattern) OR name !~ '\w' END OFFSET 0) callee),
locale AS (
    SELECT datlocprovider = 'i' AS is_icu, datctype NOT IN ('C', 'POSIX') AND pg_encoding_max_length(encoding) > 1 AS is_multibyte
    FROM pg_database WHERE datname = current_database()),
changed_nodes (id) AS (
    SELECT id FROM nodes, locale
    -- The configuration `simple` has no stemmer. A function with EXECUTE can call anything.
    WHERE id IN (SELECT callee_id FROM calls) AND (
        CASE WHEN is_icu THEN definition ELSE regexp_replace(definition, 'to_tsvector\(''simple''', '', 'gi') END
            ~* '\m(\w*to_tsvector|\w*to_tsquery|ts_lexize|ts_headline|ts_debug|unaccent)"?\s*\(|^CREATE OR REPLACE FUNCTION .*\mEXECUTE\M'
        OR is_icu AND definition ~* '\m(show_trgm|\w*similarity)\s*\(')
    UNION
    SELECT caller_id FROM calls JOIN changed_nodes ON id = callee_id)
SELECT unnest(index_ids) AS index_id FROM nodes JOIN changed_nodes USING (id)
UNION
SELECT indexrelid FROM pg_index JOIN pg_opclass c ON c.oid = ANY (indclass), locale
WHERE is_icu AND opcname IN ('gin_trgm_ops', 'gist_trgm_ops')
    OR (is_icu OR is_multibyte) AND opcname IN ('gist_ltree_ops', 'gist__ltree_ops')
