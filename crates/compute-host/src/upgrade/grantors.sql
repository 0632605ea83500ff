-- Follows memberships.sql, and restores each other grantor that administers the granted role.
DO $$
DECLARE
    item record;
BEGIN
    FOR item IN
        SELECT m.roleid::regrole, m.member::regrole, m.admin_option, m.inherit_option, earlier.grantor::regrole
        FROM json_to_recordset(pg_read_file('{directory}/memberships')::json) earlier (roleid oid, member oid, grantor oid)
        JOIN pg_auth_members m ON (m.roleid, m.member, m.grantor) = (earlier.roleid, earlier.member, 'owner'::regrole)
        WHERE earlier.grantor NOT IN (m.grantor, m.member)
            AND EXISTS (SELECT FROM pg_auth_members own WHERE (own.roleid, own.member) = (m.roleid, earlier.grantor) AND own.admin_option)
    LOOP
        EXECUTE format('GRANT %1$s TO %2$s WITH ADMIN %3$s, INHERIT %4$s GRANTED BY %5$s; REVOKE %1$s FROM %2$s GRANTED BY owner',
            item.roleid, item.member, item.admin_option::text, item.inherit_option::text, item.grantor);
    END LOOP;
END $$
