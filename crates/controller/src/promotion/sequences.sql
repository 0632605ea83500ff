SELECT c.oid::int8, c.oid::regclass::text AS name, relfilenode::int8 AS file_number,
    relname AS unqualified_name, relnamespace::int8 AS schema_oid, relpersistence = 'u' AS is_unlogged,
    (SELECT format('%s.%I', attrelid::regclass, attname)
     FROM pg_depend JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid)
     WHERE (classid, objid, refclassid) = ('pg_class'::regclass, c.oid, 'pg_class'::regclass)
         AND deptype IN ('a', 'i')) AS "column",
    CASE WHEN pg_has_role(relowner, 'USAGE') THEN relowner::regrole::text END AS owner,
    seqincrement AS increment, seqmin AS minimum, seqmax AS maximum, seqcache AS cache_size,
    seqcycle AS is_cycling
FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid
WHERE relpersistence <> 't'
ORDER BY c.oid
