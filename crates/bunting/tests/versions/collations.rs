//! Stored data is not used under another version of its collation.

use crate::{create_tenant_of_each_version, execute_sql, expect_error};
use test_cluster::{Client, connect_client, query_i64};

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
        create_table(&connect_client(&url).await, "default").await;
        let sql = "UPDATE pg_collation SET collversion = '1' WHERE collprovider = 'i';
            UPDATE pg_database SET datcollversion = '1' WHERE datname = 'english'";
        execute_sql(&cluster.connect_as_operator(&main).await, sql).await;

        let owner = main.connect_client().await;
        expect_refusals(&owner).await;
        // No stored data has this collation.
        execute_sql(&owner, r#"SELECT 'a' < 'B' COLLATE "de-x-icu""#).await;
        let creation = r#"CREATE TABLE names (name text COLLATE "de-x-icu")"#;
        expect_error(&owner, creation, "REFRESH VERSION").await;
        let sql = r#"ALTER COLLATION "de-x-icu" REFRESH VERSION;
            ALTER COLLATION "en-x-icu" REFRESH VERSION; REINDEX TABLE words"#;
        execute_sql(&owner, &format!("{sql}; {creation}")).await;
        assert_eq!(query_i64(&owner, LOOKUP).await, 1);

        let owner = connect_client(&url).await;
        expect_refusals(&owner).await;
        execute_sql(&owner, "REINDEX DATABASE english").await;
        execute_sql(&owner, "ALTER DATABASE english REFRESH COLLATION VERSION").await;
        assert_eq!(query_i64(&connect_client(&url).await, LOOKUP).await, 1);
    }
}
