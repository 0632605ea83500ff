-- One entry for each catalog row that DDL can change. `class`, `oid` and `sub` are the address of its
-- object. `fields` refers to other objects by OID, so a rename changes one entry. `definition` has by
-- name what the fields have by OID. Rows that PostgreSQL derives from other rows are omitted.
SELECT 'pg_namespace' AS catalog, tableoid AS class, oid, 0 AS sub, '' AS key, NULL::oid AS table_oid, xmin,
       to_jsonb(n) AS fields, NULL AS definition
FROM pg_namespace n
UNION ALL
SELECT 'pg_class', tableoid, oid, 0, '',
       CASE WHEN relkind IN ('i', 'I') THEN (SELECT indrelid FROM pg_index WHERE indexrelid = c.oid)
            WHEN relkind = 'S' THEN (SELECT refobjid FROM sequence_owners WHERE objid = c.oid)
            ELSE oid END,
       xmin,
       to_jsonb(c) - '{relfilenode, relpages, reltuples, relallvisible, relallfrozen, reltoastrelid, relhasindex,
         relnatts, relchecks, relhasrules, relhastriggers, relhassubclass, relispartition, relpartbound,
         relrewrite, relfrozenxid, relminmxid}'::text[]
         || jsonb_build_object('toast_options', (SELECT reloptions FROM pg_class WHERE oid = c.reltoastrelid),
                               'contents', CASE relkind WHEN 'm' THEN relfilenode END,
                               'statistics_targets', CASE WHEN relkind IN ('i', 'I') THEN ARRAY(
                                 SELECT (attnum, attstattarget)::text FROM pg_attribute
                                 WHERE attrelid = c.oid AND attstattarget >= 0 ORDER BY attnum) END),
       concat(reloftype::regtype, ' ', (SELECT amname FROM pg_am WHERE oid = relam))
FROM pg_class c WHERE oid >= 16384 AND relkind NOT IN ('c', 't')
UNION ALL
SELECT 'pg_attribute', c.tableoid, attrelid, attnum, '', attrelid, a.xmin,
       to_jsonb(a) - '{attnum, attndims, attcacheoff, atthasdef, atthasmissing, attmissingval, attidentity,
         attislocal, attinhcount}'::text[] || jsonb_build_object('table_persistence', relpersistence,
         'generation', CASE WHEN attgenerated <> '' THEN (SELECT oid FROM pg_attrdef WHERE (adrelid, adnum) = (attrelid, attnum)) END,
         'attnotnull', attnotnull AND NOT (TABLE has_not_null_constraints),
         -- PostgreSQL gives each new column a version in this option.
         'attoptions', ARRAY(SELECT option FROM unnest(attoptions) option WHERE option !~ '^pg_attver=')),
       concat(atttypid::regtype, ' ', attcollation::regcollation)
FROM pg_attribute a JOIN pg_class c ON c.oid = attrelid
WHERE attrelid >= 16384 AND attnum > 0 AND NOT attisdropped AND relkind NOT IN ('i', 'I', 'S', 'c', 't')
UNION ALL
SELECT 'pg_attrdef', tableoid, oid, 0, '', adrelid, xmin, to_jsonb(d) - 'adnum', pg_get_expr(adbin, adrelid)
FROM pg_attrdef d
UNION ALL
SELECT 'pg_index', 'pg_class'::regclass::oid, indexrelid, 0, '', indrelid, xmin, to_jsonb(i) - 'indcheckxmin',
       pg_get_indexdef(indexrelid)
FROM pg_index i WHERE indexrelid >= 16384
UNION ALL
-- A partition's copy of a foreign key becomes a key of its own when the partition is detached.
SELECT 'pg_constraint', tableoid, oid, 0, '', nullif(conrelid, 0), xmin,
       to_jsonb(k) - '{conparentid, conislocal, coninhcount, connoinherit, connamespace, conindid}'::text[]
         || jsonb_build_object('connoinherit', connoinherit AND contype = 'n'),
       CASE WHEN contype = 'f' AND conparentid <> 0 THEN 'derived' ELSE pg_get_constraintdef(oid) END
FROM pg_constraint k WHERE oid >= 16384 AND contype <> 't'
UNION ALL
SELECT 'pg_inherits', c.tableoid, inhrelid, 0, inhparent::text, inhrelid, i.xmin,
       to_jsonb(i) || jsonb_build_object('bound', relpartbound::text),
       concat(inhparent::regclass, ' ', pg_get_expr(relpartbound, c.oid))
FROM pg_inherits i JOIN pg_class c ON c.oid = inhrelid WHERE relkind NOT IN ('i', 'I')
UNION ALL
SELECT 'pg_partitioned_table', 'pg_class'::regclass::oid, partrelid, 0, '', partrelid, xmin, to_jsonb(p) - 'partdefid',
       pg_get_partkeydef(partrelid)
FROM pg_partitioned_table p
UNION ALL
SELECT 'pg_sequence', 'pg_class'::regclass::oid, seqrelid, 0, '', refobjid, s.xmin,
       to_jsonb(s) || jsonb_build_object('owned_by', ARRAY[refobjid, refobjsubid], 'ownership', deptype,
         'attidentity', (SELECT attidentity FROM pg_attribute WHERE (attrelid, attnum, deptype) = (refobjid, refobjsubid, 'i'))),
       concat(seqtypid::regtype, ' ', pg_describe_object(refclassid, refobjid, refobjsubid))
