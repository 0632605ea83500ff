-- The commands that give an enum its earlier labels. $1 is a JSON object with the type's `oid`, the `labels` by their OIDs,
-- and `removes_labels`. No command removes a label, so a new type then takes the name and the columns.
WITH types AS (
    SELECT t.*, format('%s.%I', typnamespace::regnamespace, typname) AS name, 'bunting_undo_' || t.oid AS temporary_name, (parameter ->> 'removes_labels')::bool AS removes_labels
    FROM CAST($1::text AS json) parameter JOIN pg_type t ON t.oid = (parameter ->> 'oid')::oid
), labels AS (
    SELECT e.*, $1::text::json -> 'labels' ->> e.oid::text AS old_label FROM types t JOIN pg_enum e ON enumtypid = t.oid
)
SELECT command FROM (
    -- Two labels may exchange their names.
    SELECT v.* FROM types, labels l, LATERAL (VALUES
        (1, format('ALTER TYPE %s RENAME VALUE %L TO %L', name, enumlabel, 'bunting_undo_' || l.oid)),
        (2, format('ALTER TYPE %s RENAME VALUE %L TO %L', name, 'bunting_undo_' || l.oid, old_label))) v
    WHERE old_label <> enumlabel
    UNION ALL
    SELECT v.* FROM types t, LATERAL (VALUES
        (3, format('ALTER TYPE %s RENAME TO %s', name, temporary_name)),
        (4, format('CREATE TYPE %s AS ENUM (%s)', name, (SELECT string_agg(quote_literal(old_label), ', ' ORDER BY enumsortorder) FROM labels))),
        (5, format('ALTER TYPE %s OWNER TO %s', name, typowner::regrole)),
        (6, format('COMMENT ON TYPE %s IS %L', name, obj_description(t.oid, 'pg_type'))),
        (9, format('DROP TYPE %s.%s', typnamespace::regnamespace, temporary_name))
        UNION ALL
        SELECT 7, format('ALTER TABLE pg_temp.%I ALTER %I TYPE text', relname, attname) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
        WHERE atttypid IN (t.oid, typarray) AND relnamespace = pg_my_temp_schema() AND relkind = 'r'
        UNION ALL
        SELECT 7, format('ALTER TABLE %s ALTER %2$I DROP DEFAULT, ALTER %2$I TYPE %3$s USING %2$I::text::%3$s', attrelid::regclass, attname,
                         concat(name, CASE atttypid WHEN typarray THEN '[]' END))
        FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
        WHERE atttypid IN (t.oid, typarray) AND attinhcount = 0 AND relkind IN ('r', 'p') AND relpersistence <> 't'
        UNION ALL
        -- That also drops the defaults of partitions and children, which may differ from their parent's.
        SELECT 8, format('ALTER TABLE ONLY %s ALTER %I SET DEFAULT %s', attrelid::regclass, attname, pg_get_expr(adbin, adrelid))
        FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
        WHERE atttypid IN (t.oid, typarray) AND relkind IN ('r', 'p') AND relpersistence <> 't') v
    WHERE removes_labels AND EXISTS (SELECT FROM labels WHERE old_label IS NULL)
) commands (rank, command) ORDER BY rank
