-- Prepares one database of the old server.
-- Recent minor versions store the reserved option pg_attver with a column. An older pg_dump copies it like
-- a user's option, and no server accepts that.
UPDATE pg_attribute
SET attoptions = nullif(ARRAY(SELECT option FROM unnest(attoptions) option WHERE option !~ '^pg_attver='), '{}')
WHERE attoptions IS NOT NULL;
-- Records the version of ICU if stored data can depend on it. That of a tailored locale covers the root's.
COPY (
    SELECT pg_collation_actual_version(oid) FROM pg_collation WHERE collname = 'sv-x-icu' AND collnamespace = 'pg_catalog'::regnamespace AND (
        EXISTS (SELECT FROM pg_database WHERE datname = current_database() AND datlocprovider = 'i')
        OR EXISTS (SELECT FROM pg_depend JOIN pg_collation c ON (refclassid, refobjid) = (c.tableoid, c.oid) WHERE collprovider = 'i'))
) TO '{directory}/icu-{index}';
DO $$
DECLARE
    definitions text := (
        SELECT string_agg(DISTINCT replace(pg_get_indexdef(coalesce(pg_partition_root(index_id), index_id)), chr(10), ' '), '; ')
        FROM ({changed_indexes}) changed JOIN pg_index ON indexrelid = index_id WHERE indisvalid);
BEGIN
    IF definitions IS NOT NULL THEN
        RAISE 'these indexes of database % depend on text search, unaccent, ltree or the letter case of ICU, whose results differ on the new version, so they would miss rows. Drop them, repeat the upgrade, and create them again: %',
            quote_ident(current_database()), definitions;
    END IF;
END $$;
COPY (SELECT json_object_agg(extname, extowner) FROM pg_extension) TO '{directory}/extensions-{index}';
COPY (
    SELECT json_object_agg(extname, ARRAY(SELECT extname[byte_index]::int FROM generate_series(0, 63) byte_index)) FROM pg_extension
) TO '{directory}/extension-names-{index}'
