-- Lists each stopped sequence, the copy of its earlier state, and the options of ALTER SEQUENCE that restore it.
-- The caller replaces the name in braces with a regular expression for the schemas of imports.
SELECT original.seqrelid::regclass AS original, saved.seqrelid::regclass AS saved,
  format('MINVALUE %s MAXVALUE %s START %s %s', saved.seqmin, saved.seqmax, saved.seqstart,
    CASE WHEN saved.seqcycle THEN 'CYCLE' ELSE 'NO CYCLE' END) AS options,
  CASE WHEN saved.seqincrement > 0 THEN saved.seqmax ELSE saved.seqmin END AS bound,
  (original.seqmin, original.seqmax) <> (saved.seqmin, saved.seqmax) AS is_narrowed
FROM pg_sequence saved JOIN pg_class c ON c.oid = saved.seqrelid JOIN pg_namespace n ON n.oid = relnamespace
JOIN pg_sequence original ON relname = 'saved_' || original.seqrelid
WHERE nspname ~ '^{schema}$'
