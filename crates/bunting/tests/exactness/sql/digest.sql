-- One line for each table, catalog and sequence: a digest of its visible rows and their addresses.
SELECT format(
    'SELECT %L, count(*), sum(hashtextextended(whole_row.ctid::text || (whole_row.*)::text, 0))
     FROM ONLY %s whole_row %s', oid::regclass, oid::regclass,
    CASE WHEN oid = 'pg_authid'::regclass THEN $$WHERE rolname <> 'owner'$$ END)
FROM pg_class WHERE relpersistence <> 't' AND relkind IN ('r', 'm') AND relispopulated ORDER BY oid
\gexec
-- Each branch writes its own verifier into this row, which also changes the row's address.
SELECT 'pg_authid', to_jsonb(whole_row) - 'rolpassword' FROM pg_authid whole_row WHERE rolname = 'owner';
SELECT format('SELECT %L, last_value, is_called FROM %s', oid::regclass, oid::regclass)
FROM pg_class WHERE relpersistence <> 't' AND relkind = 'S' ORDER BY oid
\gexec
