-- pg_upgrade makes the bootstrap superuser, OID 10, the grantor of every membership of version 15, and from 16 on
-- REVOKE removes only the caller's own grants. This makes `owner` their grantor. Each of them has the option SET,
-- unlike the memberships that the superuser gives the creator of a role.
DO $$
DECLARE
    item record;
BEGIN
    FOR item IN
        SELECT roleid::regrole, member::regrole, bool_or(admin_option) AND member <> 'owner'::regrole AS is_admin, bool_or(inherit_option) AS inherits
        FROM pg_auth_members JOIN pg_authid r ON r.oid = member
        WHERE grantor IN (10, 'owner'::regrole) AND rolname !~ '^pg_' AND NOT rolsuper
            AND roleid IN (SELECT roleid FROM pg_auth_members WHERE member = 'owner'::regrole AND admin_option)
        GROUP BY roleid, member HAVING bool_or(grantor = 10 AND set_option)
    LOOP
        EXECUTE format('GRANT %s TO %s WITH ADMIN %s, INHERIT %s, SET true GRANTED BY owner',
            item.roleid, item.member, item.is_admin::text, item.inherits::text);
        EXECUTE format(CASE item.member WHEN 'owner'::regrole THEN 'GRANT %s TO %s WITH INHERIT false, SET false GRANTED BY %s'
            ELSE 'REVOKE %s FROM %s GRANTED BY %s' END, item.roleid, item.member, 10::regrole);
    END LOOP;
END $$
