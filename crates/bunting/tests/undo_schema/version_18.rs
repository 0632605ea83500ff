//! Definitions that PostgreSQL 15 lacks.

use crate::scenario::{Action, Action::*, list_failures};
use crate::{definitions::check_reversals, run_target_commits, run_undo};
use test_cluster::{MajorVersion::V18, TestCluster, query_rows};

const SCHEMA: &str = "
    CREATE EXTENSION btree_gist; CREATE DOMAIN code AS text CONSTRAINT has_code NOT NULL;
    CREATE TABLE prices (id int CONSTRAINT has_id NOT NULL, during int4range, label code, note text DEFAULT 'none',
        amount int NOT NULL NO INHERIT CHECK (amount > 9) NOT ENFORCED, doubled int GENERATED ALWAYS AS (amount * 2),
        PRIMARY KEY (id, during WITHOUT OVERLAPS));
    CREATE TABLE sales (number int PRIMARY KEY, id int, during int4range, previous int REFERENCES sales NOT ENFORCED,
        FOREIGN KEY (id, PERIOD during) REFERENCES prices);
    CREATE TABLE totals (amount int, doubled int GENERATED ALWAYS AS (amount * 2));
    CREATE TABLE refunds (LIKE sales) INHERITS (sales); CREATE TABLE exchanges (reason text) INHERITS (sales);
    CREATE TABLE events (id int GENERATED ALWAYS AS IDENTITY, kind int NOT NULL) PARTITION BY LIST (id);
    CREATE TABLE created PARTITION OF events FOR VALUES IN (1);
    CREATE TABLE attached (id int NOT NULL, kind int NOT NULL); ALTER TABLE events ATTACH PARTITION attached DEFAULT;
    INSERT INTO prices VALUES (1, '[0,5)', 'a', NULL, 1), (1, '[5,9)', 'b', 'b', 2);
    INSERT INTO sales VALUES (1, 1, '[3,7)', 99); INSERT INTO events (kind) VALUES (1), (2);
    ALTER TABLE prices ADD CONSTRAINT has_note NOT NULL note NOT VALID;
    COMMENT ON CONSTRAINT has_id ON prices IS 'x'; GRANT MAINTAIN ON prices TO PUBLIC";

const REVERSIBLE: [&str; 8] = [
    "DROP SCHEMA public CASCADE",
    "DROP TABLE sales, attached CASCADE",
    "DROP TABLE refunds, exchanges; ALTER TABLE events DETACH PARTITION created",
    "ALTER TABLE prices DROP amount CASCADE, DROP note",
    "ALTER TABLE prices DROP CONSTRAINT has_note; ALTER TABLE prices RENAME CONSTRAINT has_id TO other",
    "ALTER TABLE events ALTER kind DROP NOT NULL; UPDATE events SET kind = NULL; ALTER DOMAIN code DROP NOT NULL",
    "ALTER TABLE sales ALTER id SET NOT NULL, ADD tripled int GENERATED ALWAYS AS (id * 3) NOT NULL",
    "ALTER TABLE events ADD extra int NOT NULL DEFAULT 0",
];

/// Each mistake, and what `bunting diff` shows of it.
const IRREVERSIBLE: [(&str, &str); 4] = [
    (
        "ALTER TABLE totals ALTER doubled SET EXPRESSION AS (amount * 7)",
        "7)) VIRTUAL",
    ),
    (
        "UPDATE prices SET note = ''; ALTER TABLE prices VALIDATE CONSTRAINT has_note",
        "NOT NULL note NOT VALID",
    ),
    (
        "ALTER TABLE prices ALTER CONSTRAINT prices_amount_not_null INHERIT",
        "NOT NULL amount NO INHERIT",
    ),
    (
        "ALTER TABLE sales ALTER CONSTRAINT sales_id_during_fkey NOT ENFORCED",
        "during) NOT ENFORCED",
    ),
];

#[tokio::test]
async fn reverses_or_refuses_each_new_kind_of_definition() {
    let cluster = TestCluster::builder()
        .with_postgres_versions(&[V18])
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    query_rows(&main.connect_client().await, SCHEMA).await;
    for (index, (mistake, expected)) in IRREVERSIBLE.into_iter().enumerate() {
        let branch = cluster
            .create_branch(&main, &format!("refused-{index}"))
            .await;
        let undo = run_target_commits(&branch, mistake).await;
        let failure = run_undo(&cluster, &undo, &["--apply"])
            .await
            .expect_err(mistake);
        assert_eq!(failure.get_code(), "irreversible", "{failure:?}");
        let diff = cluster
            .run_command(&["diff", "shop", "main", &branch.name])
            .await;
        assert!(diff["schema"].to_string().contains(expected), "{diff}");
    }
    check_reversals(&cluster, &main, &REVERSIBLE.map(|mistake| (mistake, ""))).await;
}

#[tokio::test]
async fn restores_inherited_constraints_and_the_tables_of_extensions() {
    const POSTGIS: &str = "CREATE EXTENSION postgis";
    const CHANGE_SYSTEMS: Action = Commit(
        "DELETE FROM spatial_ref_sys WHERE srid = 2000; UPDATE spatial_ref_sys SET auth_name = 'own' WHERE srid = 2001",
    );
    let cluster = TestCluster::builder()
        .with_postgres_versions(&[V18])
        .start()
        .await;
    let failures = list_failures(&cluster, &[
        ("not-null-name", &[
            Commit("CREATE TABLE t (id int NOT NULL) PARTITION BY LIST (id); CREATE TABLE rest (id int CONSTRAINT own NOT NULL)
                ALTER TABLE t ATTACH PARTITION rest DEFAULT"),
            TargetCommit("ALTER TABLE t ALTER id DROP NOT NULL"), Undo("0"),
            Expect("SELECT conislocal, coninhcount FROM pg_constraint WHERE conname = 'own'", "f|1"),
        ]),
        ("recreated-extension", &[
            Commit(POSTGIS), CHANGE_SYSTEMS, TargetCommit("DROP EXTENSION postgis; CREATE EXTENSION postgis"), Undo("0"),
            Expect("SELECT auth_name FROM spatial_ref_sys WHERE srid IN (2000, 2001)", "own"),
        ]),
        ("written-extension", &[TargetCommit(POSTGIS), CHANGE_SYSTEMS, Refuse("0", "conflict", "table of an extension")]),
        ("boxes", &[
            Commit(POSTGIS), Commit("CREATE TABLE t AS SELECT n, st_makeenvelope(1.0 / n, 1, 2, 2)::box2d FROM unnest('{2,7}'::float8[]) n"),
            TargetCommit("DELETE FROM t WHERE n = 2"), Undo("0"), TargetCommit("DELETE FROM t"), Refuse("1", "irreversible", "box2d"),
        ]),
    ]).await;
    assert!(failures.is_empty(), "failed scenarios: {failures:?}");
}
