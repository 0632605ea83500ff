-- The sampled values of a table that none of its rows has. Assumes that `ANALYZE` stores the most common
-- values (kind 1) and the histogram (kind 2) in the first two slots. An array's own delimiter depends on its type.
SELECT starelid::regclass::text AS name, format($$
    SELECT staattnum, value COLLATE "C"
    FROM pg_statistic, repeat(chr(31) || chr(1), 3) separator, unnest(string_to_array(concat_ws(separator,
        CASE WHEN stakind1 <= 2 THEN array_to_string(stavalues1, separator) END,
        CASE WHEN stakind2 <= 2 THEN array_to_string(stavalues2, separator) END), separator)) value
    WHERE starelid = %s AND stainherit = %L
    EXCEPT SELECT entry.* FROM %s %s source, LATERAL (VALUES %s) entry$$,
    starelid, stainherit, CASE WHEN NOT stainherit THEN 'ONLY' END, starelid::regclass,
    string_agg(format('(%s, concat(source.%I) COLLATE "C")', attnum, attname), ', ')) AS query
FROM pg_statistic JOIN pg_attribute ON (attrelid, attnum) = (starelid, staattnum)
    JOIN pg_class c ON c.oid = starelid JOIN pg_roles r ON r.oid = relowner
WHERE relkind IN ('r', 'p', 'm') AND relpersistence <> 't' AND NOT rolsuper
GROUP BY starelid, stainherit ORDER BY 1
