-- The unique indexes and exclusion constraints of the table with OID $1, the primary key first.
SELECT quote_ident(c.relname) AS name, indimmediate AS is_immediate, indisexclusion AS is_exclusion,
       indisvalid AS is_valid, indnullsnotdistinct AS are_nulls_equal, pg_get_expr(indpred, indrelid) AS predicate,
       substring(pg_get_indexdef(indexrelid) FROM '^(?:"[^"]*"|[^"(])*( USING .*)$') AS using_clause,
       ARRAY(SELECT json_build_object(
                 'column_number', indkey[k],
                 'expression', pg_get_indexdef(indexrelid, k + 1, false),
                 'collation_clause', coalesce(' COLLATE ' || nullif(indcollation[k], 0)::regcollation, ''),
                 'operator', (SELECT operator FROM operators WHERE oid = coalesce(
                     (SELECT conexclop[k + 1] FROM pg_constraint
                      WHERE conrelid = indrelid AND conindid = indexrelid AND conexclop IS NOT NULL),
                     -- Strategy 3 of a B-tree is equality.
                     (SELECT amopopr FROM pg_opclass JOIN pg_amop
                          ON (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3)
                      WHERE pg_opclass.oid = indclass[k]))))
             FROM generate_series(0, indnkeyatts - 1) k) AS parts
FROM pg_index JOIN pg_class c ON c.oid = indexrelid
WHERE indrelid = $1 AND (indisunique OR indisexclusion) AND indisready
ORDER BY indisprimary DESC, indexrelid
