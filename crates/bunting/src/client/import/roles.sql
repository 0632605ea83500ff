-- Creates the missing `roles`, grants `memberships`, and prints those that the tenant then lacks.
-- A membership applies in every database. So one in an existing or predefined role is granted only if `is_complete`,
-- and one that reaches all tables only without `has_other_databases`.
SELECT json_agg(rolname) AS existing_roles FROM pg_roles \gset

SELECT format('CREATE ROLE %I NOLOGIN %s', name, CASE WHEN :'noinherit_roles'::jsonb ? name THEN 'NOINHERIT' END)
FROM json_array_elements_text(:'roles') name WHERE name NOT IN (SELECT rolname FROM pg_roles) \gexec

SELECT format('GRANT %I TO %I %s', parent_name, member_name, 'WITH ' || nullif(concat_ws(', ',
  -- From version 16 on, a role's creator has this option, and cannot grant it to itself.
  CASE WHEN has_admin AND NOT (member_name = current_user AND is_administered) THEN 'ADMIN OPTION' END,
  'INHERIT ' || has_inherit, 'SET ' || has_set), ''))
FROM json_to_recordset(:'memberships')
  AS memberships (member_name text, parent_name text, has_admin boolean, has_inherit boolean, has_set boolean, is_unproven boolean)
JOIN pg_roles parent ON parent.rolname = parent_name JOIN pg_roles member ON member.rolname = member_name,
  pg_has_role(parent.oid, 'MEMBER WITH ADMIN OPTION') is_administered
WHERE NOT (parent.rolsuper OR member.rolsuper OR is_unproven) AND member_name !~ '^pg_'
  AND (member_name = current_user OR NOT :'existing_roles'::jsonb ? parent_name OR :is_complete
    AND NOT (:has_other_databases AND parent_name IN ('pg_read_all_data', 'pg_write_all_data')))
  AND (member_name <> current_user OR NOT is_administered OR coalesce(has_inherit OR has_set, true))
  AND (parent_name !~ '^pg_' OR is_administered OR current_setting('server_version_num')::int < 160000) \gexec

SELECT format('%I in %I', member_name, parent_name) FROM (
  SELECT * FROM json_to_recordset(:'memberships') AS memberships (member_name name, parent_name name)
  EXCEPT SELECT pg_get_userbyid(member), pg_get_userbyid(roleid) FROM pg_auth_members) missing
ORDER BY 1
