-- Reverses stop_sequences.sql for some sequences. The caller replaces the names in braces.
DO $$
DECLARE
  item record;
BEGIN
  -- These precede all DDL, whose event triggers may need them. No rollback reverses this setval, so a repetition
  -- must skip a sequence that has left its limit.
  FOR item IN SELECT * FROM ({saved}) sequences WHERE NOT is_narrowed LOOP
    EXECUTE format('SELECT setval(%L, last_value, is_called) FROM %s WHERE (SELECT last_value = %s AND is_called FROM %1$s)',
      item.original, item.saved, item.bound);
  END LOOP;
  FOR item IN {saved} LIMIT {batch_size} LOOP
    EXECUTE format('ALTER SEQUENCE %s %s', item.original, item.options);
    IF item.is_narrowed THEN
      EXECUTE format('SELECT setval(%L, last_value, is_called) FROM %s', item.original, item.saved);
    END IF;
    EXECUTE format('DROP SEQUENCE %s', item.saved);
  END LOOP;
END$$
