-- Gives this transaction's entries of the ledger the form that format version 2 reads.
UPDATE information_schema.bunting_undo SET
  kind = CASE entry_type WHEN 'rows' THEN change_kind WHEN 'replacement half' THEN 'replacing ' || change_kind
    WHEN 'schema changes' THEN 'schema changes ' || array_to_string(schema_change_keys, ' ')
    WHEN 'request' THEN concat_ws(' ', entry_type, request_id, result) WHEN 'reversed undo' THEN entry_type
    ELSE concat(CASE WHEN undo_xid IS NOT NULL THEN 'former ' END, entry_type) END,
  skipped_ids = CASE entry_type WHEN 'schema changes' THEN '{1}' WHEN 'recreated object' THEN ARRAY[new_oid::int8]
    WHEN 'recreated column' THEN ARRAY[old_column_number, new_column_number]::int8[]
    WHEN 'reversed undo' THEN ARRAY[undo_xid, lower(reversed_lsns), upper(reversed_lsns), is_adoptable::int]::int8[] || change_ids
    ELSE CASE WHEN undo_xid IS NOT NULL THEN ARRAY[[undo_xid, 0]] || positions ELSE coalesce(change_ids, positions, '{}') END END
WHERE entry_type IS NOT NULL AND xmin = pg_current_xact_id()::xid