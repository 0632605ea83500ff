-- The columns of the table with OID $1. A table without a primary key uses its nearest ancestor's.
WITH RECURSIVE ancestors (relation, depth) AS (
    SELECT $1::oid, 0
    UNION
    SELECT inhparent, depth + 1 FROM ancestors JOIN pg_inherits ON inhrelid = relation
), primary_key AS (
    SELECT conrelid, conkey FROM ancestors JOIN pg_constraint ON conrelid = relation AND contype = 'p'
    ORDER BY depth, conrelid LIMIT 1
)
SELECT attname::text AS name, format('%I', attname) AS quoted_name,
       format_type(atttypid, atttypmod) AS type_name, attnotnull AS is_required, attinhcount > 0 AS is_inherited,
       nullif(attcollation, typcollation)::regcollation::text AS collation,
       CASE attgenerated WHEN 's' THEN pg_get_expr(adbin, adrelid) END AS generation_expression,
       (SELECT array_position(conkey, k.attnum)
        FROM primary_key JOIN pg_attribute k ON k.attrelid = conrelid AND k.attname = a.attname) AS key_position,
       seqrelid::regclass::text AS sequence_name, seqincrement > 0 AS is_ascending,
       CASE WHEN has_sequence_privilege(seqrelid, 'SELECT') THEN pg_sequence_last_value(seqrelid) END AS last_value
FROM pg_attribute a
JOIN pg_type ON pg_type.oid = atttypid
LEFT JOIN pg_attrdef d ON (adrelid, adnum) = (attrelid, attnum)
LEFT JOIN LATERAL (
    SELECT seqrelid, seqincrement FROM pg_sequence
    WHERE seqrelid IN (
        SELECT refobjid FROM pg_depend
        WHERE classid = 'pg_attrdef'::regclass AND objid = d.oid AND refclassid = 'pg_class'::regclass
        UNION ALL
        SELECT pg_get_serial_sequence(attrelid::regclass::text, attname)::regclass WHERE attidentity <> '')
    LIMIT 1
) sequences ON true
WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped
ORDER BY attnum
