-- Returns the fields of `Source` as one JSON object. The variable `encoding` is that of the stored text.
SELECT current_setting('server_version_num')::int >= 90500 AS has_row_security,
       current_setting('server_version_num')::int >= 100000 AS is_version_10_or_later \gset

WITH RECURSIVE source AS (SELECT oid AS id, * FROM pg_database WHERE datname = current_database()),
-- The settings that change the results of queries.
copied_settings AS (
  SELECT name, setting FROM pg_settings WHERE source <> 'default' AND name IN (
    'search_path', 'TimeZone', 'DateStyle', 'IntervalStyle', 'extra_float_digits', 'bytea_output',
    'standard_conforming_strings', 'default_text_search_config', 'default_transaction_isolation')),
-- The roles that privileges and policies name, including an owner that lacks one of its default privileges.
named_roles AS (
  SELECT DISTINCT rolname FROM pg_shdepend JOIN pg_roles r ON r.oid = refobjid
  WHERE deptype IN ('a', 'r') AND dbid = (SELECT id FROM source)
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
  SELECT oid AS id, rolname FROM pg_roles JOIN named_roles USING (rolname)
  UNION
  SELECT r.oid, r.rolname FROM copied_roles JOIN pg_auth_members ON member = id JOIN pg_roles r ON r.oid = roleid
  WHERE r.rolname !~ '^pg_'),
relations AS (
  SELECT c.oid AS id, format('%I.%I', nspname, relname) AS name, nspname, c.*
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relpersistence <> 't'),
-- The owners of SECURITY DEFINER functions that cannot read every row.
limited_definers AS (
  SELECT r.oid FROM pg_roles r WHERE NOT rolsuper AND r.oid IN (SELECT proowner FROM pg_proc WHERE prosecdef) AND EXISTS (
    SELECT FROM relations WHERE id >= 16384 AND relkind IN ('r', 'p') AND (NOT has_table_privilege(r.oid, id, 'SELECT')
\if :has_row_security
      OR relrowsecurity AND NOT rolbypassrls AND NOT pg_has_role(r.oid, relowner, 'USAGE')
\endif
    ))),
functions AS (
  SELECT oid AS id, prosecdef AND proowner IN (TABLE limited_definers) AS is_elevated FROM pg_proc WHERE oid >= 16384)
\if :has_row_security
-- The views whose rows are filtered by the policies that apply to a view's owner.
, filtered_views AS (
  WITH RECURSIVE readers (id, kind, table_id, role_id) AS (
    SELECT id, relkind, id, NULL::oid FROM relations WHERE relrowsecurity
    UNION
    -- A security_invoker view reads as the current role, which in a refresh is the materialized view's owner.
    SELECT v.oid, v.relkind, table_id, coalesce(role_id, CASE
      WHEN v.relkind = 'm' OR readers.id = table_id AND NOT coalesce((
        SELECT option_value::boolean FROM pg_options_to_table(v.reloptions) WHERE option_name = 'security_invoker'), false)
      THEN v.relowner END)
    FROM readers
    JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = readers.id AND classid = 'pg_rewrite'::regclass
    JOIN pg_rewrite r ON r.oid = objid AND ev_type = '1'
    JOIN pg_class v ON v.oid = ev_class
    WHERE kind <> 'm')
  SELECT readers.id FROM readers JOIN pg_class t ON t.oid = table_id JOIN pg_roles r ON r.oid = role_id
  WHERE NOT (rolsuper OR rolbypassrls)
    -- Forced policies still apply to a plain view in the tenant.
    AND CASE WHEN relforcerowsecurity THEN kind = 'm' ELSE NOT pg_has_role(role_id, relowner, 'USAGE') END)
