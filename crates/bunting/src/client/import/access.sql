-- Defines `unproven_objects`: the relations and functions that may reach more rows once `owner` owns them.
--
-- Only these run with their owner's rights: a view or rule, the refresh of a materialized view, a SECURITY
-- DEFINER function, and a trigger fired by a foreign key's action. Such an object is proven safe if its
-- owner in the source has every right that it uses, and if it cannot reach an unproven object.

-- pg_dump skips the other schemas, and with them the objects of an undo in information_schema.
dumped_schemas AS (SELECT oid FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname <> 'information_schema'),
user_objects AS (
  SELECT oid AS id FROM pg_class WHERE relnamespace IN (TABLE dumped_schemas) AND relkind IN ('r', 'p', 'v', 'm', 'f')
  UNION ALL SELECT oid FROM pg_proc WHERE pronamespace IN (TABLE dumped_schemas)
  EXCEPT SELECT objid FROM pg_depend WHERE deptype = 'e'),
user_relations AS (
  SELECT id, c.*, coalesce((
    SELECT option_value::boolean FROM pg_options_to_table(reloptions) WHERE option_name = 'security_invoker'), false) AS is_invoker
  FROM pg_class c JOIN user_objects ON id = c.oid),
definer_functions AS (SELECT id, proowner FROM pg_proc p JOIN user_objects ON id = p.oid WHERE prosecdef),
owner_roles AS (
  SELECT r.oid AS role_id, r.* FROM pg_roles r
  WHERE NOT rolsuper AND r.oid IN (SELECT relowner FROM user_relations UNION SELECT proowner FROM definer_functions)),
-- The roles whose policies can apply to `owner`. The variable `inherited_roles` lists those that the tenant has granted to it.
owner_groups (id) AS (
  SELECT oid FROM pg_roles WHERE rolname IN ('owner', 'pg_database_owner') OR rolname IN (SELECT json_array_elements_text(:'inherited_roles'))
  UNION SELECT roleid FROM owner_groups JOIN pg_auth_members ON member = id),
-- The tables whose policies apply to a role. `is_kept` means that a view gets no more rows from them under `owner`.
policy_subjects (role_id, table_id, is_kept) AS (
\if :has_row_security
  SELECT role_id, id, relforcerowsecurity AND NOT EXISTS (
    SELECT FROM pg_policy p WHERE polrelid = id AND polroles <> '{0}' AND (
      to_json(p) ->> 'polpermissive' = 'false' OR polroles && ARRAY(TABLE owner_groups)
        AND NOT EXISTS (SELECT FROM unnest(polroles) group_id WHERE pg_has_role(role_id, group_id, 'USAGE'))))
  FROM owner_roles, user_relations
  WHERE relrowsecurity AND NOT rolbypassrls AND (relforcerowsecurity OR NOT pg_has_role(role_id, relowner, 'USAGE'))
\else
  SELECT 0::oid, 0::oid, true LIMIT 0
\endif
),
-- The owners that lack a right which `owner` will have.
limited_roles AS (
  SELECT role_id FROM policy_subjects
  UNION SELECT role_id FROM owner_roles WHERE EXISTS (
    SELECT FROM user_relations, unnest(ARRAY['SELECT', 'INSERT', 'UPDATE', 'DELETE']) privilege
    WHERE NOT has_table_privilege(role_id, id, privilege) OR NOT has_schema_privilege(role_id, relnamespace, 'USAGE'))
  UNION SELECT role_id FROM owner_roles, pg_class c, unnest(ARRAY['SELECT', 'UPDATE']) privilege
  WHERE relkind = 'S' AND relnamespace IN (TABLE dumped_schemas) AND NOT has_table_privilege(role_id, c.oid, privilege)
    AND c.oid NOT IN (SELECT objid FROM pg_depend WHERE deptype = 'e')
  UNION SELECT role_id FROM owner_roles, (SELECT DISTINCT lomowner, lomacl FROM pg_largeobject_metadata) large_objects
  WHERE NOT pg_has_role(role_id, lomowner, 'USAGE') AND NOT ARRAY['SELECT', 'UPDATE'] <@ ARRAY(
    SELECT privilege_type FROM aclexplode(lomacl) WHERE grantee = 0 OR pg_has_role(role_id, grantee, 'USAGE'))
  UNION SELECT role_id FROM owner_roles, definer_functions WHERE NOT has_function_privilege(role_id, id, 'EXECUTE')),
-- System objects have OIDs below 16384.
rule_references AS (
  SELECT DISTINCT ev_class AS user_id, refobjid AS used_id, ev_type = '1' AS is_query
  FROM pg_rewrite r JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = r.oid
  WHERE ev_class >= 16384 AND refobjid >= 16384 AND refobjid <> ev_class),
