-- The caller replaces the names in braces.
-- The sessions of every import are exempt, so that another one can follow this source.
CREATE FUNCTION {name}.check_ddl() RETURNS event_trigger LANGUAGE plpgsql SET search_path = '' AS $$
BEGIN
  IF current_setting('bunting_import.is_import_session', true) IS DISTINCT FROM 'on' THEN
    {refusal};
  END IF;
END$$;
CREATE EVENT TRIGGER {name} ON ddl_command_start EXECUTE FUNCTION {name}.check_ddl();
ALTER EVENT TRIGGER {name} ENABLE ALWAYS;

-- No trigger applies to large objects, and before PostgreSQL 16 a read-only transaction can write them. So every role
-- loses the functions that write, which the fast-path interface of drivers checks too. The trigger's comment, which only
-- a superuser can change, saves their privileges.
--
-- GRANT cannot restore a default, a grantor or the order, so this updates the catalog. That assumes that PostgreSQL
-- invalidates its caches for such an update too. pg_shdepend stays as it is, and keeps the grantees from being dropped.
DO $$
DECLARE
  saved jsonb := (
    SELECT jsonb_object_agg(oid, (SELECT jsonb_agg(item) FROM aclexplode(proacl) item)) FROM pg_proc
    WHERE pronamespace = 'pg_catalog'::regnamespace AND oid < 16384
      AND proname IN ('lo_creat', 'lo_create', 'lo_from_bytea', 'lo_import', 'lo_put', 'lo_truncate', 'lo_truncate64', 'lo_unlink', 'lowrite')
      AND EXISTS (SELECT FROM aclexplode(coalesce(proacl, acldefault('f', proowner))) WHERE grantee <> proowner));
BEGIN
  EXECUTE format('COMMENT ON EVENT TRIGGER {name} IS %L', saved);
  UPDATE pg_proc SET proacl = ARRAY[makeaclitem(proowner, proowner, 'EXECUTE', false)] WHERE saved ? oid::text;
END$$