\endif
SELECT convert_from(convert(convert_to(json_build_object(
\if :has_row_security
  'filtered_view_ids', ARRAY(SELECT id::bigint FROM filtered_views),
  'forced_policy_tables', ARRAY(SELECT name FROM relations WHERE relrowsecurity AND relforcerowsecurity ORDER BY 1),
  -- Of an extension's tables, pg_dump reads only the configuration tables.
  'unreadable_tables', ARRAY(
    SELECT name FROM relations WHERE relkind = 'r' AND row_security_active(id) AND id NOT IN (
      SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'e'
      EXCEPT SELECT unnest(extconfig) FROM pg_extension)
    ORDER BY 1),
\endif
\if :is_version_10_or_later
  'restrictive_policy_ids', ARRAY(SELECT oid::bigint FROM pg_policy WHERE NOT polpermissive),
  'subscriptions', ARRAY(SELECT subname FROM pg_subscription JOIN source ON subdbid = id ORDER BY 1),
\endif
  'major_version', current_setting('server_version_num')::int / 10000,
  'collation', (SELECT coalesce('ICU ' || (to_json(source) ->> 'daticulocale'), datcollate::text) FROM source),
  'character_type', (SELECT datctype FROM source),
  'money_sample', (
    SELECT (-1234.5)::money::text
    WHERE EXISTS (SELECT FROM pg_attribute WHERE atttypid IN ('money'::regtype, 'money[]'::regtype))
       OR EXISTS (SELECT FROM pg_type WHERE typbasetype IN ('money'::regtype, 'money[]'::regtype))),
  'settings', (SELECT coalesce(json_object_agg(name, setting), '{}') FROM copied_settings),
  'omitted_settings', ARRAY(
    SELECT split_part(entry, '=', 1) FROM source JOIN pg_db_role_setting ON setdatabase = id, unnest(setconfig) entry
    WHERE setrole = 0 EXCEPT SELECT name FROM copied_settings ORDER BY 1),
  'estimated_row_count', (
    SELECT coalesce(sum(CASE WHEN reltuples > 0 THEN reltuples::bigint ELSE n_live_tup END), 0)::bigint
    FROM pg_stat_user_tables JOIN pg_class c ON c.oid = relid WHERE relkind = 'r'),
  'tablespaces', ARRAY(SELECT DISTINCT spcname FROM relations JOIN pg_tablespace t ON t.oid = reltablespace WHERE NOT relisshared ORDER BY 1),
  'materialized_views', (SELECT coalesce(json_object_agg(id, name), '{}') FROM relations WHERE relkind = 'm'),
  'extension_relations', (
    SELECT coalesce(json_object_agg(concat_ws(' ', nspname, relname, pg_get_userbyid(relowner)), e.oid::bigint), '{}')
    FROM pg_extension e JOIN relations ON id = ANY (extconfig)),
  'elevated_functions', (
    SELECT coalesce(json_object_agg(id, (pg_identify_object('pg_proc'::regclass, id, 0)).identity), '{}')
    FROM functions WHERE is_elevated),
  'private_objects', ARRAY(
    SELECT replace((pg_identify_object('pg_proc'::regclass, id, 0)).identity, '"', '') FROM functions
    WHERE is_elevated OR NOT has_function_privilege('public', id, 'EXECUTE')
    UNION ALL
    SELECT 'public' FROM pg_namespace WHERE nspname = 'public' AND NOT has_schema_privilege('public', oid, 'USAGE')),
  'noinherit_roles', ARRAY(SELECT rolname FROM copied_roles JOIN pg_roles USING (rolname) WHERE NOT rolinherit),
  'owner_members', ARRAY(
    SELECT rolname FROM copied_roles JOIN pg_auth_members ON member = id WHERE pg_get_userbyid(roleid) = 'owner' ORDER BY 1),
  'roles', (
    SELECT coalesce(json_object_agg(rolname, ARRAY(
      SELECT pg_get_userbyid(roleid) FROM pg_auth_members WHERE member = id INTERSECT SELECT rolname FROM copied_roles)), '{}')
    FROM copied_roles WHERE rolname !~ '^pg_')
)::text, getdatabaseencoding()), :'encoding', 'UTF8'), 'UTF8')
