-- The columns of the table with OID $1.
SELECT attnum AS number, attname AS name, quote_ident(attname) AS quoted_name,
       atttypid::int8 AS type_oid, atttypmod AS type_modifier, attnotnull AS is_required,
       CASE WHEN attlen > 0 THEN (attlen + 7) / 8 * 8 ELSE 24 END AS inline_byte_count_max,
       pg_attribute.xmin AS version, format_type(atttypid, atttypmod) AS type_name,
       base_type, coalesce(' COLLATE ' || nullif(attcollation, 0)::regcollation, '') AS collation_clause,
       attidentity = 'a' AS is_always_identity,
       EXISTS (SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype = 'p' AND attnum = ANY (conkey))
           AS is_in_primary_key,
       CASE WHEN attgenerated <> '' THEN pg_get_expr(adbin, adrelid) END AS generation_expression,
       CASE WHEN atthasmissing THEN quote_nullable((attmissingval::text::text[])[1]) ELSE default_value END AS initial_value,
       atthasmissing AS has_missing_value, default_value,
       ARRAY(SELECT pg_get_expr(conbin, 0) FROM pg_constraint WHERE contypid = ANY (domains) AND contype = 'c'
             UNION ALL
             SELECT 'num_nulls(VALUE) = 0' FROM pg_type WHERE oid = ANY (domains) AND typnotnull) AS domain_checks,
       ARRAY(WITH RECURSIVE parts (type, part) AS (
                 SELECT atttypid, NULL::text COLLATE "C"
                 UNION
                 SELECT inner_part.* FROM parts, LATERAL (SELECT * FROM pg_type WHERE oid = type AND type >= 16384 OFFSET 0) t, LATERAL (
                     SELECT unnest(ARRAY[typbasetype, typelem]), NULL
                     UNION ALL SELECT rngsubtype, NULL FROM pg_range WHERE type IN (rngtypid, rngmultitypid)
                     UNION ALL SELECT 0, concat(e.oid, ':', enumlabel) FROM pg_enum e WHERE enumtypid = type
                     UNION ALL SELECT 0, concat(typrelid, ':', relnatts) FROM pg_class c WHERE c.oid = typrelid
                     UNION ALL SELECT a.atttypid, concat(typrelid, ':', a.attnum, ':', a.atttypid)
                               FROM pg_attribute a WHERE a.attrelid = typrelid AND a.attnum > 0) inner_part)
             SELECT part FROM parts WHERE part IS NOT NULL) AS type_parts,
       CASE WHEN seqrelid IS NOT NULL THEN json_build_object(
           'oid', seqrelid::int8, 'name', seqrelid::regclass,
           'file', ARRAY[(SELECT oid FROM pg_database WHERE datname = current_database()), pg_relation_filenode(seqrelid)]::int8[],
           'is_ascending', seqincrement > 0,
           'last_value', CASE WHEN has_sequence_privilege(seqrelid, 'SELECT') THEN pg_sequence_last_value(seqrelid) END)
       END AS sequence,
       coalesce(pg_get_expr(adbin, adrelid) !~ '^\(*nextval\(''([^'']|'''')*''(::\w+|\))*$', false) AS has_computed_default,
       CASE WHEN attgenerated <> '' AND adbin::text ~ 'funcid \d{5}' THEN d.oid::int8 END AS generation_oid
FROM pg_attribute
LEFT JOIN pg_attrdef d ON (adrelid, adnum) = (attrelid, attnum)
CROSS JOIN LATERAL (
    WITH RECURSIVE chain (type, modifier, domains) AS (
        SELECT atttypid, atttypmod, '{}'::oid[]
        UNION ALL
        SELECT typbasetype, typtypmod, domains || type
        FROM chain, LATERAL (SELECT * FROM pg_type WHERE oid = type AND typtype = 'd' OFFSET 0) domain)
    SELECT format_type(type, modifier) AS base_type, domains FROM chain ORDER BY cardinality(domains) DESC LIMIT 1
) base
LEFT JOIN LATERAL (
    SELECT seqrelid, seqincrement FROM pg_sequence JOIN (
        SELECT refobjid, 1 FROM pg_depend
        WHERE classid = 'pg_attrdef'::regclass AND objid = d.oid AND refclassid = 'pg_class'::regclass
        UNION ALL
        SELECT refobjid, 2 FROM pg_depend
        WHERE classid = 'pg_type'::regclass AND objid = atttypid AND refclassid = 'pg_class'::regclass AND d.oid IS NULL
        UNION ALL
        -- Only the root of a partition tree has the identity.
        SELECT pg_get_serial_sequence(coalesce(pg_partition_root(attrelid), attrelid::regclass)::text, attname)::regclass, 3
    ) candidates (seqrelid, precedence) USING (seqrelid)
    ORDER BY precedence LIMIT 1
) sequences ON true
CROSS JOIN LATERAL (
    SELECT CASE WHEN attgenerated <> '' THEN 'NULL'
                ELSE coalesce(pg_get_expr(adbin, adrelid), 'nextval(' || quote_literal(seqrelid::regclass) || ')',
                              (SELECT pg_get_expr(typdefaultbin, 0) FROM pg_type WHERE oid = atttypid), 'NULL') END
) defaults (default_value)
WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped
ORDER BY attnum
