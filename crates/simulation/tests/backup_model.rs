//! Exhaustive checks of the backup's order of copies, and of its cleanup.

use simulation::model::{backup::BackupModel, check_model};

#[test]
fn backup_is_recoverable_at_every_step_of_its_copies() {
    let model = BackupModel {
        end_offset: 3,
        has_cleanup: false,
    };
    println!("{} states", check_model(model));
}

#[test]
fn backup_deletes_nothing_that_a_kept_root_needs() {
    let model = BackupModel {
        end_offset: 2,
        has_cleanup: true,
    };
    println!("{} states", check_model(model));
}
