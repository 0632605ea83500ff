//! psql scripts for a superuser that make PostgreSQL write every type of page-changing record.

/// One script for each access method. They can run in one database, in any order.
pub const ACCESS_METHODS: [&str; 8] = [
    include_str!("../workloads/heap.sql"),
    include_str!("../workloads/btree.sql"),
    include_str!("../workloads/hash.sql"),
    include_str!("../workloads/gin.sql"),
    include_str!("../workloads/gist.sql"),
    include_str!("../workloads/spgist.sql"),
    include_str!("../workloads/brin.sql"),
    include_str!("../workloads/generic.sql"),
];

/// Returns a script for the index types of each of pgvector and PostGIS that is installed.
pub fn list_extension_scripts() -> Vec<&'static str> {
    let directory = crate::query_pg_config("--sharedir").join("extension");
    let scripts = [
        ("vector.control", include_str!("../workloads/pgvector.sql")),
        ("postgis.control", include_str!("../workloads/postgis.sql")),
    ];
    let installed = scripts
        .into_iter()
        .filter(|(name, _)| directory.join(name).exists());
    installed.map(|(_, script)| script).collect()
}

/// `CALL create_multixacts(N)` uses three transaction IDs and about two multixacts for each of N.
pub const CREATE_MULTIXACT_PROCEDURE: &str = "
    CREATE TABLE t AS SELECT i AS id, 0 AS value FROM generate_series(0, 9) i;
    CREATE PROCEDURE create_multixacts(count int) LANGUAGE plpgsql AS $$ BEGIN
        FOR i IN 1..count LOOP
            PERFORM FROM t WHERE id = i % 10 FOR KEY SHARE;
            BEGIN
                PERFORM FROM t WHERE id = i % 10 FOR SHARE;
                BEGIN
                    UPDATE t SET value = i WHERE id = i % 10;
                    PERFORM 1 / (i % 7);
                EXCEPTION WHEN division_by_zero THEN END;
            EXCEPTION WHEN division_by_zero THEN END;
            IF i % 11 = 0 THEN ROLLBACK; ELSE COMMIT; END IF;
        END LOOP;
    END $$";

/// `template0` must allow connections.
pub const FREEZE_ALL_DATABASES: &str = r"
    \! psql -XAtc 'SELECT datname FROM pg_database' | xargs -n1 psql -Xqc 'VACUUM FREEZE'
";
