-- A publication FOR ALL TABLES has every table with an OID from 16384 on, but no subscriber has the ledger.
-- No command chooses an OID, so this changes the catalogs. The file, and with it each row's xmin, stays.
-- PostgreSQL keeps a relation cached until the transaction that created it ends.
COMMIT;
BEGIN ISOLATION LEVEL READ COMMITTED;
LOCK pg_catalog.pg_parameter_acl IN SHARE UPDATE EXCLUSIVE MODE;
DO $$
DECLARE
    class_oid CONSTANT pg_catalog.oid := 'pg_catalog.pg_class'::pg_catalog.regclass;
    old_oid pg_catalog.oid := 'information_schema.bunting_undo'::pg_catalog.regclass;
    -- initdb assigns its OIDs upward from 12000, and ends far below this one.
    new_oid CONSTANT pg_catalog.oid := 16383;
BEGIN
    IF old_oid = new_oid THEN
        RETURN;
    END IF;
    LOCK information_schema.bunting_undo;
    UPDATE pg_catalog.pg_attribute SET attrelid = new_oid WHERE attrelid = old_oid;
    UPDATE pg_catalog.pg_attrdef SET adrelid = new_oid WHERE adrelid = old_oid;
    UPDATE pg_catalog.pg_constraint SET conrelid = new_oid WHERE conrelid = old_oid;
    UPDATE pg_catalog.pg_type SET typrelid = new_oid WHERE typrelid = old_oid;
    UPDATE pg_catalog.pg_depend SET objid = new_oid WHERE classid = class_oid AND objid = old_oid;
    UPDATE pg_catalog.pg_depend SET refobjid = new_oid WHERE refclassid = class_oid AND refobjid = old_oid;
    UPDATE pg_catalog.pg_shdepend SET objid = new_oid WHERE classid = class_oid AND objid = old_oid
        AND dbid = (SELECT oid FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database());
    DELETE FROM pg_catalog.pg_statistic WHERE starelid = old_oid;
    UPDATE pg_catalog.pg_class SET oid = new_oid WHERE oid = old_oid;
END $$
