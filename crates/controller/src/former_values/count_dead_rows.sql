-- Runs as the superuser on a snapshot compute, whose writes are discarded. It uses two of PostgreSQL's contrib libraries,
-- and no query of the table, whose plan would evaluate the tenant's functions.
SET LOCAL search_path = pg_catalog;
CREATE OR REPLACE FUNCTION pg_catalog.bunting_read_page(text, int8) RETURNS bytea
    STRICT LANGUAGE c AS '$libdir/pageinspect', 'get_raw_page_1_9';
CREATE OR REPLACE FUNCTION pg_catalog.bunting_count_rows(regclass, OUT int8, OUT live_count int8, OUT int8, OUT float8,
    OUT int8, OUT int8, OUT float8, OUT int8, OUT float8)
    STRICT LANGUAGE c AS '$libdir/pgstattuple', 'pgstattuplebyid_v1_5';
-- An index entry refers to a line pointer, which VACUUM frees only after that entry. Assumes a little-endian page: bytes 12
-- and 13 have the end of the pointers, which start at byte 24, and bit 15 of a pointer is set if it is normal or dead.
CREATE OR REPLACE FUNCTION pg_catalog.bunting_count_dead_rows(regclass) RETURNS int8
    LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT count(*) - (SELECT live_count FROM bunting_count_rows($1))
    FROM generate_series(0, pg_relation_size($1) / current_setting('block_size')::int - 1) block_number,
        bunting_read_page($1::text, block_number) page,
        generate_series(24, get_byte(page, 12) + 256 * get_byte(page, 13) - 4, 4) pointer_offset
    WHERE get_byte(page, pointer_offset + 1) >= 128$$;
GRANT EXECUTE ON FUNCTION bunting_count_dead_rows TO pg_bunting_service
