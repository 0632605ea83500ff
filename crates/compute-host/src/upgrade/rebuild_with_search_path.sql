-- Returns a script for each listed index that calls a tenant's function without a `search_path`. `REINDEX` of version 18
-- sets a path without the tenant's schemas, which only a function's own setting overrides, also for the functions that it calls.
-- The script is one transaction, so no other session sees that setting. It locks the table meanwhile.
SELECT format('UPDATE pg_proc SET proconfig = array_append(proconfig, %2$L) WHERE oid = ANY (%3$L::oid[]); REINDEX INDEX %1$s;
    UPDATE pg_proc SET proconfig = nullif(array_remove(proconfig, %2$L), ''{}'') WHERE oid = ANY (%3$L::oid[])',
    objid::regclass, setting, array_agg(p.oid))
FROM pg_depend LEFT JOIN pg_operator o ON (o.tableoid, o.oid) = (refclassid, refobjid)
    JOIN pg_proc p ON (p.tableoid, p.oid) = (refclassid, refobjid) OR p.oid = oprcode,
    coalesce((
        SELECT entry FROM pg_database d JOIN pg_db_role_setting ON setdatabase IN (0, d.oid) AND setrole IN (0, datdba), unnest(setconfig) entry
        WHERE datname = current_database() AND entry ^@ 'search_path=' ORDER BY setrole DESC, setdatabase DESC LIMIT 1),
        'search_path="$user", public') setting
WHERE classid = 'pg_class'::regclass AND objid IN ({indexes})
    AND p.oid >= 16384 AND NOT EXISTS (SELECT FROM unnest(proconfig) entry WHERE entry ^@ 'search_path=')
GROUP BY objid, setting
