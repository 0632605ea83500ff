-- Returns a JSON array with the fields of each `Property` of a role or of the database. A setting can be a secret.
SELECT coalesce(json_agg(properties), '[]') FROM (
  SELECT pg_get_userbyid(member) AS role_name, format('the membership of %s in %s', member::regrole, roleid::regrole) AS name,
    string_agg(DISTINCT concat(admin_option, to_json(m) ->> 'inherit_option', to_json(m) ->> 'set_option'), ' ') AS digest
  FROM pg_auth_members m
  -- From 16 on, the creator of a role gets a membership that confers no privilege.
  WHERE concat(to_json(m) ->> 'inherit_option', to_json(m) ->> 'set_option') <> 'falsefalse' GROUP BY member, roleid
  UNION ALL
  SELECT rolname, format('the attributes of %I', rolname), concat(rolinherit, rolbypassrls, rolsuper) FROM pg_roles
  UNION ALL
  SELECT rolname, format('the setting %s of %s', split_part(entry, '=', 1), coalesce(quote_ident(rolname), 'the database')), md5(entry)
  FROM pg_db_role_setting LEFT JOIN pg_roles r ON r.oid = setrole, unnest(setconfig) entry
  WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
  UNION ALL
  SELECT rolname, format('the privilege %s of %s on the database', privilege_type, coalesce(quote_ident(rolname), 'PUBLIC')), ''
  FROM pg_database, aclexplode(coalesce(datacl, acldefault('d', datdba))) LEFT JOIN pg_roles r ON r.oid = grantee
  WHERE datname = current_database()
) properties
