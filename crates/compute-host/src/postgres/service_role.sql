-- Creates the service role, and makes it a member of every tenant role. Writes nothing if both hold.
DO $$
DECLARE
    role_name name;
BEGIN
    IF to_regrole('pg_bunting_service') IS NULL THEN
        -- No tenant role can have a name with the reserved prefix, which CREATE ROLE refuses.
        role_name := gen_random_uuid();
        EXECUTE format('CREATE ROLE %I LOGIN BYPASSRLS', role_name);
        UPDATE pg_authid SET rolname = 'pg_bunting_service' WHERE rolname = role_name;
        GRANT SET ON PARAMETER lo_compat_privileges TO pg_bunting_service;
        -- The owner runs the scripts of `undo --sql` and `diff --sql`, which suppress triggers.
        GRANT SET ON PARAMETER session_replication_role TO pg_bunting_service, owner;
    END IF;
    FOR role_name IN
        SELECT rolname FROM pg_authid tenant_role
        WHERE (rolname !~ '^pg_' OR rolname = 'pg_write_all_data')
            AND NOT EXISTS (
                SELECT FROM pg_auth_members
                WHERE roleid = tenant_role.oid AND member = to_regrole('pg_bunting_service'))
            AND NOT EXISTS (
                SELECT FROM pg_authid WHERE rolsuper AND pg_has_role(tenant_role.oid, oid, 'MEMBER'))
    LOOP
        EXECUTE format('GRANT %I TO pg_bunting_service', role_name);
    END LOOP;
END $$
