-- Prints "DEFINITION_HASH TYPE NAME" for the objects that pg_dump skips, because it takes them for PostgreSQL's own.
-- With `is_source`, it prints only those that were created or altered after initdb.
-- Names have no quotes, because the keywords that need them differ between versions.
SET search_path = pg_catalog;
-- initdb creates plpgsql last. System objects have OIDs below 16384.
SELECT coalesce(min(xmin::text::int8), 4294967295) AS initdb_xid FROM pg_depend WHERE objid < 16384 AND deptype = 'e' \gset
SELECT concat_ws(' ', hashtext(definition), type, replace(identity, '"', '')) FROM (
  -- A GRANT also changes xmin.
  SELECT tableoid, oid, pronamespace, proacl IS NULL AND xmin::text::int8 > :initdb_xid,
    ROW(prosrc, provolatile, proisstrict, prosecdef, proconfig, CASE prosrc WHEN '' THEN pg_get_functiondef(oid) END)::text
  FROM pg_proc
  UNION ALL SELECT tableoid, oid, dictnamespace, xmin::text::int8 > :initdb_xid, dictinitoption FROM pg_ts_dict
  -- Each built-in configuration maps 19 token types.
  UNION ALL SELECT c.tableoid, c.oid, cfgnamespace, c.xmin::text::int8 > :initdb_xid OR is_altered, definition
  FROM pg_ts_config c, LATERAL (
    SELECT count(*) <> 19 OR max(xmin::text::int8) > :initdb_xid AS is_altered,
      string_agg(maptokentype || ' ' || mapdict::regdictionary, ' ' ORDER BY maptokentype, mapseqno) AS definition
    FROM pg_ts_config_map WHERE mapcfg = c.oid) mappings
  UNION ALL SELECT tableoid, oid, NULL, xmin::text::int8 > :initdb_xid, castcontext::text FROM pg_cast WHERE oid < 16384
  UNION ALL SELECT tableoid, oid, relnamespace, false, '' FROM pg_class
  UNION ALL SELECT tableoid, oid, typnamespace, false, '' FROM pg_type
  UNION ALL SELECT tableoid, oid, oprnamespace, false, '' FROM pg_operator
  UNION ALL SELECT tableoid, oid, opcnamespace, false, '' FROM pg_opclass
  UNION ALL SELECT tableoid, oid, opfnamespace, false, '' FROM pg_opfamily
  UNION ALL SELECT tableoid, oid, connamespace, false, '' FROM pg_conversion
  UNION ALL SELECT tableoid, oid, prsnamespace, false, '' FROM pg_ts_parser
  UNION ALL SELECT tableoid, oid, tmplnamespace, false, '' FROM pg_ts_template
  -- Without those of pg_import_system_collations, which are named after their locales.
  UNION ALL SELECT tableoid, oid, collnamespace, false, '' FROM pg_collation
  WHERE collname !~ '-x-icu$' AND strpos(collcollate, split_part(collname, '@', 1)) IS DISTINCT FROM 1
) objects (catalog_id, id, schema_id, is_altered, raw_definition),
  concat(raw_definition) definition, pg_identify_object(catalog_id, id, 0)
WHERE (schema_id IS NULL OR schema_id IN (SELECT oid FROM pg_namespace WHERE nspname IN ('pg_catalog', 'information_schema')))
  AND (id >= 16384 OR is_altered OR NOT :is_source)
  AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, objsubid) = (catalog_id, id, 0) AND deptype IN ('e', 'i'))
  -- An undo creates these.
  AND identity !~ '^information_schema[.]bunting_'
ORDER BY type, identity
