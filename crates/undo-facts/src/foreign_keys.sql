-- The enforced foreign keys from or to the tables with the OIDs $1. One that is declared on or to a
-- partitioned table is listed once, without its copies for the partitions.
SELECT quote_ident(conname) AS name, confmatchtype = 'f' AS is_match_full, sides[1] AS child, sides[2] AS parent,
       to_json(c) ->> 'conperiod' IS NOT DISTINCT FROM 'true' AS has_period,
       ARRAY(SELECT json_build_object(
                 'child_operator', (SELECT operator FROM operators WHERE oid = conpfeqop[k]),
                 'parent_operator', (SELECT operator FROM operators WHERE oid = conppeqop[k]),
                 'collation_clause', (SELECT coalesce(' COLLATE ' || nullif(attcollation, 0)::regcollation, '')
                                      FROM pg_attribute WHERE (attrelid, attnum) = (confrelid, confkey[k])))
             FROM generate_subscripts(conkey, 1) k) AS parts
FROM pg_constraint c, LATERAL (SELECT ARRAY(
    SELECT json_build_object(
        'name', (pg_identify_object('pg_class'::regclass, relation, 0)).identity,
        'source', (SELECT concat(CASE WHEN relkind <> 'p' THEN 'ONLY ' END, oid::regclass) FROM pg_class WHERE oid = relation),
        'table_oids', relation::int8 || ARRAY(SELECT relid::int8 FROM pg_partition_tree(relation)),
        'column_numbers', numbers,
        'columns', ARRAY(SELECT (SELECT quote_ident(attname) FROM pg_attribute WHERE (attrelid, attnum) = (relation, number))
                         FROM unnest(numbers) number))
    FROM (VALUES (conrelid, conkey), (confrelid, confkey)) side (relation, numbers)) OFFSET 0) described (sides)
WHERE contype = 'f' AND conparentid = 0 AND (convalidated OR to_json(c) ->> 'conenforced' IS DISTINCT FROM 'false')
  AND ARRAY[conrelid, confrelid] && ($1::oid[] || ARRAY(SELECT pg_partition_ancestors(unnest($1))::oid))
ORDER BY c.oid
