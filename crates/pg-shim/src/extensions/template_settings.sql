-- Follows CREATE DATABASE, which copies pg_stat_statements but not the setting of completion.sql.
-- The caller replaces the name in braces with the OIDs of the template and of the new database.
INSERT INTO pg_db_role_setting
SELECT oids[2], 0, '{compute_query_id=on}' FROM pg_db_role_setting, CAST(ARRAY{oids} AS oid[]) oids
WHERE setdatabase = oids[1] AND setrole = 0 AND 'compute_query_id=on' = ANY (setconfig)
