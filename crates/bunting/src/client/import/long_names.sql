-- Prints the columns, also of the catalogs, that contain a `name` of more than 63 bytes in UTF-8.
-- The variable `encoding` is that of the stored text.
\encoding SQL_ASCII
SET statement_timeout = 0;
-- Each type's components, with the format of an expression that extracts them.
WITH RECURSIVE components (type_id, component_id, template) AS (
  SELECT oid, typbasetype, '%s' FROM pg_type WHERE typtype = 'd'
  UNION ALL SELECT typarray, oid, 'unnest(%s)' FROM pg_type
  UNION ALL SELECT (to_json(r) ->> 'rngmultitypid')::oid, rngtypid, 'unnest(%s)' FROM pg_range r
  UNION ALL SELECT rngtypid, rngsubtype, unnest(ARRAY['lower(%s)', 'upper(%s)']) FROM pg_range
  UNION ALL SELECT reltype, atttypid, '(%s).' || replace(quote_ident(attname), '%', '%%')
  FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE attnum > 0 AND NOT attisdropped),
expressions (table_id, column_name, type_id, expression) AS (
  SELECT c.oid, format('%I.%I.%I', nspname, relname, attname), atttypid, quote_ident(attname) COLLATE "C"
  FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_namespace n ON n.oid = relnamespace
  WHERE attnum > 0 AND NOT attisdropped AND relkind IN ('r', 'm') AND relispopulated AND relpersistence <> 't'
    AND NOT relisshared AND has_table_privilege(c.oid, 'SELECT') AND has_schema_privilege(n.oid, 'USAGE')
  UNION ALL
  SELECT table_id, column_name, component_id, format(template, expression) COLLATE "C" FROM expressions JOIN components USING (type_id))
SELECT format(
  'SELECT %L FROM (SELECT %s FROM ONLY %s) names (name) WHERE octet_length(convert(convert_to(name, %L), %L, ''UTF8'')) > 63 LIMIT 1',
  encode(convert_to(column_name, 'SQL_ASCII'), 'escape'), expression, table_id::regclass, getdatabaseencoding(), :'encoding')
FROM expressions WHERE type_id = 'name'::regtype ORDER BY column_name \gexec
