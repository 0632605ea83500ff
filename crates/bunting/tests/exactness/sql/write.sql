-- Deletes and reinserts rows from all over each table, which completes interrupted index splits.
-- A table's own rules may refuse that, but no error may point to storage.
SET session_replication_role = replica;
CREATE TABLE written_after_cut AS SELECT generate_series(1, 1000) AS id;
DO $$ DECLARE name regclass; row_step bigint; BEGIN
    FOR name IN SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind = 'r' AND relpersistence <> 't'
    LOOP
        BEGIN
            EXECUTE format('SELECT count(*) / 2000 + 1 FROM ONLY %s', name) INTO row_step;
            EXECUTE format('WITH deleted AS (DELETE FROM ONLY %1$s WHERE abs(hashtid(ctid)::int8) %% %2$s = 0
                RETURNING *) INSERT INTO %1$s SELECT * FROM deleted', name, row_step);
        EXCEPTION WHEN syntax_error_or_access_rule_violation OR integrity_constraint_violation
            OR feature_not_supported OR object_not_in_prerequisite_state OR data_exception OR assert_failure THEN
        END;
        COMMIT;
    END LOOP;
END $$;
-- Completes interrupted page deletions, even in the indexes of a table with few dead rows.
VACUUM (INDEX_CLEANUP ON);
