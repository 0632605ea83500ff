//! Stored data is not used under another version of its collation.

use crate::{create_tenant_of_each_version, execute_sql, expect_error};
use test_cluster::{Client, TestCluster, connect_client, get_current_time, query_i64};

const LOOKUP: &str = "SET enable_seqscan = off; SELECT count(*) FROM words WHERE word > 'a'";

async fn create_table(client: &Client, collation: &str) {
    let sql = format!(
        r#"CREATE TABLE words (word text COLLATE "{collation}" PRIMARY KEY);
        INSERT INTO words VALUES ('a'), ('B')"#
    );
    execute_sql(client, &sql).await;
}

async fn expect_refusals(client: &Client) {
    for sql in [
        LOOKUP,
        "INSERT INTO words VALUES ('c')",
        "CREATE INDEX ON words (word)",
        // A host with the recorded version would trust the rebuilt index.
        "REINDEX TABLE words",
    ] {
        expect_error(client, sql, "another version on this compute host").await;
    }
}

/// Each update of a catalog gives it the content that a host with another ICU would have written.
#[tokio::test]
async fn outdated_collation_is_refused_until_the_owner_refreshes_it() {
    let (cluster, branches) = create_tenant_of_each_version().await;
    for main in branches {
        let (owner, url) = (
            main.connect_client().await,
            main.url.replace("/app", "/english"),
        );
        create_table(&owner, "en-x-icu").await;
        let sql = "CREATE DATABASE english TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE en";
        execute_sql(&owner, sql).await;
        let earlier_session = connect_client(&url).await;
        create_table(&earlier_session, "default").await;
        let sql = "UPDATE pg_collation SET collversion = '1' WHERE collprovider = 'i';
            UPDATE pg_database SET datcollversion = '1' WHERE datname = 'english'";
        execute_sql(&cluster.connect_as_operator(&main).await, sql).await;
        let since = get_current_time().to_string();
        execute_sql(&earlier_session, "DELETE FROM words WHERE word = 'B'").await;
        let until = get_current_time().to_string();

        let owner = main.connect_client().await;
        expect_refusals(&owner).await;
        // No stored data has this collation.
        execute_sql(&owner, r#"SELECT 'a' < 'B' COLLATE "de-x-icu""#).await;
        let creation = r#"CREATE TABLE names (name text COLLATE "de-x-icu")"#;
        execute_sql(&owner, creation).await;
        let sql = "CREATE INDEX ON names (name); INSERT INTO names VALUES ('a'), ('B');
            SELECT count(*) FROM pg_collation WHERE collprovider = 'i' AND collversion <> '1'";
        assert_eq!(query_i64(&main.connect_client().await, sql).await, 1);
        let sql = r#"ALTER COLLATION "en-x-icu" REFRESH VERSION; REINDEX TABLE words"#;
        execute_sql(&owner, sql).await;
        assert_eq!(query_i64(&owner, LOOKUP).await, 1);

        let owner = connect_client(&url).await;
        expect_refusals(&owner).await;
        execute_sql(&owner, "ALTER DATABASE english REFRESH COLLATION VERSION").await;
        execute_sql(&owner, "REINDEX DATABASE english").await;
        assert_eq!(query_i64(&owner, LOOKUP).await, 0);
        let command = format!(
            "undo {} --database english --since {since} --until {until} --apply",
            main.tenant
        );
        cluster
            .run_command(&Vec::from_iter(command.split(' ')))
            .await;
        assert_eq!(query_i64(&owner, LOOKUP).await, 1);
    }
}

#[tokio::test]
async fn outdated_collation_without_recorded_dependencies_is_refused() {
    let (cluster, branches) = create_tenant_of_each_version().await;
    let main = branches.last().unwrap();
    create_table(&main.connect_client().await, "unicode").await;
    let sql = "UPDATE pg_collation SET collversion = '1' WHERE collname = 'unicode'";
    execute_sql(&cluster.connect_as_operator(main).await, sql).await;

    let owner = main.connect_client().await;
    expect_refusals(&owner).await;
    execute_sql(
        &owner,
        "ALTER COLLATION unicode REFRESH VERSION; REINDEX TABLE words",
    )
    .await;
    assert_eq!(query_i64(&owner, LOOKUP).await, 1);
}

#[tokio::test]
async fn undo_and_diff_read_partitions_before_the_refresh_of_their_collations() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let sql = "CREATE DATABASE english TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE en";
    execute_sql(&main.connect_client().await, sql).await;
    let owner = connect_client(&main.url.replace("/app", "/english")).await;
    let sql = r#"CREATE TABLE words (word text COLLATE "en-x-icu" PRIMARY KEY) PARTITION BY RANGE (word);
        CREATE TABLE early_words PARTITION OF words FOR VALUES FROM ('a') TO ('m');
        CREATE TABLE late_words PARTITION OF words FOR VALUES FROM ('m') TO ('z');
        INSERT INTO words VALUES ('a'), ('B')"#;
    execute_sql(&owner, sql).await;
    let sql = "UPDATE pg_collation SET collversion = '1' WHERE collname = 'en-x-icu';
        UPDATE pg_database SET datcollversion = '1' WHERE datname = 'english'";
    execute_sql(&cluster.connect_as_operator(&main).await, sql).await;
    cluster.create_branch(&main, "copy").await;
    let since = get_current_time();
    execute_sql(&owner, "DELETE FROM words WHERE word = 'B'").await;
    let undo = format!(
        "undo shop --since {since} --until {} --apply",
        get_current_time()
    );
    let sql = r#"ALTER DATABASE english REFRESH COLLATION VERSION;
        ALTER COLLATION "en-x-icu" REFRESH VERSION; REINDEX TABLE early_words"#;
    execute_sql(&owner, sql).await;
    for command in ["diff shop copy main --table words", &undo] {
        let arguments = command.split(' ').chain(["--database", "english"]);
        cluster.run_command(&Vec::from_iter(arguments)).await;
    }
    assert_eq!(query_i64(&owner, LOOKUP).await, 1);
}
