(SELECT entries.* FROM (
  -- A snapshot from before the upgrade of the ledger lacks these columns, whose names then refer to this row.
  SELECT NULL::text AS entry_type, NULL::int8 AS undo_xid, NULL::text AS change_kind, NULL::int8[] AS change_ids,
    NULL::int8[] AS positions, NULL::numrange AS reversed_lsns, NULL::bool AS is_adoptable, NULL::text[] AS schema_change_keys,
    NULL::oid AS new_oid, NULL::int2 AS old_column_number, NULL::int2 AS new_column_number, NULL::text AS request_id, NULL::json AS result,
    '[0,)'::int8range AS full_xids, NULL::int8range AS undo_full_xids
) absent, LATERAL (
  SELECT xmin AS version, id, commits, table_oid, has_restored_rows, entry_type, undo_xid, change_kind, change_ids, positions,
    reversed_lsns, is_adoptable, schema_change_keys, new_oid, old_column_number, new_column_number, request_id, result,
    CASE WHEN undo_xid IS NULL THEN full_xids ELSE coalesce(undo_full_xids, int8range(0, upper(full_xids))) END AS full_xids
  FROM information_schema.bunting_undo WHERE entry_type IS NOT NULL
  UNION ALL
  -- Earlier releases packed these values into kind and skipped_ids.
  SELECT l.xmin, id, commits, table_oid, has_restored_rows, packed_type,
    CASE WHEN kind ^@ 'former ' THEN skipped_ids[1][1] WHEN kind = 'reversed undo' THEN skipped_ids[1] END,
    CASE packed_type WHEN 'rows' THEN kind WHEN 'replacement half' THEN split_part(kind, ' ', 2) END,
    CASE WHEN packed_type IN ('rows', 'replacement half', 'orphans') THEN skipped_ids WHEN kind = 'reversed undo' THEN skipped_ids[5:] END,
    CASE WHEN kind ^@ 'former ' THEN skipped_ids[2:] WHEN packed_type IN ('replaced rows', 'reinserted rows', 'unmerged') THEN skipped_ids END,
    CASE WHEN kind = 'reversed undo' THEN numrange(skipped_ids[2], skipped_ids[3]) END,
    CASE WHEN kind = 'reversed undo' THEN skipped_ids[4] = 1 END,
    CASE WHEN packed_type = 'schema changes' THEN (string_to_array(kind, ' '))[3:] WHEN packed_type ^@ 'schema digest' THEN ARRAY[kind] END,
    CASE WHEN kind = 'recreated object' THEN skipped_ids[1]::oid END,
    CASE WHEN kind = 'recreated column' THEN skipped_ids[1]::int2 END, CASE WHEN kind = 'recreated column' THEN skipped_ids[2]::int2 END,
    CASE WHEN packed_type = 'request' THEN split_part(kind, ' ', 2) END,
    CASE WHEN packed_type = 'request' THEN substr(kind, strpos(kind, '{'))::json END, int8range(0, upper(full_xids))
  FROM information_schema.bunting_undo l, LATERAL (SELECT CASE
    WHEN kind IS NULL OR kind IN ('delete', 'update', 'insert') THEN 'rows'
    WHEN kind ^@ 'replacing ' THEN 'replacement half' WHEN kind ^@ 'former ' THEN substr(kind, 8)
    WHEN kind ^@ 'schema changes ' THEN 'schema changes' WHEN kind ^@ 'request ' THEN 'request'
    WHEN kind ~ '^[0-9a-f]{32}$' THEN CASE WHEN skipped_ids = '{}' THEN 'schema digest without columns' ELSE 'schema digest' END
    ELSE kind END) packed (packed_type)
  WHERE entry_type IS NULL
) entries)