FROM pg_sequence s LEFT JOIN sequence_owners ON objid = seqrelid
UNION ALL
SELECT 'pg_rewrite', 'pg_class'::regclass::oid, ev_class, 0, rulename::text COLLATE "default", ev_class, xmin, to_jsonb(r),
       pg_get_ruledef(oid)
FROM pg_rewrite r WHERE oid >= 16384
UNION ALL
SELECT 'pg_trigger', tableoid, oid, 0, '', tgrelid, xmin, to_jsonb(t), pg_get_triggerdef(oid)
FROM pg_trigger t WHERE NOT tgisinternal
UNION ALL
SELECT 'pg_policy', tableoid, oid, 0, '', polrelid, xmin, to_jsonb(p),
       ARRAY[polroles::regrole[]::text, pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)]::text
FROM pg_policy p
UNION ALL
SELECT 'pg_statistic_ext', tableoid, oid, 0, '', stxrelid, xmin, to_jsonb(s),
       -- It lists the columns in the table's order, which a recreated column changes.
       ARRAY(SELECT regexp_split_to_table(pg_get_statisticsobjdef(oid), ',? ') ORDER BY 1)::text
FROM pg_statistic_ext s
UNION ALL
SELECT 'pg_type', tableoid, oid, 0, '', NULL, xmin,
       to_jsonb(t) - '{typdefault, typndims}'::text[] || jsonb_build_object(
         'typnotnull', typnotnull AND NOT (TABLE has_not_null_constraints),
         'labels', ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder),
         'attributes', ARRAY(SELECT (attname, atttypid, atttypmod, attcollation)::text FROM pg_attribute
                             WHERE attrelid = typrelid ORDER BY attnum)),
       concat(typbasetype::regtype, ' ', typcollation::regcollation, ' ', pg_get_expr(typdefaultbin, 0),
              ARRAY(SELECT (attname, atttypid::regtype, atttypmod, attcollation::regcollation)::text FROM pg_attribute
                    WHERE attrelid = typrelid AND NOT attisdropped ORDER BY attnum))
FROM pg_type t
WHERE oid >= 16384 AND typarray <> 0 AND NOT EXISTS (SELECT FROM pg_class WHERE oid = typrelid AND relkind <> 'c')
UNION ALL
SELECT 'pg_proc', tableoid, oid, 0, '', NULL, xmin, to_jsonb(p), CASE WHEN prokind <> 'a' THEN pg_get_functiondef(oid) END
FROM pg_proc p WHERE oid >= 16384
UNION ALL
SELECT 'pg_description', classoid, objoid, objsubid, '', NULL, xmin, jsonb_build_object('comment', description), NULL
FROM pg_description WHERE objoid >= 16384 OR classoid = 'pg_namespace'::regclass
UNION ALL
SELECT 'pg_shdescription', classoid, objoid, 0, '', NULL, xmin, jsonb_build_object('comment', description), NULL
FROM pg_shdescription
UNION ALL
SELECT 'pg_foreign_table', 'pg_class'::regclass::oid, ftrelid, 0, '', ftrelid, xmin, to_jsonb(f), NULL FROM pg_foreign_table f
UNION ALL
SELECT 'pg_aggregate', 'pg_proc'::regclass::oid, aggfnoid::oid, 0, '', NULL, xmin, to_jsonb(a), NULL
FROM pg_aggregate a WHERE aggfnoid::oid >= 16384
UNION ALL
SELECT 'pg_ts_config_map', 'pg_ts_config'::regclass::oid, mapcfg, 0, (maptokentype, mapseqno)::text, NULL, xmin, to_jsonb(m), NULL
FROM pg_ts_config_map m WHERE mapcfg >= 16384
UNION ALL
SELECT 'pg_database', tableoid, oid, 0, '', NULL, xmin, to_jsonb(d) - '{datfrozenxid, datminmxid}'::text[], NULL
FROM pg_database d
UNION ALL
SELECT 'pg_auth_members', 'pg_authid'::regclass::oid, member, 0, (roleid, grantor)::text, NULL, xmin, to_jsonb(m), NULL
FROM pg_auth_members m WHERE pg_get_userbyid(member) !~ '^pg_'
UNION ALL
SELECT 'pg_db_role_setting', CASE setrole WHEN 0 THEN 'pg_database' ELSE 'pg_authid' END::regclass::oid,
       coalesce(nullif(setrole, 0), setdatabase), 0, setdatabase::text, NULL, xmin,
       to_jsonb(s) || jsonb_build_object('setconfig', array_remove(setconfig, 'compute_query_id=on')), NULL
FROM pg_db_role_setting s
-- Creating pg_stat_statements adds this setting.
WHERE setconfig <> '{compute_query_id=on}'
UNION ALL
SELECT 'pg_publication_rel', tableoid, oid, 0, '', prrelid, xmin, to_jsonb(r), pg_get_expr(prqual, prrelid)
FROM pg_publication_rel r
