-- pg_upgrade gives every extension to the bootstrap superuser, and no command changes an extension's owner.
-- The caller replaces the name in braces with an expression for that owner's OID.
WITH changed AS (
    UPDATE pg_extension SET extowner = {owner} WHERE oid >= 16384 AND extowner = 10 RETURNING tableoid, oid, extowner)
-- PostgreSQL records no dependency on a predefined role, whose OID is below 12000.
INSERT INTO pg_shdepend SELECT d.oid, c.tableoid, c.oid, 0, 'pg_authid'::regclass, extowner, 'o'
FROM changed c, pg_database d WHERE datname = current_database() AND extowner >= 12000
