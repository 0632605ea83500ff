\encoding SQL_ASCII
-- The settings of pg_dump.
SET search_path = ''; SET DateStyle = ISO; SET IntervalStyle = postgres; SET extra_float_digits = 3;
SET synchronize_seqscans = off; SET client_min_messages = error;
SELECT count(set_config(name, CASE vartype WHEN 'bool' THEN 'off' ELSE '0' END, false)) FROM pg_settings
WHERE name IN ('row_security', 'jit', 'idle_in_transaction_session_timeout', 'transaction_timeout', 'statement_timeout', 'lock_timeout',
  'max_parallel_workers_per_gather') \gset
