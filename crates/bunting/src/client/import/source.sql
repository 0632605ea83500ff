-- Returns the fields of `Source` as one JSON object. The variable `encoding` is that of the stored text,
-- and `inherited_roles` is for access.sql.
-- The caller replaces each file name in braces with that file's text.
-- Compiling the query takes seconds, and running it milliseconds.
SELECT count(set_config(name, 'off', false)) FROM pg_settings WHERE name = 'jit' \gset
SELECT current_setting('server_version_num')::int >= 90500 AS has_row_security,
       current_setting('server_version_num')::int >= 100000 AS is_version_10_or_later \gset

WITH RECURSIVE source AS (SELECT oid AS id, * FROM pg_database WHERE datname = current_database()),
-- The settings that change the results of queries. A tenant's defaults differ from PostgreSQL's.
-- reset_val ignores a SET that an earlier client of a pooled session has left.
copied_settings AS (
  SELECT name, reset_val AS setting FROM pg_settings WHERE name IN (
    'search_path', 'TimeZone', 'DateStyle', 'IntervalStyle', 'extra_float_digits', 'bytea_output',
    'standard_conforming_strings', 'default_text_search_config', 'default_transaction_isolation')),
-- The roles that privileges and policies name, including an owner that lacks one of its default privileges.
named_roles AS (
  SELECT DISTINCT rolname FROM pg_shdepend JOIN pg_roles r ON r.oid = refobjid
  WHERE deptype IN ('a', 'r') AND (SELECT id FROM source) = CASE classid WHEN 'pg_database'::regclass THEN objid ELSE dbid END
  UNION
  -- pg_shdepend has no such row for the bootstrap superuser, or for an object's owner.
  SELECT rolname FROM (
    SELECT relowner, relacl FROM pg_class UNION ALL SELECT 0, attacl FROM pg_attribute WHERE NOT attisdropped
    UNION ALL SELECT proowner, proacl FROM pg_proc UNION ALL SELECT nspowner, nspacl FROM pg_namespace
    UNION ALL SELECT typowner, typacl FROM pg_type UNION ALL SELECT lomowner, lomacl FROM pg_largeobject_metadata
    UNION ALL SELECT datdba, datacl FROM source
  ) lists (role_id, acl), aclexplode(acl) JOIN pg_roles r ON r.oid = grantee
  WHERE acl IS NOT NULL AND (grantee <> role_id OR is_grantable) AND rolname !~ '^pg_'
\if :has_row_security
  UNION SELECT rolname FROM pg_policy JOIN pg_roles r ON r.oid = ANY (polroles)
\endif
  UNION
  SELECT pg_get_userbyid(role_id) FROM (
    SELECT oid, relowner, relacl, CASE relkind WHEN 'S' THEN 's' ELSE 'r' END FROM pg_class
    UNION ALL SELECT oid, proowner, proacl, 'f' FROM pg_proc
    UNION ALL SELECT oid, nspowner, nspacl, 'n' FROM pg_namespace
  ) objects (object_id, role_id, acl, kind), unnest(acldefault(kind::"char", role_id)) item
  -- System objects have OIDs below 16384, and an item that starts with = is for PUBLIC.
  WHERE object_id >= 16384 AND item::text !~ '^=' AND NOT acl @> item),
-- A restrictive policy also applies through a chain of memberships.
copied_roles AS (
  SELECT oid AS id, rolname FROM pg_roles JOIN named_roles USING (rolname) WHERE rolname <> 'pg_bunting_service'
  UNION
  SELECT r.oid, r.rolname FROM copied_roles JOIN pg_auth_members ON member = id JOIN pg_roles r ON r.oid = roleid),
created_roles AS (SELECT * FROM copied_roles WHERE rolname !~ '^pg_'),
relations AS (
  SELECT c.oid AS id, format('%I.%I', nspname, relname) AS name, nspname, c.*
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relpersistence <> 't'),
-- Of an extension's tables, a dump has only the configuration tables.
dumped_tables AS (
  SELECT id, name, relkind, relnamespace FROM relations
  WHERE relkind IN ('r', 'p') AND nspname NOT IN ('pg_catalog', 'information_schema') AND id NOT IN (
    SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'e'
    EXCEPT SELECT unnest(extconfig) FROM pg_extension)),
