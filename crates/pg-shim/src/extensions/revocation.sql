-- Follows DROP OWNED, which cannot revoke the grants of completion.sql because a superuser made them.
-- They pass to the extension's new owner. The caller replaces the name in braces with the roles' OIDs.
DO $$
DECLARE
    entry record;
BEGIN
    FOR entry IN
        SELECT object, extowner::regrole, grantee::regrole, privilege_type
        FROM pg_extension, LATERAL (
            SELECT oid::regclass::text, relacl FROM pg_class WHERE oid = ANY (extconfig)
            UNION ALL
            SELECT 'FUNCTION ' || oid::regprocedure, proacl
            FROM pg_proc JOIN pg_depend ON (classid, objid) = (pg_proc.tableoid, oid)
            WHERE (proname = 'pg_stat_statements_reset' OR extname IN ('amcheck', 'pgstattuple'))
                AND refobjid = pg_extension.oid AND deptype = 'e'
        ) objects (object, privileges), aclexplode(privileges)
        WHERE grantee = ANY (ARRAY{oids}::oid[]) AND grantor = current_user::regrole
    LOOP
        EXECUTE format('REVOKE %1$s ON %2$s FROM %3$s CASCADE; GRANT %1$s ON %2$s TO %4$s',
            entry.privilege_type, entry.object, entry.grantee, entry.extowner);
    END LOOP;
END $$
