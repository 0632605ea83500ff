-- Stores `settings` for this database, and prints each one that owner may not store, with the reason.
SET search_path = pg_catalog;
SELECT set_config('import.settings', :'settings', false) \gset
DO $$
DECLARE
  item record;
  failures text := '';
BEGIN
  FOR item IN SELECT * FROM json_to_recordset(current_setting('import.settings')::json) AS settings (role_name text, name text, value text) LOOP
    BEGIN
      IF item.name IN ('role', 'session_authorization', 'local_preload_libraries')
        OR item.name = 'default_transaction_read_only' AND coalesce(item.role_name, 'owner') = 'owner' THEN
        RAISE 'it could keep a role from working in the tenant';
      END IF;
      -- The value of a list is already quoted.
      EXECUTE concat('ALTER ', 'ROLE ' || quote_ident(item.role_name) || ' IN ', format('DATABASE %I SET %I TO ', current_database(), item.name),
        CASE WHEN item.name IN ('search_path', 'temp_tablespaces') THEN (
          SELECT string_agg(quote_literal(CASE WHEN part[1] ^@ '"' THEN replace(substr(part[1], 2, length(part[1]) - 2), '""', '"') ELSE part[1] END), ', ')
          FROM regexp_matches(item.value, '(?:"[^"]*")+|[^,[:space:]]+', 'g') part)
        ELSE quote_literal(item.value) END);
    EXCEPTION WHEN OTHERS THEN
      failures := concat(failures, item.name, ' of ' || item.role_name, ' (', SQLERRM, E')\n');
    END;
  END LOOP;
  PERFORM set_config('import.settings', failures, false);
END$$;
SELECT line FROM regexp_split_to_table(current_setting('import.settings'), E'\n') line WHERE line <> ''
