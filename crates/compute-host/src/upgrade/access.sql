-- Describes each role, membership, owner and privilege that an upgrade must keep, in lines that are equal on both versions.
-- pg_dump omits temporary objects and information_schema, which has the ledger of undo.
WITH access_lists (catalog_id, id, column_number, list) AS (
    SELECT tableoid, oid, 0, coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner))
    FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S')
    UNION ALL SELECT 'pg_class'::regclass, attrelid, attnum, attacl FROM pg_attribute WHERE attacl IS NOT NULL AND NOT attisdropped
    UNION ALL SELECT tableoid, oid, 0, coalesce(proacl, acldefault('f', proowner)) FROM pg_proc
    UNION ALL SELECT tableoid, oid, 0, coalesce(nspacl, acldefault('n', nspowner)) FROM pg_namespace
    UNION ALL SELECT tableoid, oid, 0, coalesce(typacl, acldefault('T', typowner)) FROM pg_type
    UNION ALL SELECT tableoid, oid, 0, coalesce(srvacl, acldefault('S', srvowner)) FROM pg_foreign_server
    UNION ALL SELECT tableoid, oid, 0, defaclacl FROM pg_default_acl
    UNION ALL SELECT tableoid, oid, 0, paracl FROM pg_parameter_acl
    UNION ALL SELECT tableoid, oid, 0, coalesce(datacl, acldefault('d', datdba)) FROM pg_database WHERE datname = current_database()),
-- An owner of version 18 also has MAINTAIN.
properties (catalog_id, id, column_number, description) AS (
    SELECT catalog_id, id, column_number, format('grants %s%s to %s by %s', string_agg(privilege_type, ', ' ORDER BY privilege_type COLLATE "C"),
        CASE WHEN is_grantable THEN ' with grant option' END, grantee::regrole, grantor::regrole)
    FROM access_lists, aclexplode(nullif(list, '{}'))
    -- The schema public and the template's shared objects have OIDs below 16384.
    WHERE privilege_type <> 'MAINTAIN' AND (id >= 16384 OR (catalog_id, id) = ('pg_namespace'::regclass, 2200)
        OR catalog_id IN ('pg_database'::regclass, 'pg_parameter_acl'::regclass))
    GROUP BY catalog_id, id, column_number, grantor, grantee, is_grantable
    UNION ALL
    SELECT classid, objid, 0, format('belongs to %s', refobjid::regrole)
    FROM pg_shdepend JOIN pg_database d ON d.oid = CASE classid WHEN d.tableoid THEN objid ELSE dbid END
    WHERE deptype = 'o' AND datname = current_database() AND classid <> 'pg_largeobject'::regclass),
-- Version 15 lets any role with CREATEROLE grant a role. On 18, only one with ADMIN can be a grantor.
memberships AS (
    SELECT roleid, member, admin_option AND member <> 'owner'::regrole AS is_admin,
        CASE WHEN to_jsonb(m) ? 'set_option' OR (SELECT rolsuper FROM pg_authid WHERE oid = roleid) OR grantor <> member AND EXISTS (
            SELECT FROM pg_auth_members own JOIN pg_authid r ON r.oid = own.member AND NOT rolsuper
            WHERE (own.roleid, own.member) = (m.roleid, m.grantor) AND own.admin_option)
        THEN grantor ELSE 'owner'::regrole::oid END AS grantor
    FROM pg_auth_members m JOIN pg_authid r ON r.oid = member
    WHERE rolname !~ '^pg_' AND rolname <> '{service_alias}' AND NOT rolsuper AND to_jsonb(m) -> 'set_option' IS DISTINCT FROM 'false'),
-- The versions differ in their keywords, and so in the names that they quote or qualify.
lines (line) AS (
    SELECT format('%s %s in database %s %s', type, replace(identity, 'pg_catalog.', ''), current_database(), description)
    FROM properties, pg_identify_object(catalog_id, id, column_number)
    WHERE CASE type WHEN 'schema' THEN name ELSE coalesce(schema, '') END !~ '^pg_|^information_schema$'
        -- An array type, a multirange and a range's constructor follow another type.
        AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, refclassid, deptype) = (catalog_id, id, 'pg_type'::regclass, 'i'))
    UNION ALL
    SELECT format('%s large objects in database %s, whose OIDs add up to %s, belong to %s and grant %s',
        count(*), current_database(), sum(oid::int8), lomowner::regrole, list)
    FROM pg_largeobject_metadata, LATERAL (
        SELECT string_agg(item::text, ' ' ORDER BY item::text COLLATE "C") FROM unnest(coalesce(lomacl, acldefault('L', lomowner))) item
    ) lists (list) GROUP BY lomowner, list
    UNION ALL
    SELECT format('role %s has the attributes %s', rolname, (rolinherit, rolcreaterole, rolcreatedb, rolcanlogin, rolreplication, rolbypassrls, rolsuper))
    FROM pg_authid WHERE oid >= 16384 OR rolname = 'owner'
    UNION ALL
    SELECT format('role %s is granted to %s%s by %s', roleid::regrole, member::regrole, CASE WHEN is_admin THEN ' with admin option' END, grantor::regrole)
    FROM memberships)
SELECT replace(line, '"', '') FROM lines
