-- The shim records the version of a package after the NUL of its extension's name, and no dump has those bytes.
-- The caller replaces the name in braces with the file of the old server's names.
DO $$
DECLARE
    item record;
    field name;
BEGIN
    FOR item IN SELECT * FROM json_each(pg_read_file('{path}')::json) LOOP
        field := item.key;
        FOR byte_index IN 0..63 LOOP
            field[byte_index] := (item.value ->> byte_index)::int::"char";
        END LOOP;
        UPDATE pg_extension SET extname = field WHERE extname = field AND oid >= 16384;
    END LOOP;
END $$
