-- Refuses another order of text, which a predefined collation would get unnoticed.
-- Gives the roles what a new tenant of this version has. From version 16 on, CREATEROLE applies only to
-- the roles for which its holder has ADMIN.
DO $$
DECLARE
    members text := (SELECT string_agg(quote_ident(rolname), ', ' ORDER BY rolname) FROM pg_authid
        WHERE rolname NOT IN ('owner', '{service_alias}') AND NOT rolsuper AND pg_has_role(oid, 'owner', 'MEMBER'));
    held pg_auth_members[] := ARRAY(SELECT m FROM pg_auth_members m WHERE member = 'owner'::regrole);
    statement text;
BEGIN
    IF EXISTS (
        SELECT FROM pg_ls_dir('{directory}') name, pg_collation WHERE collname = 'sv-x-icu' AND CASE WHEN name ^@ 'icu-'
            THEN rtrim(pg_read_file('{directory}/' || name), chr(10)) NOT IN ('', pg_collation_actual_version(oid)) END
    ) THEN
        RAISE 'a database or an object uses an ICU collation, and the two installations have different versions of ICU, so indexes could miss rows; install both from one distribution, or use `bunting tenant import --follow`';
    END IF;
    IF members IS NOT NULL THEN
        RAISE 'owner could not administer its members % on this version; run REVOKE owner FROM each, grant them what they need, and repeat the upgrade', members;
    END IF;
    UPDATE pg_authid SET rolname = '{service_role}' WHERE rolname = '{service_alias}';
    {template_statements};
    FOR statement IN
        SELECT format('GRANT %I TO owner WITH ADMIN true, INHERIT false, SET false', rolname) FROM pg_authid
        WHERE rolname !~ '^pg_' AND rolname <> 'owner' AND NOT rolsuper
    LOOP
        EXECUTE statement;
    END LOOP;
    FOR statement IN
        SELECT format('GRANT %s TO owner WITH INHERIT %s, SET %s', roleid::regrole, inherit_option::text, set_option::text) FROM unnest(held)
    LOOP
        EXECUTE statement;
    END LOOP;
END $$
