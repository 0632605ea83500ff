-- Defines what "$user" in a search_path means in the source for the roles that `owner` replaces.
user_schemas AS (
  SELECT r.oid AS role_id, rolname, rolsuper, coalesce(nspname, '') AS schema_name
  FROM pg_roles r LEFT JOIN pg_namespace n ON nspname = rolname AND has_schema_privilege(r.oid, n.oid, 'USAGE')),
tenant_schema AS (SELECT coalesce((SELECT nspname FROM pg_namespace WHERE nspname = 'owner'), '')),
object_owners AS (
  SELECT relowner FROM user_relations UNION SELECT proowner FROM pg_proc p JOIN user_objects ON id = p.oid
  UNION SELECT role_id FROM user_schemas JOIN pg_namespace n ON (nspname, nspowner) = (schema_name, role_id)
  -- No name resolves to another role's empty schema.
  WHERE rolname = current_user OR EXISTS (
    SELECT FROM pg_depend WHERE (refclassid, refobjid, deptype) = (n.tableoid, n.oid, 'n'))),
-- The role in --from, unless it serves only for the dump.
application_role AS (
  SELECT * FROM user_schemas WHERE rolname = current_user AND NOT rolsuper AND role_id IN (TABLE object_owners)),
replaced_roles AS (
  TABLE application_role
  UNION SELECT * FROM user_schemas WHERE NOT EXISTS (TABLE application_role)
    AND (role_id IN (TABLE object_owners) OR rolname = current_user AND schema_name <> '')),
path_entries AS (
  SELECT entry[1], number, lower(entry[1]) = '$user' OR entry[1] = '"$user"' AS is_user
  FROM regexp_matches((SELECT setting FROM copied_settings WHERE name = 'search_path'), '(?:"[^"]*")+|[^,[:space:]]+', 'g') WITH ORDINALITY entries (entry, number)),
-- These resolve names while they run, and a search_path for the sessions of `owner` does not preserve the result.
user_schema_dependents (catalog_id, id) AS (
  SELECT p.tableoid, id FROM pg_proc p JOIN user_objects ON id = p.oid JOIN role_dependent_objects USING (id)
  JOIN user_schemas ON CASE WHEN prosecdef THEN role_id = proowner ELSE role_id IN (SELECT role_id FROM replaced_roles) END
  WHERE is_opaque AND schema_name <> (TABLE tenant_schema) AND coalesce(
    (SELECT setting ~* '[$]user' FROM unnest(proconfig) setting WHERE setting ~ '^search_path='),
    prosecdef AND true IN (SELECT is_user FROM path_entries))
  UNION SELECT 'pg_class'::regclass, id FROM user_relations JOIN role_dependent_objects USING (id) JOIN user_schemas ON role_id = relowner
  WHERE relkind = 'm' AND is_opaque AND schema_name NOT IN (SELECT schema_name FROM replaced_roles)
    AND true IN (SELECT is_user FROM path_entries))