transaction_id_types (id) AS (
  SELECT oid FROM pg_type WHERE oid < 16384 AND typname IN ('xid', 'xid8', 'pg_snapshot', 'txid_snapshot')
  UNION
  SELECT container_id FROM transaction_id_types JOIN (
    SELECT oid, unnest(ARRAY[typbasetype, typelem]) FROM pg_type
    UNION ALL SELECT rngtypid, rngsubtype FROM pg_range
    UNION ALL SELECT reltype, atttypid FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0
  ) parts (container_id, id) USING (id)),
{access.sql},
{user_schemas.sql},
\if :has_row_security
-- The copied roles that are exempt from the policies of a table that they may use. No role of a tenant can be.
exempt_roles AS (
  SELECT r.rolname, bool_and(rolsuper OR r.rolname = current_user AND NOT can_write) AS is_administrative
  FROM created_roles JOIN pg_roles r USING (rolname), relations t, LATERAL (
    SELECT has_any_column_privilege(r.oid, t.id, 'INSERT, UPDATE') OR has_table_privilege(r.oid, t.id, 'DELETE') AS can_write) privileges
  WHERE (rolbypassrls OR rolsuper) AND relrowsecurity AND (relforcerowsecurity OR r.rolname <> 'owner')
    AND (can_write OR has_any_column_privilege(r.oid, t.id, 'SELECT'))
  GROUP BY 1),
