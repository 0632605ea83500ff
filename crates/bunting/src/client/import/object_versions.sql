-- Returns the fields of `ObjectVersions` as one JSON object. It takes no lock
-- on the objects, so it cannot wait for a statement that waits for pg_dump.
-- A row's xmin also shows a change that was reversed. TRUNCATE and REFRESH change that of a table.
SELECT current_setting('server_version_num')::int >= 90500 AS has_row_security \gset
WITH tables AS (
  SELECT c.oid AS id, relfilenode, nspname, relname, c.oid IN (SELECT unnest(extconfig) FROM pg_extension) AS is_configuration
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'p') AND relpersistence <> 't')
SELECT json_build_object('access_hashes', coalesce(json_object_agg(id, hash), '{}'), 'definition_hashes', (
  SELECT json_object_agg(id, hashtext(ROW(CASE WHEN is_configuration THEN relfilenode END, nspname, relname, ARRAY(
    SELECT ROW(attname, atttypid, atttypmod)::text FROM pg_attribute WHERE attrelid = id AND attnum > 0 ORDER BY attnum))::text))
  FROM tables
), 'file_numbers', (SELECT json_object_agg(id, relfilenode::bigint) FROM (
  SELECT id, relfilenode FROM tables WHERE NOT is_configuration UNION ALL SELECT oid, relfilenode FROM pg_class WHERE relkind = 'S') files
), 'column_sequence_ids', ARRAY(
  SELECT oid::bigint FROM pg_class WHERE relkind = 'S' INTERSECT (
    SELECT refobjid::bigint FROM pg_depend JOIN pg_attrdef d ON (classid, objid) = (d.tableoid, d.oid)
    WHERE refclassid = 'pg_catalog.pg_class'::regclass AND adrelid IN (SELECT id FROM tables)
    UNION ALL SELECT objid::bigint FROM pg_depend
    WHERE classid = 'pg_catalog.pg_class'::regclass AND refclassid = classid AND deptype = 'i' AND refobjid IN (SELECT id FROM tables))
), 'unlocked_hashes', (SELECT coalesce(json_object_agg(id, hashtext(definition)), '{}') FROM (
  SELECT oid, enumlabel::text FROM pg_enum
  UNION ALL SELECT c.oid, ROW(nspname, relname)::text FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  WHERE relkind = 'S' AND relpersistence <> 't'
  -- The row types that a column or another type uses.
  UNION ALL SELECT c.oid, ARRAY(
    SELECT ROW(attnum, atttypid)::text FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum)::text
  FROM pg_class c JOIN pg_type t ON t.oid = reltype WHERE relkind IN ('c', 'v', 'm', 'f') AND EXISTS (
    SELECT FROM pg_depend WHERE refclassid = t.tableoid AND refobjid IN (reltype, typarray) AND deptype = 'n' AND classid IN (c.tableoid, t.tableoid))
  ) definitions (id, definition))
) FROM (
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
