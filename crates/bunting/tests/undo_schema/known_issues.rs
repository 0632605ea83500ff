//! Expected failures. The README describes each.

use crate::exactness::USERS;
use crate::scenario::{Action::*, list_failures};
use test_cluster::TestCluster;

#[tokio::test]
#[should_panic(expected = "known issue: an earlier setval repeats a computed key")]
async fn the_sequence_of_a_computed_key_passes_the_restored_rows_after_an_earlier_setval() {
    let actions = &[
        Commit("CREATE SEQUENCE ids; CREATE TABLE t (id text DEFAULT 'n' || nextval('ids'))"),
        Commit("INSERT INTO t SELECT FROM generate_series(1, 9)\nSELECT setval('ids', 1)"),
        Mistake("DELETE FROM t"),
        Undo("0"),
        Expect("SELECT nextval('ids') > 9", "t"),
    ];
    let failures = list_failures(&TestCluster::start().await, &[("setval", actions)]).await;
    assert!(
        failures.is_empty(),
        "known issue: an earlier setval repeats a computed key"
    );
}