-- What reading a relation or calling a function evaluates.
object_references (user_id, used_id) AS (
  SELECT user_id, used_id FROM rule_references
  UNION SELECT objid, refobjid FROM pg_depend
  WHERE classid IN ('pg_proc'::regclass, 'pg_operator'::regclass) AND refobjid >= 16384
\if :has_row_security
  UNION SELECT id, refobjid FROM user_relations JOIN pg_policy p ON polrelid = id
  JOIN pg_depend ON classid = 'pg_policy'::regclass AND objid = p.oid WHERE relforcerowsecurity
\endif
),
-- The objects whose result depends on the current role. `is_opaque` means that they can run SQL whose
-- references PostgreSQL does not record.
role_dependent_objects (id, is_opaque) AS (
  SELECT p.oid, to_json(p) ->> 'prosqlbody' IS NULL OR pg_get_functiondef(p.oid) ~ '_to_xml|ts_stat|ts_rewrite'
  FROM pg_proc p JOIN pg_language l ON l.oid = prolang
  WHERE p.oid >= 16384 AND (lanname NOT IN ('c', 'internal') OR provolatile <> 'i')
  UNION SELECT id, definition ~ '_to_xml|ts_stat|ts_rewrite' FROM user_relations, pg_get_viewdef(id) definition
  WHERE relkind IN ('v', 'm') AND (is_invoker OR definition ~ '_to_xml|ts_stat|ts_rewrite|CURRENT_USER|CURRENT_ROLE|\mUSER\M|has_|lo_get')
  UNION SELECT user_id, is_opaque FROM role_dependent_objects JOIN object_references ON used_id = id),
foreign_key_actions AS (
  SELECT confrelid AS parent_id, conrelid AS child_id, 'd' IN (confdeltype, confupdtype) AS sets_default
  FROM pg_constraint WHERE confdeltype IN ('c', 'n', 'd') OR confupdtype IN ('c', 'n', 'd')),
-- The tables in which a foreign key's action runs a trigger or a default, with the rights of their owner.
action_tables (id) AS (
  SELECT child_id FROM foreign_key_actions WHERE child_id IN (SELECT tgrelid FROM pg_trigger WHERE NOT tgisinternal) OR sets_default),
-- The objects whose own change of owner can give them more rights.
elevated_objects AS (
  SELECT id FROM definer_functions WHERE proowner IN (TABLE limited_roles)
  UNION SELECT id FROM user_relations JOIN role_dependent_objects USING (id) WHERE relkind = 'm' AND relowner IN (TABLE limited_roles)
  UNION SELECT v.id FROM user_relations v JOIN rule_references ON user_id = v.id JOIN pg_class t ON t.oid = used_id
  WHERE v.relowner IN (TABLE limited_roles) AND NOT (is_query AND is_invoker) AND t.relkind NOT IN ('S', 'c') AND (
    EXISTS (SELECT FROM policy_subjects WHERE role_id = v.relowner AND table_id = used_id AND (
      v.relkind = 'm' OR NOT is_kept
      -- A policy's subquery runs with the rights of the view's owner.
      OR EXISTS (SELECT FROM object_references o JOIN user_relations s ON s.id = o.used_id WHERE o.user_id = table_id
        AND s.id <> table_id AND (NOT pg_has_role(v.relowner, s.relowner, 'USAGE')
          OR (v.relowner, s.id, false) IN (TABLE policy_subjects)))))
    OR EXISTS (
      SELECT FROM unnest(ARRAY['SELECT', 'INSERT', 'UPDATE', 'DELETE']) privilege
      WHERE NOT has_table_privilege(v.relowner, used_id, privilege) AND (privilege = 'SELECT' OR NOT is_query OR EXISTS (
        SELECT FROM (SELECT v.relacl UNION ALL SELECT attacl FROM pg_attribute WHERE attrelid = v.id) lists (acl), aclexplode(acl)
        WHERE privilege_type = privilege AND (grantee <> v.relowner OR NOT acl @> acldefault('r', v.relowner))))))
  UNION SELECT id FROM user_relations JOIN action_tables USING (id) WHERE relowner IN (TABLE limited_roles)),
unproven_readers (id) AS (
  TABLE elevated_objects
  UNION SELECT id FROM role_dependent_objects WHERE is_opaque AND EXISTS (TABLE elevated_objects)
    AND id IN (SELECT id FROM definer_functions UNION SELECT id FROM user_relations WHERE relkind = 'm')
  UNION SELECT user_id FROM unproven_readers JOIN object_references ON used_id = id),
-- A trigger needs no EXECUTE privilege, so it runs for whoever writes to its table: directly, or through a
-- view, a rule, a parent table, a foreign key's action or a function.
unproven_writers (id) AS (
  SELECT tgrelid FROM pg_trigger JOIN unproven_readers ON id = tgfoid
  UNION SELECT id FROM unproven_readers JOIN rule_references ON user_id = id AND NOT is_query
  -- A trigger's body can reach any object.
  UNION SELECT parent_id FROM foreign_key_actions JOIN action_tables ON id = child_id WHERE EXISTS (TABLE elevated_objects)
  UNION SELECT user_id FROM unproven_writers JOIN (
    SELECT user_id, used_id FROM rule_references WHERE pg_relation_is_updatable(user_id, true) <> 0 OR NOT is_query
    UNION SELECT parent_id, child_id FROM foreign_key_actions
    -- Only a volatile function writes, but any function can call one.
    UNION SELECT user_id, used_id FROM object_references JOIN pg_proc p ON p.oid = user_id
    WHERE provolatile = 'v' OR used_id NOT IN (SELECT id FROM user_relations)
    UNION SELECT oid, oprcode::oid FROM pg_operator WHERE oid >= 16384
    UNION SELECT inhparent, inhrelid FROM pg_inherits) writes ON used_id = id),
unproven_objects AS (TABLE unproven_readers UNION TABLE unproven_writers)
