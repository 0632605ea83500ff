-- Returns the fields of `CatalogVersions` as one JSON object. It locks only catalogs.
-- A row's xmin also shows a change that was reversed. System objects have OIDs below 16384.
SELECT format($query$
WITH ignored AS (
  SELECT oid FROM pg_namespace WHERE nspname ~ '^pg_(temp|toast)'
  UNION ALL SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname ~ '^pg_(temp|toast)'),
relations AS (SELECT oid AS id, xmin AS version, * FROM pg_class WHERE oid >= 16384 AND oid NOT IN (TABLE ignored)),
-- The types of columns, and the types that they contain.
used_types AS (
  WITH RECURSIVE parts (id) AS (
    SELECT atttypid FROM pg_attribute JOIN relations ON id = attrelid WHERE relkind = 'r' AND attnum > 0
    UNION
    SELECT unnest(ARRAY[typbasetype, typelem]
      || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0)
      || ARRAY(SELECT unnest(ARRAY[rngtypid, rngsubtype]) FROM pg_range r WHERE id IN (rngtypid, (to_json(r) ->> 'rngmultitypid')::oid)))
    FROM parts, LATERAL (SELECT * FROM pg_type WHERE oid = id OFFSET 0) t)
  SELECT id, typrelid FROM parts JOIN pg_type t ON t.oid = id)
SELECT json_build_object(
  'catalog_digests', (SELECT json_object_agg(name, digest) FROM (%s) catalogs (name, digest)),
  'relations', (
    SELECT coalesce(json_object_agg(id, json_build_object('version', version::text, 'file_number', relfilenode::int8, 'definition_digest',
      md5(ROW(relname, relnamespace, relowner, relacl, reloptions, relpersistence, relreplident,
              to_json(r) ->> 'relrowsecurity', to_json(r) ->> 'relforcerowsecurity', %s)::text))), '{}')
    FROM relations r),
  'unlocked_versions', (SELECT coalesce(json_object_agg(kind || ' with OID ' || id, json_build_array(version, is_used)), '{}') FROM (
    SELECT 'enum label', oid, xmin::text, enumtypid IN (SELECT id FROM used_types) FROM pg_enum
    UNION ALL SELECT 'composite type', id, md5(string_agg(a.xmin::text, ' ' ORDER BY attnum)), id IN (SELECT typrelid FROM used_types)
    FROM relations JOIN pg_attribute a ON attrelid = id AND attnum > 0 WHERE relkind NOT IN ('i', 'I', 'S') GROUP BY id
    UNION ALL SELECT 'schema', oid, xmin::text, oid IN (SELECT relnamespace FROM relations WHERE relkind = 'r') FROM pg_namespace
    -- The text of a value such as a regclass is another object's name.
    UNION ALL SELECT 'relation', id, version::text, 'regclass'::regtype IN (SELECT id FROM used_types)
    FROM relations WHERE relkind IN ('S', 'v')
    UNION ALL SELECT 'function', oid, xmin::text, EXISTS (SELECT FROM used_types WHERE id IN ('regproc'::regtype, 'regprocedure'::regtype))
    FROM pg_proc WHERE oid >= 16384 AND pronamespace NOT IN (TABLE ignored)
  ) objects (kind, id, version, is_used)))$query$,
  string_agg(format($$SELECT %L::text, md5(coalesce(string_agg(xmin::text, ' ' ORDER BY xmin::text), '')) FROM %1$I %s$$,
    relname, 'WHERE ' || condition || ' NOT IN (TABLE ignored)'), ' UNION ALL '),
  CASE WHEN current_setting('server_version_num')::int >= 100000 THEN '(SELECT s FROM pg_sequence s WHERE seqrelid = id)' ELSE 'NULL' END)
FROM pg_class c LEFT JOIN (VALUES
  ('pg_attrdef', 'adrelid'), ('pg_attribute', 'attrelid'), ('pg_constraint', 'connamespace'), ('pg_description', 'objoid'),
  ('pg_depend', $$classid = 'pg_class'::regclass AND deptype IN ('a', 'e') AND objid$$), ('pg_index', 'indrelid'),
  ('pg_inherits', 'inhrelid'), ('pg_namespace', 'oid'), ('pg_partitioned_table', 'partrelid'), ('pg_policy', 'polrelid'),
  ('pg_proc', 'pronamespace'), ('pg_rewrite', 'ev_class'), ('pg_statistic_ext', 'stxrelid'), ('pg_trigger', 'tgrelid'), ('pg_type', 'typnamespace')
) filters (name, condition) ON name = relname::text
WHERE relnamespace = 11 AND c.oid < 16384 AND relkind = 'r' AND NOT relisshared AND has_table_privilege(c.oid, 'SELECT')
  -- These change without a change of the schema.
  AND relname !~ '^pg_(class|sequence|statistic|statistic_ext_data|largeobject.*|subscription_rel)$' \gexec
