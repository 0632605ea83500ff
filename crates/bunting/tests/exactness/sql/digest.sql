-- One line for each table, catalog and sequence: a digest of its visible rows and their addresses.
-- The planner evaluates index expressions, and one in the regression suite asserts that its caller is the table's owner.
SET plpgsql.check_asserts = off;
SELECT format(
    'SELECT %L, count(*), sum(hashtextextended(whole_row.ctid::text || (whole_row.*)::text, 0))
     FROM ONLY %s whole_row', oid::regclass, oid::regclass)
FROM pg_class WHERE relpersistence <> 't' AND relkind IN ('r', 'm') AND relispopulated ORDER BY oid
\gexec
SELECT format('SELECT %L, last_value, is_called FROM %s', oid::regclass, oid::regclass)
FROM pg_class WHERE relpersistence <> 't' AND relkind = 'S' ORDER BY oid
\gexec
