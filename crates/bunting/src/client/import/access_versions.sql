-- Returns a JSON object with a hash of what access.sql reads about each object, by OID.
-- A row's xmin also shows a change that was reversed. TRUNCATE and REFRESH change that of a table.
SELECT current_setting('server_version_num')::int >= 90500 AS has_row_security \gset
SELECT coalesce(json_object_agg(id, hash), '{}') FROM (
  SELECT id, hashtext(string_agg(version, ' ' ORDER BY version)) AS hash FROM (
    SELECT c.oid, ROW(relowner, relacl, to_json(c) ->> 'relrowsecurity', to_json(c) ->> 'relforcerowsecurity',
      CASE relkind WHEN 'v' THEN xmin::text END)::text
    FROM pg_class c WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S')
    UNION ALL SELECT attrelid, ROW(attnum, attacl)::text FROM pg_attribute WHERE attacl IS NOT NULL
    UNION ALL SELECT oid, ROW(nspowner, nspacl)::text FROM pg_namespace
    UNION ALL SELECT oid, xmin::text FROM pg_proc
    UNION ALL SELECT inhrelid, xmin::text FROM pg_inherits
    UNION ALL SELECT unnest(ARRAY[oid, ev_class]), xmin::text FROM pg_rewrite
    UNION ALL SELECT unnest(ARRAY[oid, tgrelid]), xmin::text FROM pg_trigger
    WHERE tgconstraint NOT IN (SELECT oid FROM pg_constraint WHERE confdeltype IN ('a', 'r') AND confupdtype IN ('a', 'r'))
\if :has_row_security
    UNION ALL SELECT unnest(ARRAY[oid, polrelid]), xmin::text FROM pg_policy
\endif
  -- System objects have OIDs below 16384.
  ) versions (id, version) WHERE id >= 16384 GROUP BY id) objects
