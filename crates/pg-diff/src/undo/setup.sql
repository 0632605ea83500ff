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
