-- Reverses create_superuser_guard.sql. The caller replaces the name in braces.
UPDATE pg_proc p SET proacl = CASE WHEN items <> 'null' THEN coalesce((
  SELECT array_agg(makeaclitem(grantee, grantor, 'EXECUTE', is_grantable))
  FROM jsonb_to_recordset(items) item (grantee oid, grantor oid, is_grantable bool)
  -- In a restored dump of the source, a saved OID can belong to another role. No predefined role has a dependency.
  WHERE NOT EXISTS (
    SELECT unnest(ARRAY[grantee, grantor]) EXCEPT SELECT 0::oid EXCEPT SELECT oid FROM pg_roles WHERE oid < 16384
    EXCEPT SELECT refobjid FROM pg_shdepend JOIN pg_database d ON d.oid = dbid
    WHERE (datname, classid, objid) = (current_database(), p.tableoid, p.oid))), proacl) END
FROM pg_event_trigger t, jsonb_each(obj_description(t.oid, 'pg_event_trigger')::jsonb) saved (function_id, items)
WHERE evtname = '{name}' AND p.oid = function_id::oid;
DROP EVENT TRIGGER IF EXISTS {name};
DROP FUNCTION {name}.check_ddl
