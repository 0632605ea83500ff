-- Follows the scripts of allowed extensions. The caller replaces the name in braces with their OIDs.
DO $$
DECLARE
    changed record;
    relation regclass;
    member record;
BEGIN
    FOR changed IN SELECT * FROM pg_extension WHERE oid = ANY (ARRAY{oids}::oid[]) LOOP
        -- A dump holds the rows of configuration tables, such as spatial_ref_sys.
        FOR relation IN SELECT unnest(changed.extconfig) LOOP
            EXECUTE format('GRANT %s ON %s TO %s',
                CASE (SELECT relkind FROM pg_class WHERE oid = relation) WHEN 'S' THEN 'ALL' ELSE 'SELECT, INSERT, UPDATE, DELETE' END,
                relation, changed.extowner::regrole);
        END LOOP;
        IF changed.extname = 'pg_stat_statements' THEN
            -- Query identifiers cost CPU time, so they are off in every other database.
            EXECUTE format('ALTER DATABASE %I SET compute_query_id = on', current_database());
            SET compute_query_id = on;
        END IF;
        FOR member IN
            SELECT oid::regprocedure, proname FROM pg_proc JOIN pg_depend ON (classid, objid) = (pg_proc.tableoid, oid)
            WHERE refobjid = changed.oid AND deptype = 'e'
        LOOP
            IF member.proname = 'pg_stat_statements_reset' OR changed.extname IN ('amcheck', 'pgstattuple') THEN
                EXECUTE format('GRANT EXECUTE ON FUNCTION %s TO %s', member.oid, changed.extowner::regrole);
            ELSIF changed.extname = 'pg_prewarm' AND member.proname <> 'pg_prewarm' THEN
                -- The others start a background worker, and write a file.
                EXECUTE format('REVOKE EXECUTE ON FUNCTION %s FROM PUBLIC', member.oid);
            END IF;
        END LOOP;
    END LOOP;
END $$
