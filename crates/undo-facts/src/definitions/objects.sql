-- The existing objects among the addresses $1 to $3, with the commands that rename and drop them. An
-- inherited object has no commands, because it follows its parent.
SELECT e.class::int8, e.oid::int8, e.sub, name, namespace::int8, rename_command, move_command, drop_command,
       (SELECT format(CASE WHEN pg_partition_root(inhrelid) IS NULL THEN 'ALTER TABLE %2$s NO INHERIT %1$s'
                           ELSE 'ALTER TABLE %s DETACH PARTITION %s' END, inhparent::regclass, identity) FROM pg_inherits
        WHERE type = 'table' AND inhrelid = e.oid AND inhseqno = 1) AS detach_command,
       -- Of a table's rows, or of the keys and values of the rows in which a column differs from its
       -- constant default.
       (SELECT format('SELECT concat(count(*), '' '', sum(hashtextextended(ROW(%s)::text, 0)), %L) FROM ONLY %s t%s',
           CASE e.sub WHEN 0 THEN 't.*' ELSE format('%I, %s', name, coalesce(
             (SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) FROM pg_index JOIN pg_attribute
                ON attrelid = indrelid AND attnum = ANY (indkey) WHERE indrelid = c.oid AND indisprimary), 'xmin')) END,
           domain_digest, c.oid::regclass, condition)
        FROM pg_class c LEFT JOIN LATERAL (
          -- A domain may refuse a cast of NULL.
          SELECT format(' WHERE %I::text IS DISTINCT FROM %s', attname, CASE WHEN is_constant THEN
                   '(' || pg_get_expr(tree, coalesce(adrelid, 0)) || ')::' || format_type(atttypid, atttypmod) || '::text' ELSE 'NULL' END),
                 -- No catalog row of the column shows a later change of its domain's default.
                 CASE WHEN is_constant AND adbin IS NULL THEN ' ' || md5(tree::text) END
          FROM pg_attribute JOIN pg_type t ON t.oid = atttypid LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum),
            LATERAL (SELECT coalesce(adbin, typdefaultbin)) d (tree),
            LATERAL (SELECT attgenerated <> '' OR tree::text !~ ':funcformat 0|SQLVALUEFUNCTION') k (is_constant)
          WHERE (attrelid, attnum) = (e.oid, e.sub)) defaults (condition, domain_digest) ON true
        WHERE (c.tableoid, c.oid) = (e.class, e.oid) AND relkind = 'r') AS digest_query,
       CASE WHEN type IN ('table', 'table column') THEN 'LOCK ' || e.oid::regclass END AS lock_command
FROM unnest($1::oid[], $2::oid[], $3::int[]) e (class, oid, sub), pg_identify_object(class, oid, sub) i (type, schema, local_name, identity),
  concat(upper(replace(type, 'statistics object', 'statistics')), ' ', identity) target, LATERAL (
  SELECT nspname AS name, NULL::oid AS namespace, format('ALTER %s RENAME', target) AS rename_command,
         NULL AS move_command, 'DROP ' || target AS drop_command
  FROM pg_namespace n WHERE (n.tableoid, n.oid) = (e.class, e.oid)
  UNION ALL
  SELECT name, namespace, format('ALTER %s RENAME', target), 'ALTER ' || target, 'DROP ' || target FROM (
    SELECT tableoid, oid, typname, typnamespace FROM pg_type
    WHERE typarray <> 0 AND NOT EXISTS (SELECT FROM pg_class WHERE oid = typrelid AND relkind <> 'c')
    UNION ALL SELECT tableoid, oid, proname, pronamespace FROM pg_proc
    UNION ALL SELECT tableoid, oid, stxname, stxnamespace FROM pg_statistic_ext) o (class, oid, name, namespace)
  WHERE (o.class, o.oid) = (e.class, e.oid)
  UNION ALL
  SELECT relname, relnamespace, format('ALTER %s RENAME', target),
         CASE WHEN type <> 'index' AND objid IS NULL THEN 'ALTER ' || target END,
         CASE WHEN deptype = 'i' THEN (SELECT format('ALTER TABLE %s ALTER %I DROP IDENTITY', attrelid::regclass, attname)
                                       FROM pg_attribute WHERE (attrelid, attnum) = (refobjid, refobjsubid))
              WHEN type <> 'index' OR NOT relispartition THEN 'DROP ' || target END
  FROM pg_class c LEFT JOIN sequence_owners ON objid = c.oid
  WHERE (c.tableoid, c.oid, 0) = (e.class, e.oid, e.sub) AND relkind <> 'c'
  UNION ALL
  SELECT name, NULL, prefix || format(' RENAME %s %I', keyword, name), NULL, prefix || format(' DROP %s %I', keyword, name) FROM (
    SELECT attname, 'COLUMN', CASE attinhcount WHEN 0 THEN 'ALTER TABLE ' || attrelid::regclass END FROM pg_attribute
    WHERE (attrelid, attnum) = (e.oid, e.sub) AND NOT attisdropped AND type IN ('table column', 'view column')
    UNION ALL
    SELECT conname, 'CONSTRAINT', CASE WHEN contypid <> 0 THEN 'ALTER DOMAIN ' || contypid::regtype
                                       WHEN coninhcount = 0 THEN 'ALTER TABLE ' || conrelid::regclass END
    FROM pg_constraint k WHERE (k.tableoid, k.oid) = (e.class, e.oid)) o (name, keyword, prefix)
  UNION ALL
  SELECT name, NULL, 'ALTER ' || own_target || ' RENAME', NULL, 'DROP ' || own_target FROM (
    SELECT tableoid, oid, tgname, CASE tgparentid WHEN 0 THEN target END FROM pg_trigger
    UNION ALL SELECT tableoid, oid, polname, target FROM pg_policy) o (class, oid, name, own_target)
  WHERE (o.class, o.oid) = (e.class, e.oid)
  UNION ALL
  SELECT '', NULL, NULL, NULL, format('ALTER TABLE ONLY %s ALTER %I DROP DEFAULT', adrelid::regclass, attname)
  FROM pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE (d.tableoid, d.oid) = (e.class, e.oid)
  UNION ALL
  SELECT '', NULL, NULL, NULL, 'DROP ' || target WHERE type = 'extension' AND identity IS NOT NULL
  UNION ALL
  SELECT '', NULL, NULL, NULL, format('ALTER PUBLICATION %I DROP TABLE ONLY %s', pubname, prrelid::regclass)
  FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid WHERE (r.tableoid, r.oid) = (e.class, e.oid)
) o
