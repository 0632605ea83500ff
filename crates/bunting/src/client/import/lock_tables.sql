-- Locks the tables `table_ids`, takes the snapshot, and prints a JSON array of the `SequenceValue` of
-- `sequence_ids` and of extensions' configuration sequences. LOCK takes no snapshot.
-- It waits without limit for one contended table while it holds no lock. Each further wait ends
-- before the default deadlock_timeout, so that the server aborts no transaction of the application.
SELECT has_table_privilege('pg_locks', 'SELECT') AND has_function_privilege('pg_lock_status()', 'EXECUTE') AS may_read_locks \gset
-- This adds the SQLSTATE to a message.
\set VERBOSITY verbose
WITH tables AS (SELECT oid AS id FROM pg_class WHERE oid = ANY (:'table_ids'))
SELECT concat(
  'BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;',
\if :may_read_locks
  (SELECT format('LOCK ONLY %s IN ACCESS SHARE MODE;', id::regclass) FROM tables JOIN pg_locks ON relation = id
   WHERE mode = 'AccessExclusiveLock' AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
   ORDER BY random() LIMIT 1),
\endif
  'SET LOCAL lock_timeout = 200;',
  (SELECT 'LOCK ' || string_agg('ONLY ' || id::regclass, ', ') || ' IN ACCESS SHARE MODE;' FROM tables),
  -- One statement leaves the least time between the snapshot and these values, which no snapshot covers.
  'SELECT to_json(ARRAY[', (
    SELECT string_agg(format(
      $$(SELECT json_build_object('id', tableoid::int8, 'file_number', pg_relation_filenode(tableoid)::int8, 'last_value', last_value, 'is_called', is_called) FROM %s)$$,
      oid::regclass), ', ')
    FROM pg_class WHERE relkind = 'S' AND (oid = ANY (:'sequence_ids') OR oid IN (SELECT unnest(extconfig) FROM pg_extension))),
  ']::json[])') \gexec
SET LOCAL lock_timeout = 0;
\set VERBOSITY default
