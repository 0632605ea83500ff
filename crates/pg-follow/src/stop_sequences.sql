-- Stops some of the sequences that can still issue values. The caller replaces the names in braces.
--
-- ALTER SEQUENCE ... NO CYCLE waits for the transactions that have called nextval, blocks later calls, and gives the
-- sequence a new file, so a rollback also reverses the setval that follows.
--
-- A sequence's limits close around its current value, which also holds against the application's own setval. An event
-- trigger may need a sequence for each DDL statement, including the one that would widen those limits again. If the caller
-- cannot disable it, the sequences therefore jump to their existing limits, all in one transaction and after its last DDL statement.
DO $$
DECLARE
  has_event_triggers bool := EXISTS (SELECT FROM {event_triggers});
  batch pg_sequence[] := ARRAY(
    SELECT s FROM pg_sequence s WHERE seqrelid IN ({unstopped})
    ORDER BY seqrelid LIMIT CASE WHEN NOT has_event_triggers THEN {batch_size} END);
  item pg_sequence;
  bound int8;
  readers text;
BEGIN
  FOREACH item IN ARRAY batch LOOP
    EXECUTE format('ALTER SEQUENCE %s NO CYCLE; CREATE SEQUENCE {schema}.saved_%s INCREMENT %s MINVALUE %s MAXVALUE %s START %s %s',
      item.seqrelid::regclass, item.seqrelid, item.seqincrement, item.seqmin, item.seqmax, item.seqstart,
      CASE WHEN item.seqcycle THEN 'CYCLE' END);
    -- pg_dump reads every sequence, so the role of a backup needs the copy too.
    SELECT string_agg(DISTINCT CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END, ', ') INTO readers
    FROM pg_class, aclexplode(nullif(coalesce(relacl, acldefault('s', relowner)), '{}'))
    WHERE oid = item.seqrelid AND privilege_type = 'SELECT' AND pg_get_userbyid(grantee) <> current_user;
    IF readers IS NOT NULL THEN
      EXECUTE format('GRANT SELECT ON {schema}.saved_%s TO %s', item.seqrelid, readers);
    END IF;
  END LOOP;
  FOREACH item IN ARRAY batch LOOP
    EXECUTE format('SELECT setval(%L, last_value, is_called) FROM %s', '{schema}.saved_' || item.seqrelid, item.seqrelid::regclass)
      INTO bound;
    IF has_event_triggers THEN
      bound := CASE WHEN item.seqincrement > 0 THEN item.seqmax ELSE item.seqmin END;
    ELSE
      -- MINVALUE must be less than MAXVALUE.
      bound := CASE WHEN item.seqincrement > 0 THEN greatest(bound, item.seqmin + 1) ELSE least(bound, item.seqmax - 1) END;
      EXECUTE format('ALTER SEQUENCE %s MINVALUE %s MAXVALUE %s START %4$s RESTART %4$s', item.seqrelid::regclass,
        bound - (item.seqincrement > 0)::int, bound + (item.seqincrement < 0)::int, bound);
    END IF;
    PERFORM setval(item.seqrelid, bound);
  END LOOP;
END$$
