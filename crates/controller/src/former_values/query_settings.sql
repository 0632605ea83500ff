-- A service session ignores the settings of its database, on which the tenant's functions and views can depend.
SELECT set_config(name, value, false) FROM (
    SELECT DISTINCT ON (name) name, value FROM (
        SELECT split_part(entry, '=', 1), substr(entry, strpos(entry, '=') + 1), setrole, setdatabase
        FROM pg_database d JOIN pg_db_role_setting ON setdatabase IN (0, d.oid) AND setrole IN (0, datdba), unnest(setconfig) entry
        WHERE datname = current_database()
        UNION ALL SELECT 'search_path', '"$user", public', NULL, NULL) setting (name, value, role_oid, database_oid)
    WHERE name IN ('search_path', 'TimeZone', 'DateStyle', 'default_text_search_config')
    ORDER BY name, role_oid DESC NULLS LAST, database_oid DESC) setting
