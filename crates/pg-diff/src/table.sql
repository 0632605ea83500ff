-- The table with the name $1. A partitioned table is read with its partitions, and any
-- other table without its inheritance children. Without a primary key, it uses its nearest ancestor's.
SELECT c.oid::int8 AS oid, c.oid::regclass AS name, relkind = 'p' AS is_partitioned,
       ARRAY(WITH RECURSIVE ancestors (relation, depth) AS (
                 SELECT c.oid, 0 UNION SELECT inhparent, depth + 1 FROM ancestors JOIN pg_inherits ON inhrelid = relation)
             SELECT (SELECT attname FROM pg_attribute WHERE (attrelid, attnum) = (conrelid, number))
             FROM (SELECT conrelid, conkey FROM ancestors JOIN pg_constraint ON conrelid = relation AND contype = 'p'
                   ORDER BY depth, conrelid LIMIT 1) primary_key, unnest(conkey) number) AS key_names,
       ARRAY(SELECT quote_ident(attname) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum) AS column_names,
       ARRAY(SELECT relid FROM pg_partition_tree(c.oid) WHERE level > 0) AS partition_names,
       EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 'v') OR named_types <> '{}' AS has_catalog_dependent_text,
       array_remove(named_types, 'aclitem') AS reference_types,
       ARRAY(SELECT json_build_object(
                 'oid', leaf.oid::int8, 'name', leaf.oid::regclass, 'is_logged', leaf.relpersistence = 'p',
                 'file', ARRAY[(SELECT oid FROM pg_database WHERE datname = current_database()), leaf.relfilenode]::int8[],
                 'block_count', pg_relation_size(leaf.oid) / current_setting('block_size')::int,
                 'column_layouts', (SELECT coalesce(json_object_agg(attname, concat(attnum, ' ', attmissingval)), '{}')
                                    FROM pg_attribute WHERE attrelid = leaf.oid AND attnum > 0 AND NOT attisdropped),
                 'partition_constraint', coalesce(pg_get_partition_constraintdef(leaf.oid), 'true'))
             FROM pg_class leaf
             WHERE leaf.oid = ANY (c.oid || ARRAY(SELECT relid::oid FROM pg_partition_tree(c.oid))) AND leaf.relkind = 'r'
            ) AS leaves
FROM pg_class c, LATERAL (SELECT ARRAY(
           WITH RECURSIVE types (oid) AS (
               SELECT c.reltype
               UNION
               SELECT unnest(ARRAY[typbasetype, typelem]
                             || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid)
                             || ARRAY(SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)))
               FROM types, LATERAL (SELECT * FROM pg_type WHERE oid = types.oid OFFSET 0) t)
           SELECT oid::regtype::text FROM types WHERE oid < 16384 AND oid::regtype::text ~ '^(reg[a-z]+|aclitem)$') AS named_types) parts
WHERE relkind IN ('r', 'p') AND c.oid = to_regclass($1)
