-- The statements that recreate the entries with the catalogs $4 and the addresses $1 to $3. Ranks
-- below 50 precede the rows. A field's name as the catalog, such as `attnotnull`, stands for that part of an existing object.
, entries AS (
  SELECT e.*, identity, type FROM unnest($1::oid[], $2::oid[], $3::int[], $4::text[]) e (class, oid, sub, catalog),
    pg_identify_object(class, oid, sub)
), columns AS NOT MATERIALIZED (
  SELECT a.*, typstorage, attnotnull AND NOT (TABLE has_not_null_constraints) AS needs_not_null,
         concat_ws(' ', quote_ident(attname), format_type(atttypid, atttypmod),
           'COLLATE ' || nullif(attcollation, typcollation)::regcollation,
           (SELECT format('GENERATED ALWAYS AS (%s) %s', pg_get_expr(adbin, adrelid),
                          CASE attgenerated WHEN 's' THEN 'STORED' ELSE 'VIRTUAL' END)
            FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum AND attgenerated <> '')) AS definition,
         format('ALTER TABLE ONLY %s ALTER %I', attrelid::regclass, attname) AS alter_column,
         -- A domain's default and constraints would apply to the empty column, so it is filled as the base type.
         -- That fails if a child table needs the domain.
         CASE WHEN typtype = 'd' AND attgenerated = '' AND (typnotnull OR typdefaultbin IS NOT NULL OR NOT EXISTS (
           SELECT FROM pg_inherits JOIN pg_attribute child ON child.attrelid = inhrelid
           WHERE inhparent = a.attrelid AND child.attname = a.attname AND child.attislocal
           UNION ALL SELECT FROM pg_depend
           WHERE (classid, refclassid, refobjid, refobjsubid) = ('pg_proc'::regclass, 'pg_class'::regclass, a.attrelid, a.attnum))) THEN (
           WITH RECURSIVE chain (type, modifier, depth) AS (
             SELECT t.typbasetype, t.typtypmod, 0
             UNION ALL SELECT d.typbasetype, d.typtypmod, depth + 1 FROM chain JOIN pg_type d ON d.oid = chain.type AND d.typtype = 'd')
           SELECT format_type(chain.type, modifier) FROM chain ORDER BY depth DESC LIMIT 1) END AS base_type,
         ' COLLATE ' || nullif(attcollation, 0)::regcollation AS collation_clause,
         CASE WHEN typnotnull OR attnotnull AND NOT atthasdef THEN coalesce(
           (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum),
           pg_get_expr(typdefaultbin, 0)) END AS required_default
  FROM pg_attribute a JOIN pg_type t ON t.oid = atttypid WHERE attnum > 0
), late_routines (oid) AS (
  -- These need a column that has its domain only after the rows.
  SELECT objid FROM entries e JOIN columns ON (attrelid, attnum) = (e.oid, e.sub)
    JOIN pg_depend ON (classid, refclassid, refobjid, refobjsubid) = ('pg_proc'::regclass, e.class, e.oid, e.sub)
  WHERE catalog = 'pg_attribute' AND base_type IS NOT NULL AND attrelid NOT IN (SELECT oid FROM entries WHERE catalog = 'pg_class')
  UNION SELECT objid FROM late_routines JOIN pg_depend ON (classid, refclassid, refobjid) = ('pg_proc'::regclass, 'pg_proc'::regclass, oid)
)
SELECT e.class::int8, e.oid::int8, e.sub, e.catalog, s.* FROM entries e, LATERAL (
  SELECT 10 AS rank, 'definition' AS kind, 'CREATE SCHEMA ' || identity AS text WHERE catalog = 'pg_namespace'
  UNION ALL
  SELECT 15, 'definition', format('SET LOCAL ROLE %s; CREATE EXTENSION %I SCHEMA %s VERSION %L; SET LOCAL ROLE NONE',
                                  extowner::regrole, extname, extnamespace::regnamespace, extversion)
  FROM pg_extension x WHERE catalog = 'pg_extension' AND x.oid = e.oid
  UNION ALL
  -- A tenant may have changed any row of a configuration table, such as spatial_ref_sys.
  SELECT 16, 'query', format('SELECT format(%L, %L, %2$L, array_agg(t.*)) FROM %2$s t',
      'DELETE FROM %1$s;' || chr(10) || 'INSERT INTO %1$s SELECT * FROM unnest(%3$L::%2$s[])', c.oid::regclass)
  FROM pg_extension x JOIN pg_class c ON c.oid = ANY (extconfig)
  WHERE catalog = 'pg_extension' AND x.oid = e.oid AND relkind = 'r'
  UNION ALL
  SELECT 92, 'definition', concat(format('ALTER PUBLICATION %I ADD TABLE ONLY %s', pubname, prrelid::regclass),
      (SELECT ' (' || string_agg(quote_ident(attname), ', ') || ')' FROM pg_attribute WHERE attrelid = prrelid AND attnum = ANY (prattrs)),
      ' WHERE (' || pg_get_expr(prqual, prrelid) || ')')
  FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid WHERE catalog = 'pg_publication_rel' AND r.oid = e.oid
  UNION ALL
  SELECT 20, 'definition', CASE typtype
      WHEN 'e' THEN format('CREATE TYPE %s AS ENUM (%s)', identity,
        (SELECT string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = t.oid))
      WHEN 'c' THEN format('CREATE TYPE %s AS (%s)', identity,
        (SELECT string_agg(definition, ', ' ORDER BY attnum) FROM columns WHERE attrelid = typrelid))
      WHEN 'd' THEN concat_ws(' ', 'CREATE DOMAIN', identity, 'AS', format_type(typbasetype, typtypmod),
        'COLLATE ' || nullif(typcollation, 0)::regcollation, 'DEFAULT (' || pg_get_expr(typdefaultbin, 0) || ')',
        CASE WHEN typnotnull AND NOT (TABLE has_not_null_constraints) THEN 'NOT NULL' END) END
  FROM pg_type t WHERE catalog = 'pg_type' AND t.oid = e.oid
  UNION ALL
  -- A function's body has no recorded dependencies, so all other functions precede the rows.
  SELECT CASE WHEN p.oid IN (TABLE late_routines) THEN 52 ELSE 48 END, 'definition', regexp_replace(pg_get_functiondef(p.oid), '^CREATE OR REPLACE', 'CREATE')
  FROM pg_proc p JOIN pg_language l ON l.oid = prolang
  WHERE catalog = 'pg_proc' AND p.oid = e.oid AND prokind <> 'a' AND lanpltrusted
  UNION ALL
  SELECT v.* FROM pg_sequence LEFT JOIN sequence_owners ON objid = seqrelid
    LEFT JOIN columns ON attrelid = refobjid AND attnum = refobjsubid,
    format('INCREMENT %s MINVALUE %s MAXVALUE %s START %s CACHE %s%s', seqincrement, seqmin, seqmax, seqstart, seqcache,
           CASE WHEN seqcycle THEN ' CYCLE' END) options,
    LATERAL (VALUES
      (30, 'definition', CASE WHEN deptype IS DISTINCT FROM 'i' THEN
         format('CREATE SEQUENCE %s AS %s %s', identity, seqtypid::regtype, options) END),
      (58, 'definition', CASE deptype WHEN 'i' THEN format('%s ADD GENERATED %s AS IDENTITY (SEQUENCE NAME %s %s)',
         format('ALTER TABLE %s ALTER %I', attrelid::regclass, attname),
         CASE attidentity WHEN 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END, identity, options) END),
      (CASE deptype WHEN 'i' THEN 59 ELSE 31 END, 'query', format(
         'SELECT format(''SELECT FROM setval(%%L, %%s, %%L)'', %L, last_value, is_called) FROM %s', identity, identity)),
      (94, 'property', CASE deptype WHEN 'a' THEN
         format('ALTER SEQUENCE %s OWNED BY %s.%I', identity, attrelid::regclass, attname) END)) v
  WHERE catalog = 'pg_class' AND seqrelid = e.oid
  UNION ALL
  SELECT v.* FROM pg_class c,
    LATERAL (SELECT ' WITH (' || string_agg(format('%s%s = %L', prefix, option_name, option_value), ', ') || ')' AS options
      FROM (VALUES ('', reloptions), ('toast.', (SELECT reloptions FROM pg_class WHERE oid = c.reltoastrelid))) o (prefix, list),
        pg_options_to_table(list)) o,
    LATERAL (VALUES
      (40, 'definition', CASE WHEN relkind IN ('r', 'p') THEN format('CREATE TABLE %s (%s)%s%s', identity,
         (SELECT string_agg(concat(E'\n  ', definition, CASE WHEN needs_not_null THEN ' NOT NULL' END), ',' ORDER BY attnum)
          FROM columns WHERE attrelid = c.oid), ' PARTITION BY ' || pg_get_partkeydef(c.oid), options) END),
      (80, 'definition', format(E'CREATE %s %s%s AS\n', upper(type), identity, options) || rtrim(pg_get_viewdef(c.oid), ';')
         || CASE relkind WHEN 'm' THEN ' WITH NO DATA' ELSE '' END),
      (97, 'property', CASE WHEN relkind = 'm' AND relispopulated THEN 'REFRESH MATERIALIZED VIEW ' || identity END),
      (90, 'property', format('ALTER TABLE %s ', identity) || nullif(concat_ws(', ',
         CASE WHEN relrowsecurity THEN 'ENABLE ROW LEVEL SECURITY' END,
         CASE WHEN relforcerowsecurity THEN 'FORCE ROW LEVEL SECURITY' END,
         CASE WHEN relkind IN ('r', 'p') THEN 'REPLICA IDENTITY ' || CASE relreplident WHEN 'f' THEN 'FULL' WHEN 'n' THEN 'NOTHING' END END), ''))) v
  WHERE catalog = 'pg_class' AND c.oid = e.oid AND relkind IN ('r', 'p', 'v', 'm') AND relpersistence = 'p'
  UNION ALL
  SELECT v.rank, v.kind, v.text FROM columns JOIN pg_class c ON c.oid = attrelid,
    LATERAL (SELECT attrelid NOT IN (SELECT oid FROM entries WHERE catalog = 'pg_class') AS has_table) t,
    -- ALTER TYPE resets these options.
    LATERAL (SELECT CASE WHEN has_table AND (base_type IS NOT NULL OR attgenerated <> '') THEN 52 ELSE 46 END) r (storage_rank),
    LATERAL (VALUES
      ('pg_attribute', CASE attgenerated WHEN '' THEN 45 ELSE 51 END, 'definition',
       CASE WHEN has_table AND attinhcount = 0 AND relkind IN ('r', 'p') THEN
         format('ALTER TABLE %s ADD COLUMN %s', attrelid::regclass,
                coalesce(quote_ident(attname) || ' ' || base_type || coalesce(collation_clause, ''), definition)) END),
      ('pg_attribute', 50, 'property', CASE WHEN has_table AND attinhcount = 0 AND relkind IN ('r', 'p') AND base_type IS NOT NULL THEN
         format('ALTER TABLE %s ALTER %I TYPE %s%s%s', attrelid::regclass, attname, format_type(atttypid, atttypmod), collation_clause,
                format(' USING coalesce(%I, (', attname) || required_default || ')::' || base_type || ')') END),
      -- A child table that was created since inherits the default.
      ('pg_attribute', 53, 'property', CASE WHEN has_table AND attinhcount = 0 AND attgenerated = '' AND NOT EXISTS (
         SELECT FROM pg_attribute child WHERE child.attname = columns.attname AND child.attislocal AND child.attinhcount > 0) THEN (
         SELECT format('ALTER TABLE %s ALTER %I SET DEFAULT %s', attrelid::regclass, attname, pg_get_expr(adbin, adrelid))
         FROM pg_attrdef WHERE (adrelid, adnum) = (attrelid, attnum)) END),
      ('pg_attribute', 54, 'property', CASE WHEN has_table AND attinhcount > 0 AND NOT atthasdef AND attidentity = '' THEN
         alter_column || ' DROP DEFAULT' END),
      -- Rows that were inserted without the column.
      ('pg_attribute', 56, 'default', CASE WHEN has_table AND attnotnull AND atthasdef AND attgenerated = '' AND NOT EXISTS (
         SELECT FROM pg_constraint WHERE (conrelid, contype, conkey[1]) = (attrelid, 'n', attnum) AND NOT convalidated) THEN
         json_build_array(attrelid::regclass, attname)::text END),
      (catalog, 57, 'property', CASE WHEN has_table AND needs_not_null THEN
         format('ALTER TABLE %s%s ALTER %I SET NOT NULL', CASE relkind WHEN 'r' THEN 'ONLY ' END, attrelid::regclass, attname) END),
      ('attnotnull', CASE relkind WHEN 'p' THEN 45 ELSE 46 END, 'property', CASE WHEN NOT attnotnull THEN
         format('ALTER TABLE %s%s ALTER %I DROP NOT NULL', CASE relkind WHEN 'r' THEN 'ONLY ' END, attrelid::regclass, attname) END),
      ('pg_attribute', storage_rank, 'property', alter_column || ' SET STORAGE ' || CASE nullif(attstorage, typstorage)
         WHEN 'p' THEN 'PLAIN' WHEN 'e' THEN 'EXTERNAL' WHEN 'm' THEN 'MAIN' WHEN 'x' THEN 'EXTENDED' END),
      ('pg_attribute', storage_rank, 'property',
       alter_column || ' SET COMPRESSION ' || CASE attcompression WHEN 'p' THEN 'pglz' WHEN 'l' THEN 'lz4' END),
      ('pg_attribute', 90, 'property', alter_column || ' SET STATISTICS ' || nullif(attstattarget, -1)),
      ('pg_attribute', 90, 'property', alter_column || ' SET ('
         || (SELECT string_agg(option, ', ') FROM unnest(attoptions) option WHERE option !~ '^pg_attver=') || ')')
    ) v (entry_catalog, rank, kind, text)
  WHERE catalog IN ('pg_attribute', 'attnotnull') AND catalog = entry_catalog AND attrelid = e.oid AND attnum = e.sub
  UNION ALL
  -- The rows return under the new type, so that no rewrite moves them first.
  SELECT 50, v.* FROM columns JOIN pg_class c ON c.oid = attrelid, format_type(atttypid, atttypmod) old_type, LATERAL (VALUES
      ('conversion', json_build_array(attrelid::regclass, quote_ident(attname), old_type)::text),
      ('property', format('ALTER TABLE %s ALTER %I TYPE %s%s USING %2$I::text::%3$s', attrelid::regclass, attname, old_type, collation_clause))) v
  WHERE catalog = 'atttypid' AND (attrelid, attnum) = (e.oid, e.sub) AND attinhcount = 0 AND relkind IN ('r', 'p')
  UNION ALL
  SELECT 48, 'property', pg_get_functiondef(p.oid) FROM pg_proc p JOIN pg_language l ON l.oid = prolang
  WHERE catalog = 'prosrc' AND p.oid = e.oid AND prokind <> 'a' AND lanpltrusted
  UNION ALL
  SELECT 54, 'property', format('ALTER SEQUENCE %s AS %s INCREMENT %s MINVALUE %s MAXVALUE %s START %s CACHE %s %s CYCLE', identity,
      seqtypid::regtype, seqincrement, seqmin, seqmax, seqstart, seqcache, CASE WHEN NOT seqcycle THEN 'NO' END)
  FROM pg_sequence WHERE catalog = 'seqtypid' AND seqrelid = e.oid
  UNION ALL
  -- The labels get their names before the rows. An added one goes after them.
  SELECT rank, 'labels', json_build_object('oid', e.oid::int8, 'removes_labels', rank = 50, 'labels', (
      SELECT json_object_agg(oid, enumlabel) FROM pg_enum WHERE enumtypid = e.oid))::text
  FROM unnest(ARRAY[20, 50]) rank WHERE catalog = 'labels'
  UNION ALL
  -- An identity needs NOT NULL, so the rows that were inserted since first get a value that no other can have.
  SELECT v.* FROM columns JOIN sequence_owners ON (refobjid, refobjsubid, deptype) = (attrelid, attnum, 'i')
    JOIN pg_sequence ON seqrelid = objid, concat('pg_temp.undo_placeholder_', seqrelid) placeholder, LATERAL (VALUES
      (55, 'property', format('CREATE TEMP TABLE %s ON COMMIT DROP AS SELECT %s FROM %s', placeholder,
         CASE WHEN seqincrement > 0 THEN format('least(min(%I), %s)::numeric - 1', attname, seqmin)
              ELSE format('greatest(max(%I), %s)::numeric + 1', attname, seqmax) END, attrelid::regclass)),
      (56, 'update', json_build_array(attrelid::regclass,
         format('UPDATE %s SET %2$I = (TABLE %3$s) WHERE %2$I IS NULL', attrelid::regclass, attname, placeholder))::text),
      (60, 'update', json_build_array(attrelid::regclass,
         format('UPDATE %s SET %2$I = DEFAULT WHERE %2$I = (TABLE %3$s)', attrelid::regclass, attname, placeholder))::text)) v
  WHERE catalog = 'pg_attribute' AND (attrelid, attnum) = (e.oid, e.sub)
    AND attrelid NOT IN (SELECT oid FROM entries WHERE catalog = 'pg_class')
  UNION ALL
  SELECT 55, 'definition', format('%s SET DEFAULT %s', alter_column, pg_get_expr(adbin, adrelid))
  FROM pg_attrdef d JOIN columns ON attrelid = adrelid AND attnum = adnum
  WHERE catalog = 'pg_attrdef' AND d.oid = e.oid AND attgenerated = ''
  UNION ALL
  SELECT 90, 'property', format('ALTER INDEX %s ALTER %s SET STATISTICS %s', identity, attnum, attstattarget)
  FROM pg_attribute WHERE catalog = 'pg_index' AND attrelid = e.oid AND attstattarget >= 0
  UNION ALL
  SELECT 76, 'inheritance', format('SELECT FROM information_schema.bunting_mark_inherited(%L, %L, %L)', c.oid::regclass,
      ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND NOT attislocal AND NOT attisdropped),
      ARRAY(SELECT conname FROM pg_constraint WHERE conrelid = c.oid AND NOT conislocal))
  FROM pg_class c WHERE c.oid = CASE catalog WHEN 'pg_inherits' THEN e.oid
    WHEN 'pg_constraint' THEN (SELECT conrelid FROM pg_constraint WHERE oid = e.oid AND NOT conislocal AND contype IN ('c', 'n')) END
  UNION ALL
  -- A partition's indexes and constraints come first. Those of its parent then adopt them.
  SELECT v.* FROM pg_index JOIN pg_class c ON c.oid = indexrelid, LATERAL (VALUES
      (69 - (SELECT count(*)::int FROM pg_partition_ancestors(indrelid)), 'definition',
       CASE WHEN indisvalid AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = indrelid AND conindid = c.oid AND contype <> 'f')
         THEN CASE relkind WHEN 'i' THEN pg_get_indexdef(c.oid)
           ELSE regexp_replace(pg_get_indexdef(c.oid), '^(CREATE (UNIQUE )?INDEX ([^ "]+|("[^"]*")+) ON) ONLY', '\1') END END),
      (90, 'property', CASE WHEN indisclustered THEN format('ALTER TABLE %s CLUSTER ON %I', indrelid::regclass, relname) END),
      (90, 'property', CASE WHEN indisreplident THEN
         format('ALTER TABLE %s REPLICA IDENTITY USING INDEX %I', indrelid::regclass, relname) END),
      (90, 'property', CASE relkind WHEN 'i' THEN
         format('ALTER INDEX %s SET (', identity) || array_to_string(reloptions, ', ') || ')' END)) v
  WHERE catalog = 'pg_class' AND c.oid = e.oid
  UNION ALL
  SELECT CASE WHEN contypid <> 0 THEN 21
              WHEN contype = 'n' THEN 57
              WHEN contype <> 'f' THEN 69 - (SELECT count(*)::int FROM pg_partition_ancestors(conrelid))
              -- The row engine then reports each row whose referenced row was deleted since.
              WHEN relkind = 'r' AND convalidated AND conrelid IN (SELECT oid FROM entries WHERE catalog = 'pg_class')
                AND conindid NOT IN (SELECT oid FROM entries WHERE catalog = 'pg_class')
                AND pg_partition_root(confrelid) IS NULL THEN 47
              ELSE 75 END,
         'definition',
         format('ALTER %s ADD CONSTRAINT %I %s', coalesce('TABLE ' || c.oid::regclass, 'DOMAIN ' || contypid::regtype),
                conname, pg_get_constraintdef(k.oid))
  FROM pg_constraint k LEFT JOIN pg_class c ON c.oid = conrelid
  WHERE catalog = 'pg_constraint' AND k.oid = e.oid AND (conislocal OR CASE contype
    -- An existing child gets a not-null constraint from its parent, with the parent's name.
    WHEN 'n' THEN conrelid IN (SELECT oid FROM entries WHERE catalog = 'pg_class') OR NOT EXISTS (
      SELECT FROM pg_inherits JOIN pg_constraint p ON p.conrelid = inhparent WHERE inhrelid = k.conrelid AND p.conname = k.conname)
    ELSE relispartition OR conrelid IN (SELECT oid FROM entries WHERE catalog = 'pg_class') END)
  UNION ALL
  SELECT 70, 'alignment', json_build_array(identity, inhparent::regclass)::text
  FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid WHERE catalog = 'pg_inherits' AND c.oid = e.oid AND relispartition
  UNION ALL
  SELECT 71, 'attachment',
         coalesce(format('ALTER TABLE %s ATTACH PARTITION %s ', inhparent::regclass, identity) || pg_get_expr(relpartbound, c.oid),
                  format('ALTER TABLE %s INHERIT %s', identity, inhparent::regclass))
  FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid WHERE catalog = 'pg_inherits' AND c.oid = e.oid
  UNION ALL
  -- The hash of an enum value is that of its OID, so the rows of a recreated enum may belong to other partitions.
  SELECT v.* FROM pg_class c, pg_partition_root(c.oid) root, concat('pg_temp.undo_routed_', c.oid) copy,
    LATERAL (SELECT string_agg(quote_ident(attname), ', ') FROM columns
             WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '') stored (names),
    LATERAL (VALUES
      (70, 'property', format('CREATE TABLE %s AS SELECT %s FROM %3$s; DELETE FROM %3$s', copy, names, identity)),
      (72, 'property', format('INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE TABLE %3$s; DROP TABLE %3$s', root, names, copy))) v
  WHERE catalog = 'pg_inherits' AND c.oid = e.oid AND relkind = 'r' AND root IN (SELECT oid FROM entries WHERE catalog = 'pg_class')
    AND EXISTS (SELECT FROM entries JOIN pg_type t USING (oid) WHERE catalog = 'pg_type' AND typtype = 'e')
    AND EXISTS (SELECT FROM pg_partition_ancestors(c.oid) JOIN pg_partitioned_table ON partrelid = relid
      JOIN pg_opclass o ON o.oid = ANY (partclass) JOIN pg_type t ON t.oid = opcintype WHERE partstrat = 'h' AND typtype = 'p')
  UNION ALL
  SELECT v.* FROM pg_trigger t, LATERAL (VALUES
      (80, 'definition', CASE tgparentid WHEN 0 THEN pg_get_triggerdef(t.oid) END),
      (90, 'property', format('ALTER TABLE ONLY %s ', tgrelid::regclass)
         || CASE tgenabled WHEN 'D' THEN 'DISABLE' WHEN 'R' THEN 'ENABLE REPLICA' WHEN 'A' THEN 'ENABLE ALWAYS' END
         || format(' TRIGGER %I', tgname))) v
  WHERE catalog = 'pg_trigger' AND t.oid = e.oid
  UNION ALL
  SELECT 80, 'definition', concat_ws(' ', format('CREATE POLICY %I ON %s', polname, polrelid::regclass),
      CASE WHEN NOT polpermissive THEN 'AS RESTRICTIVE' END,
      'FOR ' || CASE polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE' WHEN 'd' THEN 'DELETE' END,
      'TO ' || array_to_string(nullif(polroles, '{0}')::regrole[], ', '),
      'USING (' || pg_get_expr(polqual, polrelid) || ')', 'WITH CHECK (' || pg_get_expr(polwithcheck, polrelid) || ')')
  FROM pg_policy p WHERE catalog = 'pg_policy' AND p.oid = e.oid
  UNION ALL
  SELECT 80, 'definition', pg_get_statisticsobjdef(e.oid) WHERE catalog = 'pg_statistic_ext'
  UNION ALL
  SELECT 91, 'property', format('COMMENT ON %s IS %L', CASE
      WHEN e.sub > 0 THEN 'COLUMN ' || identity
      WHEN type = 'table constraint' THEN 'CONSTRAINT ' || identity
      WHEN type = 'domain constraint' THEN
        (SELECT format('CONSTRAINT %I ON DOMAIN %s', conname, contypid::regtype) FROM pg_constraint WHERE oid = e.oid)
      ELSE upper(replace(type, 'statistics object', 'statistics')) || ' ' || identity END,
      (SELECT description FROM pg_description WHERE (classoid, objoid, objsubid) = (e.class, e.oid, e.sub)))
  WHERE catalog = 'pg_description' AND identity IS NOT NULL
  UNION ALL
  -- A function runs as its owner while the rows are restored, so it and what it may read get theirs first.
  SELECT CASE WHEN catalog = 'pg_proc' AND e.oid IN (TABLE late_routines) THEN 53 WHEN type IN ('function', 'schema', 'sequence', 'table') THEN 49 ELSE 93 END,
         'owner', json_build_array(format('ALTER %s %s OWNER TO %s', keyword, identity, owner::regrole),
                                       namespace::regnamespace, owner::regrole)::text
  FROM ownerships o WHERE (o.class, o.oid, o.sub) = (e.class, e.oid, 0) AND e.class::regclass::text = catalog AND keyword IS NOT NULL
    AND NOT EXISTS (SELECT FROM sequence_owners WHERE (classid, objid, deptype) = (e.class, e.oid, 'i'))
  UNION ALL
  SELECT v.* FROM ownerships o, concat(keyword, ' ', (pg_identify_object(e.class, e.oid, 0)).identity) target,
    LATERAL (SELECT (SELECT format(' (%I)', attname) FROM pg_attribute WHERE (attrelid, attnum) = (o.oid, o.sub))) a (column_list),
    -- A default advances a sequence with the privileges of its table's owner.
    LATERAL (SELECT CASE WHEN type = 'sequence' AND NOT EXISTS (SELECT FROM sequence_owners WHERE objid = e.oid AND deptype = 'i')
                         THEN 54 ELSE 95 END) r (grant_rank),
    LATERAL (VALUES
      (grant_rank, 'revocation', CASE o.sub WHEN 0 THEN format('REVOKE ALL ON %s FROM PUBLIC, %s', target, owner::regrole) END),
      -- A grant option lets PostgreSQL choose among several grantors, unless the role is set.
      (grant_rank, 'property', (SELECT string_agg(format(
           CASE WHEN acl::text LIKE '%*%' THEN 'SET LOCAL ROLE %2$s; %1$s; SET LOCAL ROLE NONE' ELSE '%s' END,
           format('GRANT %s ON %s TO %s%s', privileges, target, coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'),
                  CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END), grantor::regrole), E';\n' ORDER BY grantor <> owner, number)
       FROM (SELECT grantor, grantee, is_grantable, min(ordinality) AS number,
                    string_agg(concat(privilege_type, column_list), ', ') AS privileges
             FROM aclexplode(nullif(coalesce(acl, acldefault(acl_kind::"char", owner)), '{}')) WITH ORDINALITY
             GROUP BY 1, 2, 3) grants))) v
  WHERE (o.class, o.oid, o.sub) = (e.class, e.oid, e.sub) AND catalog IN (e.class::regclass::text, 'pg_attribute')
    AND keyword <> 'STATISTICS'
  UNION ALL
  SELECT 96, 'definition', string_agg(format('ALTER DEFAULT PRIVILEGES FOR ROLE %s IN SCHEMA %s GRANT %s ON %s TO %s%s',
      defaclrole::regrole, defaclnamespace::regnamespace, privilege_type,
      CASE defaclobjtype WHEN 'r' THEN 'TABLES' WHEN 'S' THEN 'SEQUENCES' WHEN 'f' THEN 'FUNCTIONS' ELSE 'TYPES' END,
      coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'), CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END), E';\n')
  FROM pg_default_acl d, aclexplode(defaclacl) WHERE catalog = 'pg_default_acl' AND d.oid = e.oid AND defaclnamespace <> 0
) s
WHERE s.text IS NOT NULL ORDER BY rank,
  -- A child's not-null constraint precedes its parent's, which then adopts it under its own name.
  (WITH RECURSIVE ancestors (oid) AS (
     SELECT conrelid FROM pg_constraint k WHERE rank = 57 AND (k.tableoid, k.oid) = (e.class, e.oid)
     UNION SELECT inhparent FROM ancestors a JOIN pg_inherits ON inhrelid = a.oid)
   SELECT -count(*) FROM ancestors),
  e.oid, e.sub, s.kind NOT IN ('revocation', 'conversion')
