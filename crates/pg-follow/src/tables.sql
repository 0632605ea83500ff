-- Returns a JSON array with the fields of each `Table`.
SELECT coalesce(json_agg(tables ORDER BY id), '[]') FROM (
  SELECT c.oid::int8 AS id, c.oid::regclass::text AS name, relkind = 'p' AS is_partitioned,
    coalesce((
      SELECT json_agg(json_build_object(
        'name', attname, 'type_oid', atttypid::int8, 'type_modifier', atttypmod, 'type_name', format_type(atttypid, atttypmod),
        'key_operator', (
          SELECT format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname)
          FROM unnest(key_index.indkey::int2[], key_index.indclass::oid[]) parts (number, class_id)
          JOIN pg_opclass o ON o.oid = class_id
          JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3)
          JOIN pg_operator p ON p.oid = amopopr WHERE number = attnum LIMIT 1)) ORDER BY attnum)
      FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''), '[]') AS columns,
    -- From 17 on, which the target may run, a partition shares the identity columns of its root.
    EXISTS (
      SELECT FROM pg_attribute own JOIN pg_attribute root USING (attname)
      WHERE own.attrelid = c.oid AND root.attrelid IN (c.oid, pg_partition_root(c.oid))
        AND root.attidentity = 'a' AND NOT root.attisdropped AND own.attnum <> ALL (key_index.indkey)
    ) AS has_fixed_column,
    EXISTS (
      SELECT FROM pg_index WHERE indrelid = c.oid AND (indisunique OR indisexclusion) AND indexrelid <> key_index.indexrelid
    ) AS has_second_key,
    CASE WHEN NOT pg_has_role(relowner, 'USAGE') THEN 'foreign_owner'
      WHEN relkind = 'p' THEN NULL
      WHEN relpersistence = 'u' THEN 'unlogged'
      WHEN key_index.indexrelid IS NULL AND relreplident <> 'f' THEN 'no_identity'
      WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> '' AND NOT attisdropped AND relreplident = 'f'
        AND current_setting('server_version_num')::int >= 180000) THEN 'generated_identity'
      WHEN EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgenabled IN ('A', 'R') AND tgname !~ '^bunting_import_')
        OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = c.oid AND ev_enabled IN ('A', 'R')) THEN 'replica_trigger'
    END AS obstacle
  FROM pg_class c LEFT JOIN pg_index key_index ON indrelid = c.oid AND indimmediate AND indisvalid AND NOT indisexclusion
    AND CASE relreplident WHEN 'i' THEN indisreplident WHEN 'n' THEN false ELSE indisprimary END
    AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attnum = ANY (indkey) AND attgenerated <> '')
  WHERE relkind IN ('r', 'p') AND c.oid >= 16384 AND relpersistence <> 't' AND relnamespace <> 'information_schema'::regnamespace
    AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (c.tableoid, c.oid, 'e'))
) tables
