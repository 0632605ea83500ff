//! An exhaustive check of branching against cleanup.

use simulation::model::{check_model, retention::RetentionModel};

#[test]
fn cleanup_never_deletes_what_a_branch_needs() {
    println!(
        "{} states",
        check_model(RetentionModel { restore_count: 2 })
    );
}
