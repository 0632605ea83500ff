-- A large object outlasts the rows that refer to it. As for `vacuumlo`, a reference has the type `oid` or a domain over it.
SELECT 'pg_largeobject' AS name, 'SELECT oid FROM pg_largeobject_metadata' || coalesce((
    SELECT string_agg(format(' EXCEPT SELECT %I::oid FROM ONLY %s', attname, attrelid::regclass), '')
    FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_type t ON t.oid = atttypid
    WHERE attrelid >= 16384 AND attnum > 0 AND relkind = 'r' AND relpersistence <> 't'
        AND 'oid'::regtype IN (t.oid, typbasetype)), '') AS query
FROM pg_largeobject_metadata LIMIT 1
