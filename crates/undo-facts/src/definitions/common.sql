-- Common table expressions of the other queries in this directory.
WITH RECURSIVE sequence_owners AS NOT MATERIALIZED (
  SELECT d.* FROM pg_depend d JOIN pg_sequence ON seqrelid = objid
  WHERE classid = 'pg_class'::regclass AND refclassid = classid AND deptype IN ('a', 'i')
), has_not_null_constraints AS NOT MATERIALIZED (
  -- NOT NULL is then a row of pg_constraint, from which `attnotnull` and `typnotnull` follow.
  SELECT current_setting('server_version_num')::int >= 180000
), ownerships (class, oid, sub, owner, namespace, acl, acl_kind, keyword) AS NOT MATERIALIZED (
  SELECT tableoid, oid, 0, nspowner, NULL::oid, nspacl, 'n', 'SCHEMA' FROM pg_namespace
  UNION ALL
  SELECT tableoid, oid, 0, relowner, relnamespace, relacl, CASE relkind WHEN 'S' THEN 's' ELSE 'r' END,
         CASE relkind WHEN 'S' THEN 'SEQUENCE' ELSE 'TABLE' END
  FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm', 'S')
  UNION ALL
  SELECT c.tableoid, attrelid, attnum::int, relowner, NULL, attacl, 'c', 'TABLE'
  FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE attacl IS NOT NULL
  UNION ALL
  SELECT tableoid, oid, 0, typowner, typnamespace, typacl, 'T', 'TYPE' FROM pg_type
  UNION ALL
  SELECT tableoid, oid, 0, proowner, pronamespace, proacl, 'f', 'ROUTINE' FROM pg_proc
  UNION ALL
  SELECT tableoid, oid, 0, stxowner, stxnamespace, NULL, 'c', 'STATISTICS' FROM pg_statistic_ext
  UNION ALL
  SELECT tableoid, oid, 0, extowner, NULL, NULL, 'c', NULL FROM pg_extension
  UNION ALL
  SELECT tableoid, oid, 0, defaclrole, NULL, defaclacl, 'c', NULL FROM pg_default_acl
)
