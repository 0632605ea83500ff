SELECT c.oid::int8, c.oid::regclass::text AS name, c.relfilenode::int8 AS file_number, c.relpersistence = 'u' AS is_unlogged,
    ARRAY(SELECT to_json(ARRAY[nspname, c.relname]) FROM pg_namespace WHERE oid = c.relnamespace
          UNION ALL
          SELECT to_json(ARRAY[nspname, t.relname, attname])
          FROM pg_depend JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid)
              JOIN pg_class t ON t.oid = attrelid JOIN pg_namespace n ON n.oid = t.relnamespace
          WHERE (classid, objid, refclassid) = ('pg_class'::regclass, c.oid, 'pg_class'::regclass)
              AND deptype IN ('a', 'i')) AS aliases,
    CASE WHEN pg_has_role(relowner, 'USAGE') THEN relowner::regrole::text END AS owner,
    has_sequence_privilege(seqrelid, 'SELECT') IS NOT FALSE AS is_readable,
    seqincrement AS increment, seqmin AS minimum, seqmax AS maximum, seqcache AS cache_size,
    seqcycle AS is_cycling
FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid
WHERE relpersistence <> 't'
ORDER BY c.oid
