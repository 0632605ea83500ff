-- Writes a record that ends :remainder bytes before the end of a WAL segment.
SELECT pg_switch_wal();
SELECT pg_logical_emit_message(false, 'p', repeat('x', 16600000));
SELECT set_config('test.remainder', :'remainder', false);
DO $$ DECLARE free_bytes int; BEGIN
    LOOP
        free_bytes := 16777216 - (pg_current_wal_insert_lsn() - '0/0') % 16777216;
        EXIT WHEN free_bytes < 8000;
        PERFORM pg_logical_emit_message(false, 'p', repeat('x', 4000));
    END LOOP;
    -- The headers and the prefix of a message take 55 bytes.
    PERFORM pg_logical_emit_message(false, 'p',
        repeat('x', free_bytes - 55 - current_setting('test.remainder')::int));
END $$;
