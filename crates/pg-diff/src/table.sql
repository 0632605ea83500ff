-- The properties of the table named $1. A partitioned table is read with its partitions, and any
-- other table without its inheritance children.
SELECT c.oid, relkind = 'p' AS is_partitioned, format('%I', nspname) AS quoted_schema,
       ARRAY(SELECT confrelid::regclass::text FROM pg_constraint WHERE conrelid = c.oid AND contype = 'f')
           AS referenced_tables,
       ARRAY(SELECT inhparent::regclass::text FROM pg_inherits WHERE inhrelid = c.oid ORDER BY inhseqno) AS parents,
       pg_get_expr(relpartbound, c.oid) AS partition_bound,
       -- The bits of tgtype are 1 for ROW, 2 for BEFORE, 4 for INSERT and 16 for UPDATE.
       EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (tree) AND NOT tgisinternal AND tgtype & 2 = 0)
           AS has_after_trigger,
       coalesce(disable_statements, '') AS disable_statements, coalesce(enable_statements, '') AS enable_statements
FROM pg_class c
JOIN pg_namespace n ON n.oid = relnamespace,
LATERAL (SELECT c.oid || ARRAY(SELECT relid::oid FROM pg_partition_tree(c.oid))) partitions (tree),
LATERAL (
    SELECT string_agg(format(E'ALTER TABLE ONLY %s DISABLE %s;\n', relation, object), '' ORDER BY relation, object),
           string_agg(format(E'ALTER TABLE ONLY %s ENABLE %s%s;\n', relation, CASE mode WHEN 'A' THEN 'ALWAYS ' END, object),
                      '' ORDER BY relation, object)
    FROM (SELECT tgrelid::regclass, format('TRIGGER %I', tgname), tgenabled
          FROM pg_trigger WHERE tgrelid = ANY (tree) AND tgtype & 3 = 3 AND tgtype & 20 <> 0
          UNION ALL
          -- The event types are UPDATE and INSERT.
          SELECT ev_class::regclass, format('RULE %I', rulename), ev_enabled
          FROM pg_rewrite WHERE ev_class = c.oid AND is_instead AND ev_type IN ('2', '3')
         ) rewriters (relation, object, mode)
    WHERE mode IN ('O', 'A')
) statements (disable_statements, enable_statements)
WHERE relkind IN ('r', 'p') AND format('%I.%I', nspname, relname) = $1
