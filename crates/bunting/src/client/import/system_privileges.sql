-- Prints the privileges on rows of catalogs and extensions that PUBLIC has, or lacks if `is_granted` is false.
-- Names have no quotes, because the keywords that need them differ between versions.
SET search_path = pg_catalog;
SELECT format('%s ON %s %s', privilege, type, replace(identity, '"', '')) FROM (
  SELECT tableoid, oid, privilege, has_table_privilege('public', oid, privilege)
  FROM pg_class, unnest(ARRAY['SELECT', 'INSERT', 'UPDATE', 'DELETE']) privilege WHERE relkind IN ('r', 'p', 'v', 'm')
  UNION ALL
  -- Any other function returns one value, or only rows that its caller supplies or may read.
  SELECT p.tableoid, p.oid, 'EXECUTE', has_function_privilege('public', p.oid, 'EXECUTE')
  FROM pg_proc p JOIN pg_language l ON l.oid = prolang
  WHERE prosecdef OR proretset AND provolatile <> 'i' AND lanname IN ('c', 'internal')
  UNION ALL
  SELECT tableoid, oid, 'USAGE', has_schema_privilege('public', oid, 'USAGE')
  FROM pg_namespace WHERE nspname <> 'public'
) privileges (catalog_id, id, privilege, is_granted), pg_identify_object(catalog_id, id, 0)
WHERE is_granted = :is_granted
  -- System objects have OIDs below 16384.
  AND (id < 16384 OR (catalog_id, id) IN (SELECT classid, objid FROM pg_depend WHERE deptype = 'e'))
ORDER BY 1
