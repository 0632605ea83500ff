-- `attmissingval` outlasts the column's default and its rows, until the table is rewritten. Only a text-like
-- value can be a secret, and frameworks add many columns with an empty one. A superuser owns the undo ledger.
SELECT attrelid::regclass::text AS name,
    format('SELECT WHERE NOT EXISTS (SELECT FROM ONLY %s WHERE concat(%I) COLLATE "C" = %L)', attrelid::regclass, attname, value) AS query
FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_roles r ON r.oid = relowner,
    array_to_string(attmissingval, '') value
WHERE atthasmissing AND relkind = 'r' AND relpersistence <> 't' AND NOT rolsuper
    AND (attlen = -1 OR atttypid = 'uuid'::regtype) AND value ~ '[^][{}0.]' AND NOT EXISTS (
        SELECT FROM pg_attrdef WHERE (adrelid, adnum) = (attrelid, attnum)
            AND strpos(pg_get_expr(adbin, adrelid), replace(value, '''', '''''')) > 0)
ORDER BY 1
