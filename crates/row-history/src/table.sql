-- The table $1 and its partitions, the table itself first.
WITH RECURSIVE tree (oid) AS (
    SELECT $1::int8::oid
    UNION ALL
    SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = tree.oid
    JOIN pg_class c ON c.oid = inhrelid AND c.relispartition
)
SELECT c.oid::int8, c.oid::regclass::text AS name,
    (SELECT oid::int8 FROM pg_database WHERE datname = current_database()) AS database,
    c.relkind = 'p' AS is_partitioned,
    c.relkind = 'p' OR c.relpersistence = 'p' AND c.relam = 2 AS is_logged_heap,
    c.relfilenode::int8 AS file_number,
    pg_relation_size(c.oid) AS byte_count,
    (SELECT json_build_object('oid', t.oid::int8, 'file_number', t.relfilenode::int8,
            'index_oid', i.oid::int8, 'index_file_number', i.relfilenode::int8)
        FROM pg_class t JOIN pg_index ON indrelid = t.oid AND indisvalid JOIN pg_class i ON i.oid = indexrelid
        WHERE t.oid = c.reltoastrelid LIMIT 1) AS toast,
    (SELECT coalesce(json_agg(a ORDER BY number), '[]') FROM (
        SELECT attnum AS number, attname AS name, quote_ident(attname) AS quoted_name, attisdropped AS is_dropped,
            json_build_object('length', attlen,
                'alignment', CASE attalign WHEN 'c' THEN 1 WHEN 's' THEN 2 WHEN 'i' THEN 4 ELSE 8 END) AS layout,
            coalesce(base.oid::int8, 0) AS type_oid, coalesce(format_type(base.oid, -1), '') AS type_name,
            CASE WHEN attcollation <> 0 THEN 'COLLATE ' || attcollation::regcollation ELSE '' END AS collation,
            coalesce((base.typtype = 'e' OR base.oid = ANY ('{bool, bytea, date, int2, int4, int8, oid, text,
                    timestamp, timestamptz, uuid, varchar}'::regtype[]))
                AND NOT EXISTS (SELECT FROM pg_collation WHERE oid = attcollation AND NOT collisdeterministic),
                false) AS has_unique_bytes,
            CASE WHEN atthasmissing THEN encode(bunting_pack(attmissingval), 'hex') END AS missing_array,
            (SELECT format('(%s)::%s', pg_get_expr(adbin, adrelid), format_type(atttypid, atttypmod))
                FROM pg_attrdef WHERE attgenerated = 'v' AND adrelid = attrelid AND adnum = attnum) AS expression
        FROM pg_attribute LEFT JOIN LATERAL (
            WITH RECURSIVE chain AS (
                SELECT oid, typtype, typbasetype FROM pg_type WHERE oid = atttypid
                UNION ALL
                SELECT t.oid, t.typtype, t.typbasetype FROM chain JOIN pg_type t ON t.oid = chain.typbasetype)
            SELECT * FROM chain WHERE typbasetype = 0) base ON true
        WHERE attrelid = c.oid AND attnum > 0) a) AS columns,
    (SELECT coalesce(json_agg(i ORDER BY oid), '[]') FROM (
        SELECT indexrelid::int8 AS oid, i.relfilenode::int8 AS file_number, indisunique AS is_unique,
            -- A column has the number 0 unless the index stores its values in their default order.
            (SELECT json_agg(json_build_object(
                    'number', CASE WHEN opcdefault AND a.atttypid = stored.atttypid
                        AND a.attcollation = indcollation[n] THEN a.attnum ELSE 0 END,
                    'is_descending', indoption[n] & 1 <> 0, 'has_nulls_first', indoption[n] & 2 <> 0) ORDER BY n)
                FROM generate_series(0, indnkeyatts - 1) n
                JOIN pg_opclass o ON o.oid = indclass[n]
                JOIN pg_attribute stored ON stored.attrelid = indexrelid AND stored.attnum = n + 1
                LEFT JOIN pg_attribute a ON a.attrelid = indrelid AND a.attnum = indkey[n]) AS columns
        FROM pg_index JOIN pg_class i ON i.oid = indexrelid
        WHERE indrelid = c.oid AND i.relam = 403 AND indisvalid AND indisready AND indpred IS NULL) i) AS indexes
FROM tree JOIN pg_class c USING (oid)
ORDER BY c.oid <> $1::int8::oid, c.oid
