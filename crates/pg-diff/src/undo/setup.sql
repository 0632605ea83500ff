-- The ledger has one row per undo and table. An undo writes it in its own transaction, so it exists
-- exactly if the undo committed. pg_dump omits information_schema.
CREATE TABLE IF NOT EXISTS information_schema.bunting_undo (
    id pg_catalog.uuid NOT NULL,
    -- The log positions of the reversed commits.
    commits pg_catalog.nummultirange NOT NULL,
    table_oid pg_catalog.oid NOT NULL,
    -- If not NULL, only this kind of change was reversed.
    kind pg_catalog.text,
    has_restored_rows pg_catalog.bool NOT NULL,
    -- The changes that were skipped. Every undo of `commits` gives a change the same ID.
    skipped_ids pg_catalog.int8[] NOT NULL
);
GRANT SELECT, INSERT, DELETE ON information_schema.bunting_undo TO owner, pg_database_owner;
-- Only a superuser can lock these catalogs. A write that appends to an object locks none of its rows.
CREATE OR REPLACE FUNCTION information_schema.bunting_lock_large_objects(pg_catalog.oid[]) RETURNS pg_catalog.int8
LANGUAGE sql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    LOCK pg_largeobject IN SHARE ROW EXCLUSIVE MODE;
    SELECT count(*) FROM (SELECT FROM pg_largeobject_metadata WHERE oid = ANY ($1) FOR UPDATE) locked
$$;
REVOKE ALL ON FUNCTION information_schema.bunting_lock_large_objects FROM PUBLIC;
GRANT EXECUTE ON FUNCTION information_schema.bunting_lock_large_objects TO owner, pg_database_owner;
-- No command makes an existing column or constraint of a child table only inherited.
CREATE OR REPLACE FUNCTION information_schema.bunting_mark_inherited(pg_catalog.regclass, pg_catalog.name[], pg_catalog.name[])
RETURNS pg_catalog.void LANGUAGE sql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    WITH child AS (
        -- The caller's transaction must have altered the table, which gives it this lock.
        SELECT c.oid FROM pg_class c JOIN pg_roles r ON r.oid = relowner JOIN pg_locks ON relation = c.oid
        WHERE c.oid = $1 AND NOT rolsuper AND pg_has_role(session_user, relowner, 'USAGE')
            AND pid = pg_backend_pid() AND mode = 'AccessExclusiveLock'
    ), columns AS (
        UPDATE pg_attribute SET attislocal = false
        WHERE attrelid IN (TABLE child) AND attname = ANY ($2) AND attislocal AND attinhcount > 0)
    UPDATE pg_constraint SET conislocal = false
    WHERE conrelid IN (TABLE child) AND conname = ANY ($3) AND conislocal AND coninhcount > 0 AND contype IN ('c', 'n')
$$;
REVOKE ALL ON FUNCTION information_schema.bunting_mark_inherited FROM PUBLIC;
GRANT EXECUTE ON FUNCTION information_schema.bunting_mark_inherited TO owner, pg_database_owner;
