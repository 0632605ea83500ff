-- Grants those of `memberships` that the owner role may grant, and that match the SQL expression `condition`.
-- The order is the same in every import, so two of them cannot deadlock.
SELECT format('GRANT %I TO %I %s', parent_name, member_name, 'WITH ' || nullif(concat_ws(', ',
  -- From version 16 on, a role's creator has this option, and cannot grant it to itself.
  CASE WHEN has_admin AND NOT (member_name = current_user AND is_administered) THEN 'ADMIN OPTION' END,
  'INHERIT ' || has_inherit, 'SET ' || has_set), ''))
FROM json_to_recordset(:'memberships')
  AS memberships (member_name text, parent_name text, has_admin boolean, has_inherit boolean, has_set boolean, is_unproven boolean)
JOIN pg_roles parent ON parent.rolname = parent_name JOIN pg_roles member ON member.rolname = member_name,
  pg_has_role(parent.oid, 'MEMBER WITH ADMIN OPTION') is_administered
WHERE (:condition) AND NOT (parent.rolsuper OR member.rolsuper OR is_unproven) AND member_name !~ '^pg_'
  AND (member_name <> current_user OR NOT is_administered OR coalesce(has_inherit OR has_set, true))
  AND (parent_name !~ '^pg_' OR is_administered OR current_setting('server_version_num')::int < 160000)
ORDER BY parent_name, member_name \gexec
