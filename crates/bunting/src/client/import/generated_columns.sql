-- Prints "CHECKSUM NAME" for each stored generated column. Each value is hashed with its row's primary key, or else
-- with the expression's inputs. The variable `encoding` is that of the stored text.
-- If `is_included`, it reads only the tables `table_ids`, and otherwise all others.
\encoding SQL_ASCII
SET search_path = pg_catalog; SET statement_timeout = 0; SET lock_timeout = 0; SET quote_all_identifiers = off;
SET DateStyle = ISO; SET IntervalStyle = postgres; SET TimeZone = UTC; SET extra_float_digits = 3; SET bytea_output = hex;
SELECT format(
  $$SELECT concat(sum(('x' || left(encode(sha256(convert(convert_to(ROW(%s)::text, %L), %L, 'UTF8')), 'hex'), 16))::bit(64)::int8), ' ', %L) FROM ONLY %s$$,
  (SELECT string_agg(quote_ident(attname), ', ' ORDER BY convert(convert_to(attname, getdatabaseencoding()), :'encoding', 'UTF8'))
   FROM pg_attribute WHERE attrelid = adrelid
     AND (attnum = adnum OR coalesce(attnum = ANY (conkey), attnum > 0 AND adbin::text ~ format(':varattno %s ', attnum)))),
  getdatabaseencoding(), :'encoding',
  encode(convert(convert_to(concat_ws('.', nspname, relname, attname), getdatabaseencoding()), :'encoding', 'UTF8'), 'escape'),
  adrelid::regclass)
FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
JOIN pg_class c ON c.oid = adrelid JOIN pg_namespace n ON n.oid = relnamespace
LEFT JOIN pg_constraint ON conrelid = adrelid AND contype = 'p'
WHERE attgenerated = 's' AND relkind = 'r' AND nspname !~ '^pg_|^information_schema$' AND (c.oid = ANY (:'table_ids')) = :is_included
  AND c.oid NOT IN (SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'e') \gexec
