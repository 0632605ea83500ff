-- Runs after count_dead_rows.sql, and in the same way. Returns whether a B-tree has a bound that is no prefix of a current key.
-- Assumes, from nbtree/README, that each bound in an inner page is also the high key of a leaf, and that a split or a build
-- copies that from the first entry of the next leaf. Offsets are those of bufpage.h, itup.h and nbtree.h.
CREATE OR REPLACE FUNCTION pg_catalog.bunting_read_integer(bytes bytea, start int, byte_count int) RETURNS int8
    IMMUTABLE LANGUAGE sql AS $$
    SELECT get_byte(bytes, start) + 256 * get_byte(bytes, start + 1) + CASE byte_count
        WHEN 4 THEN 65536 * (get_byte(bytes, start + 2) + 256::int8 * get_byte(bytes, start + 3)) ELSE 0 END$$;
-- Returns NULL if the page has fewer items.
CREATE OR REPLACE FUNCTION pg_catalog.bunting_read_item(page bytea, item_number int) RETURNS bytea
    IMMUTABLE LANGUAGE sql AS $$
    SELECT CASE WHEN 24 + 4 * item_number <= bunting_read_integer(page, 12, 2) THEN substr(page,
        1 + (bunting_read_integer(page, 20 + 4 * item_number, 4) & 32767)::int,
        (bunting_read_integer(page, 20 + 4 * item_number, 4) >> 17)::int) END$$;
-- Returns the stored form of the first columns of an index tuple, each after a byte that tells whether it is NULL.
CREATE OR REPLACE FUNCTION pg_catalog.bunting_read_key(tuple bytea, lengths int[], alignments int[]) RETURNS bytea
    STRICT IMMUTABLE LANGUAGE plpgsql AS $$
DECLARE
    has_nulls bool := get_byte(tuple, 7) >= 128;
    start int := CASE WHEN has_nulls THEN 16 ELSE 8 END;
    byte_count int;
    key bytea := '';
BEGIN
    FOR number IN 1..cardinality(lengths) LOOP
        IF has_nulls AND get_bit(tuple, 63 + number) = 0 THEN
            key := key || decode('00', 'hex');
            CONTINUE;
        END IF;
        IF lengths[number] = -1 AND get_byte(tuple, start) & 1 = 1 THEN
            byte_count := get_byte(tuple, start) >> 1;
        ELSE
            start := (start + alignments[number] - 1) & -alignments[number];
            byte_count := CASE lengths[number]
                WHEN -1 THEN bunting_read_integer(tuple, start, 4) >> 2
                WHEN -2 THEN position(decode('00', 'hex') IN substr(tuple, start + 1))
                ELSE lengths[number] END;
        END IF;
        key := key || decode('01', 'hex') || substr(tuple, start + 1, byte_count);
        start := start + byte_count;
    END LOOP;
    RETURN key;
END$$;
CREATE OR REPLACE FUNCTION pg_catalog.bunting_has_former_bound(index_oid regclass) RETURNS bool
    LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    page_size int := current_setting('block_size');
    -- The special space has the previous and the next block's number, the level and the flags.
    special int := page_size - 16;
    lengths int[];
    alignments int[];
    page bytea;
    bound bytea;
    entry bytea;
    column_count int;
BEGIN
    SELECT array_agg(attlen ORDER BY attnum), array_agg(1 << (strpos('csid', attalign::text) - 1) ORDER BY attnum)
    INTO lengths, alignments FROM pg_attribute WHERE attrelid = index_oid AND attnum > 0;
    FOR block_number IN 1..pg_relation_size(index_oid) / page_size - 1 LOOP
        page := bunting_read_page(index_oid::text, block_number);
        -- Only a leaf that is neither deleted nor the last has a bound.
        CONTINUE WHEN get_byte(page, special + 12) & 5 <> 1 OR bunting_read_integer(page, special + 4, 4) = 0;
        bound := bunting_read_item(page, 1);
        column_count := bunting_read_integer(bound, 4, 2) & 4095;
        page := bunting_read_page(index_oid::text, bunting_read_integer(page, special + 4, 4));
        entry := bunting_read_item(page, CASE bunting_read_integer(page, special + 4, 4) WHEN 0 THEN 1 ELSE 2 END);
        IF bunting_read_key(bound, lengths[:column_count], alignments)
            IS DISTINCT FROM bunting_read_key(entry, lengths[:column_count], alignments) THEN
            RETURN true;
        END IF;
    END LOOP;
    RETURN false;
END$$;
GRANT EXECUTE ON FUNCTION bunting_has_former_bound TO pg_bunting_service