\endif
unproven_relations AS (SELECT name FROM relations JOIN unproven_objects USING (id))
SELECT convert_from(convert(convert_to(json_build_object(
\if :has_row_security
  'forced_policy_tables', ARRAY(SELECT name FROM relations WHERE relrowsecurity AND relforcerowsecurity ORDER BY 1),
  'exempt_roles', ARRAY(SELECT rolname FROM exempt_roles WHERE NOT is_administrative ORDER BY 1),
  'exempt_administrative_roles', ARRAY(SELECT rolname FROM exempt_roles WHERE is_administrative ORDER BY 1),
  'unreadable_tables', ARRAY(SELECT name FROM dumped_tables WHERE relkind = 'r' AND row_security_active(id) ORDER BY 1),
\endif
\if :is_version_10_or_later
  'restrictive_policy_ids', ARRAY(SELECT oid::bigint FROM pg_policy WHERE NOT polpermissive),
  'restricted_members', (
    SELECT coalesce(json_object_agg(parent.rolname, ARRAY(
      SELECT rolname FROM created_roles JOIN pg_roles USING (rolname) WHERE NOT rolsuper AND pg_has_role(id, parent.oid, 'USAGE'))), '{}')
    FROM pg_roles parent WHERE oid IN (SELECT unnest(polroles) FROM pg_policy WHERE NOT polpermissive)),
  'subscriptions', ARRAY(SELECT subname FROM pg_subscription JOIN source ON subdbid = id ORDER BY 1),
\endif
  'memberships', ARRAY(
    SELECT json_build_object('member_name', rolname, 'parent_name', parent_name, 'has_admin', bool_or(admin_option),
      -- These two are null before version 16.
      'has_inherit', bool_or((to_json(m) ->> 'inherit_option')::boolean), 'has_set', bool_or((to_json(m) ->> 'set_option')::boolean),
      -- Such a member would need none of the omitted grants.
      'is_unproven', parent_name IN ('pg_read_all_data', 'pg_write_all_data') AND rolname <> 'owner' AND EXISTS (TABLE unproven_relations))
    FROM copied_roles JOIN pg_auth_members m ON member = id, pg_get_userbyid(roleid) parent_name
    WHERE parent_name <> 'owner' GROUP BY rolname, parent_name),
  'major_version', current_setting('server_version_num')::int / 10000,
  'locale', (
    SELECT json_build_object('collation', datcollate, 'character_type', datctype, 'ignores_punctuation', 'a c'::text > 'ab', 'icu_rules', fields ->> 'daticurules',
      CASE fields ->> 'datlocprovider' WHEN 'b' THEN 'builtin_locale' ELSE 'icu_locale' END,
      coalesce(fields ->> 'datlocale', fields ->> 'daticulocale'))
    FROM source, to_json(source) fields),
  'unproven_object_ids', ARRAY(SELECT id::bigint FROM unproven_objects),
  'unproven_relations', ARRAY(TABLE unproven_relations ORDER BY 1),
  'is_standby', pg_is_in_recovery(),
  'unlogged_relations', ARRAY(SELECT name FROM relations WHERE relpersistence = 'u' AND relkind IN ('r', 'S') ORDER BY 1),
  'may_read_all_tables', NOT EXISTS (
    SELECT FROM dumped_tables WHERE NOT (has_table_privilege(id, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE'))),
  'transaction_id_columns', ARRAY(
    SELECT format('%s.%I', name, attname) FROM dumped_tables JOIN pg_attribute ON attrelid = id AND attnum > 0 AND NOT attisdropped
    WHERE relkind = 'r' AND (atttypid IN (TABLE transaction_id_types) OR (attrelid, attnum) IN (
      SELECT adrelid, adnum FROM pg_attrdef JOIN pg_proc p ON strpos(adbin::text, format(':funcid %s ', p.oid)) > 0
      WHERE proname IN ('txid_current', 'pg_current_xact_id', 'txid_current_snapshot', 'pg_current_snapshot')))
    ORDER BY 1),
  'money_sample', (
    SELECT (-1234.5)::money::text
    WHERE EXISTS (SELECT FROM pg_attribute WHERE atttypid IN ('money'::regtype, 'money[]'::regtype))
       OR EXISTS (SELECT FROM pg_type WHERE typbasetype IN ('money'::regtype, 'money[]'::regtype))),
  'settings', (SELECT coalesce(json_object_agg(name, setting), '{}') FROM copied_settings),
  'owner_search_paths', ARRAY(
    SELECT DISTINCT string_agg(CASE WHEN is_user AND schema_name <> (TABLE tenant_schema) THEN quote_ident(schema_name) ELSE entry END, ', ' ORDER BY number)
    FROM replaced_roles, path_entries WHERE (TABLE tenant_schema) <> ANY (SELECT schema_name FROM replaced_roles)
    GROUP BY role_id HAVING bool_or(is_user) ORDER BY 1),
  'user_schema_dependents', ARRAY(SELECT identity FROM user_schema_dependents, pg_identify_object(catalog_id, id, 0) ORDER BY 1),
  'has_generated_columns', EXISTS (
    SELECT FROM pg_attribute a WHERE atthasdef AND to_json(a) ->> 'attgenerated' = 's'),
  -- A later one overrides an earlier one. A null role is the database, and owner takes those of the roles that it replaces.
  'stored_settings', ARRAY(
    SELECT json_build_object('role_name', role_name, 'name', name, 'value', substr(entry, length(name) + 2))
    FROM pg_db_role_setting, unnest(setconfig) entry, split_part(entry, '=', 1) name, LATERAL (
      SELECT NULL WHERE setrole = 0 UNION SELECT rolname::text FROM created_roles WHERE id = setrole
      UNION SELECT 'owner' FROM replaced_roles WHERE role_id = setrole AND NOT rolsuper) roles (role_name)
    WHERE (setdatabase = (SELECT id FROM source) OR setdatabase = 0 AND setrole <> 0)
      AND NOT (role_name IS NULL AND name IN (SELECT name FROM copied_settings))
      AND NOT (role_name IS NOT DISTINCT FROM 'owner' AND name = 'search_path' AND (entry ~* '[$]user' OR setrole = (SELECT oid FROM pg_roles WHERE rolname = current_user)))
    ORDER BY setdatabase, setrole),
  'estimated_row_count', (
    SELECT coalesce(sum(CASE WHEN reltuples > 0 THEN reltuples::bigint ELSE n_live_tup END), 0)::bigint
    FROM pg_stat_user_tables JOIN pg_class c ON c.oid = relid WHERE relkind = 'r'),
  'tablespaces', ARRAY(SELECT DISTINCT spcname FROM relations JOIN pg_tablespace t ON t.oid = reltablespace WHERE NOT relisshared ORDER BY 1),
  'materialized_views', (SELECT coalesce(json_object_agg(id, name), '{}') FROM relations WHERE relkind = 'm'),
  'extension_relations', (
    SELECT coalesce(json_object_agg(concat_ws(' ', nspname, relname, pg_get_userbyid(relowner)), e.oid::bigint), '{}')
    FROM pg_extension e JOIN relations ON id = ANY (extconfig)),
  'unproven_functions', (
    SELECT coalesce(json_object_agg(id, (pg_identify_object('pg_proc'::regclass, id, 0)).identity), '{}')
    FROM unproven_objects JOIN pg_proc p ON p.oid = id),
  'private_objects', ARRAY(
    SELECT replace((pg_identify_object('pg_proc'::regclass, oid, 0)).identity, '"', '') FROM pg_proc
    WHERE oid >= 16384 AND (oid IN (TABLE unproven_objects) OR NOT has_function_privilege('public', oid, 'EXECUTE'))
    UNION ALL
    SELECT 'public' FROM pg_namespace WHERE nspname = 'public' AND NOT has_schema_privilege('public', oid, 'USAGE')),
  -- Each privilege on the database that a copied role has, or PUBLIC, whose name is null.
  'database_privileges', ARRAY(
    SELECT json_build_array(rolname, privilege)
    FROM (SELECT rolname FROM created_roles UNION ALL SELECT NULL) roles, unnest(ARRAY['CONNECT', 'TEMPORARY', 'CREATE']) privilege
    WHERE has_database_privilege(coalesce(rolname, 'public'), current_database(), privilege)
      AND (rolname IS NULL OR NOT has_database_privilege('public', current_database(), privilege))),
  'noinherit_roles', ARRAY(SELECT rolname FROM copied_roles JOIN pg_roles USING (rolname) WHERE NOT rolinherit),
  'owner_members', ARRAY(
    SELECT rolname FROM copied_roles JOIN pg_auth_members ON member = id WHERE pg_get_userbyid(roleid) = 'owner' ORDER BY 1),
  'roles', ARRAY(SELECT rolname FROM created_roles ORDER BY 1)
)::text, getdatabaseencoding()), :'encoding', 'UTF8'), 'UTF8')
