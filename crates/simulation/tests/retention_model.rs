//! Exhaustive checks of branching, and of damage, against cleanup.

use simulation::model::{check_model, horizon::HorizonModel, retention::RetentionModel};

#[test]
fn cleanup_never_deletes_what_a_branch_needs() {
    println!(
        "{} states",
        check_model(RetentionModel { restore_count: 2 })
    );
}

#[test]
fn cleanup_never_deletes_the_source_of_a_damaged_run_that_a_branch_needs() {
    println!("{} states", check_model(HorizonModel));
}
