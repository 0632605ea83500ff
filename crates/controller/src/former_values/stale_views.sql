-- The rows of a materialized view that its query does not return. Like `REFRESH`, that query runs as the view's owner.
SELECT oid::regclass::text AS name, relowner::regrole::text AS role,
    format('SELECT (stored.*)::text FROM %s stored EXCEPT SELECT (computed.*)::text FROM (%s) computed',
        oid::regclass, rtrim(pg_get_viewdef(oid), ';')) AS query
FROM pg_class WHERE relkind = 'm' AND relispopulated ORDER BY oid
