-- The commands that give a table the columns and constraints which its partitioned table has gained
-- since it was a partition. $1 is a JSON array of both names. $2 is a JSON object with the expressions for the values
-- of the rows, by either table's OID and column name.
WITH tables AS (SELECT ($1::text::json ->> 0)::regclass AS child, to_regclass($1::text::json ->> 1) AS parent)
SELECT format('ALTER TABLE %s %s', child, action) FROM tables, LATERAL (
  SELECT attnum AS number, concat_ws(' ', 'ADD', quote_ident(attname), format_type(atttypid, atttypmod),
      'COLLATE ' || nullif(attcollation, 0)::regcollation, CASE WHEN attnotnull THEN 'NOT NULL' END,
      CASE attgenerated
        WHEN '' THEN 'DEFAULT (' || coalesce(
            $2::text::json -> child::oid::text ->> attname::text,
            $2::text::json -> parent::oid::text ->> attname::text,
            (SELECT quote_literal((p.attmissingval::text::text[])[1]) FROM (SELECT relid FROM pg_partition_tree(parent) UNION ALL SELECT parent) tree
               JOIN pg_attribute p ON (p.attrelid, p.attname) = (relid, a.attname) WHERE p.atthasmissing LIMIT 1),
            expression)
          -- Within one statement, PostgreSQL drops a default before it adds the column.
          || format('); ALTER TABLE %s ALTER %I ', child, attname) || coalesce('SET DEFAULT ' || expression, 'DROP DEFAULT')
        ELSE format('GENERATED ALWAYS AS (%s) %s', expression, CASE attgenerated WHEN 's' THEN 'STORED' END) END) AS action
  FROM pg_attribute a LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum), pg_get_expr(adbin, adrelid) expression
  WHERE attrelid = parent AND attnum > 0 AND NOT attisdropped
    AND attname NOT IN (SELECT attname FROM pg_attribute WHERE attrelid = child)
  UNION ALL
  SELECT NULL, format('ALTER %I SET NOT NULL', attname) FROM pg_attribute p JOIN pg_attribute c USING (attname)
  WHERE (p.attrelid, c.attrelid) = (parent, child) AND p.attnotnull AND NOT c.attnotnull
  UNION ALL
  SELECT NULL, format('ADD CONSTRAINT %I %s', conname, pg_get_constraintdef(oid)) FROM pg_constraint
  WHERE conrelid = parent AND contype = 'c' AND conname NOT IN (SELECT conname FROM pg_constraint WHERE conrelid = child)
) actions ORDER BY number
