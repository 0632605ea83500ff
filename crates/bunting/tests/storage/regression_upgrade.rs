//! The upgrade of the database that PostgreSQL's regression suite leaves.

use test_cluster::{Branch, MajorVersion, TestCluster, connect_client, query_rows};

/// Removes what stock `pg_upgrade` refuses too: the suite's library for 15, and definitions that 18 forbids.
const REMOVE_UNSUPPORTED_OBJECTS: &str = "DO $$ BEGIN
  EXECUTE (SELECT format('DROP FUNCTION %s CASCADE', string_agg(oid::regprocedure::text, ', ')) FROM pg_proc WHERE probin LIKE '/%');
  ALTER TABLE tab_core_types DROP COLUMN aclitem;
  DROP TABLE gtest_normal_child, gtest_normal_child2;
END $$";

const LIST_DIGESTS: &str = "SET search_path = ''; SET extra_float_digits = 1;
SELECT oid::regclass::text, query_to_xml(format(
  'SELECT count(*), sum(hashtext(t::text)) FROM ONLY %s t', oid::regclass), false, true, '')
FROM pg_class WHERE relkind IN ('r', 'm') AND relispopulated AND relpersistence = 'p' AND oid >= 16384 ORDER BY 1";

/// `main` is on PostgreSQL 15, and has the database `regression`.
pub async fn check_upgrade(cluster: &TestCluster, main: &Branch) {
    let client = connect_client(&cluster.get_operator_url(main, "regression").await).await;
    query_rows(&client, REMOVE_UNSUPPORTED_OBJECTS).await;
    let expected = query_rows(&client, LIST_DIGESTS).await;
    assert!(expected.len() > 400, "{} tables", expected.len());
    let arguments = [&main.tenant, &main.name, "--postgres-version=18"];
    cluster
        .run_command(&[&["branch", "upgrade"], &arguments[..]].concat())
        .await;
    let url = cluster.get_operator_url(main, "regression").await;
    let actual = query_rows(&connect_client(&url).await, LIST_DIGESTS).await;
    let missing = Vec::from_iter(expected.iter().filter(|row| !actual.contains(row)));
    assert!(actual == expected, "{missing:?}");
    let installation = pg_installation::find_installation(&[], Some(MajorVersion::V18)).unwrap();
    let mut check = tokio::process::Command::new(installation.get_program("pg_amcheck"));
    check.args([
        "--install-missing",
        "--heapallindexed",
        "--parent-check",
        "--jobs=4",
        &url,
    ]);
    let output = check.output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
}
