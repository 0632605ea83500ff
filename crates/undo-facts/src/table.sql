-- The properties of the table with OID $1, which has rows of its own.
SELECT c.oid::int8 AS oid, relfilenode::int8 AS filenode, relispartition AS is_partition, relowner::regrole AS owner,
       relnatts AS last_column_number,
       (pg_identify_object(c.tableoid, c.oid, 0)).identity AS name,
       (pg_identify_object(c.tableoid, coalesce(pg_partition_root(c.oid), c.oid), 0)).identity AS root_name,
       ARRAY(SELECT json_build_object('description', format('check constraint %I', conname),
                                      'expression', pg_get_expr(conbin, conrelid),
                                      'invalid_name', CASE WHEN NOT convalidated THEN conname END)
             FROM pg_constraint k WHERE conrelid = c.oid AND contype = 'c'
               AND (convalidated OR to_json(k) ->> 'conenforced' IS DISTINCT FROM 'false')
             UNION ALL
             SELECT json_build_object('description', 'the partition constraint', 'expression', expression)
             FROM pg_get_partition_constraintdef(c.oid) expression WHERE expression IS NOT NULL) AS checks,
       ARRAY(SELECT json_build_object('object', object, 'mode', CASE mode WHEN 'A' THEN 'ALWAYS' ELSE 'REPLICA' END)
             FROM (SELECT format('TRIGGER %I', tgname), tgenabled FROM pg_trigger WHERE tgrelid = c.oid
                   UNION ALL
                   SELECT format('RULE %I', rulename), ev_enabled FROM pg_rewrite WHERE ev_class = c.oid
                  ) objects (object, mode)
             WHERE mode IN ('A', 'R')) AS replica_triggers
FROM pg_class c WHERE c.oid = $1 AND relkind = 'r'
