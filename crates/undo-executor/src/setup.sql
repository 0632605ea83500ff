-- The ledger. An undo writes its entries in its own transaction, so they exist exactly if it committed.
-- docs/internals/undo.md lists the columns of each entry_type. pg_dump omits information_schema.
CREATE TABLE IF NOT EXISTS information_schema.bunting_undo (
    id pg_catalog.uuid NOT NULL,
    -- The log positions of the reversed commits.
    commits pg_catalog.nummultirange NOT NULL,
    table_oid pg_catalog.oid NOT NULL,
    -- With skipped_ids, the packed form of format version 2.
    kind pg_catalog.text,
    has_restored_rows pg_catalog.bool NOT NULL,
    skipped_ids pg_catalog.int8[] NOT NULL
);
-- No stored row is converted, because its xmin identifies its undo. ALTER TABLE would wait for a running undo.
DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_catalog.pg_attribute
        WHERE attrelid = 'information_schema.bunting_undo'::pg_catalog.regclass AND attname = 'entry_type') THEN
        ALTER TABLE information_schema.bunting_undo
            ALTER id SET DEFAULT pg_catalog.gen_random_uuid(), ALTER commits SET DEFAULT '{}', ALTER table_oid SET DEFAULT 0,
            ALTER kind SET DEFAULT 'unpacked', ALTER has_restored_rows SET DEFAULT false, ALTER skipped_ids SET DEFAULT '{1}',
            ADD IF NOT EXISTS entry_type pg_catalog.text, ADD IF NOT EXISTS undo_xid pg_catalog.int8,
            ADD IF NOT EXISTS change_kind pg_catalog.text, ADD IF NOT EXISTS change_ids pg_catalog.int8[],
            ADD IF NOT EXISTS positions pg_catalog.int8[], ADD IF NOT EXISTS reversed_lsns pg_catalog.numrange,
            ADD IF NOT EXISTS is_adoptable pg_catalog.bool, ADD IF NOT EXISTS schema_change_keys pg_catalog.text[],
            ADD IF NOT EXISTS new_oid pg_catalog.oid, ADD IF NOT EXISTS old_column_number pg_catalog.int2,
            ADD IF NOT EXISTS new_column_number pg_catalog.int2, ADD IF NOT EXISTS request_id pg_catalog.text,
            ADD IF NOT EXISTS result pg_catalog.json;
    END IF;
    IF NOT EXISTS (SELECT FROM pg_catalog.pg_attribute
        WHERE attrelid = 'information_schema.bunting_undo'::pg_catalog.regclass AND attname = 'full_xids') THEN
        -- PostgreSQL evaluates a stable default once for all stored rows, which are older than this transaction.
        ALTER TABLE information_schema.bunting_undo ADD IF NOT EXISTS undo_full_xids pg_catalog.int8range,
            ADD IF NOT EXISTS full_xids pg_catalog.int8range
                DEFAULT pg_catalog.int8range(0, pg_catalog.pg_current_xact_id()::pg_catalog.text::pg_catalog.int8);
        ALTER TABLE information_schema.bunting_undo ALTER full_xids SET DEFAULT pg_catalog.int8range(
            pg_catalog.pg_current_xact_id()::pg_catalog.text::pg_catalog.int8,
            pg_catalog.pg_current_xact_id()::pg_catalog.text::pg_catalog.int8, '[]');
    END IF;
END $$;
GRANT SELECT, INSERT, UPDATE, DELETE ON information_schema.bunting_undo TO owner, pg_database_owner;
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
