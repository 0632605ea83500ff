//! Exhaustive checks of the backup's order of copies, and of its cleanup.

use simulation::model::{
    backup::{BackupModel, losses::LossModel},
    backup_time::TimeModel,
    check_model,
};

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

#[test]
fn check_passes_an_intact_backup_and_after_any_loss_only_a_recoverable_one() {
    let model = BackupModel {
        end_offset: 2,
        has_cleanup: true,
    };
    println!("{} states", check_model(LossModel(model)));
}

#[test]
fn time_passes_no_missing_commit_despite_peers_clocks_and_new_log_nodes() {
    println!("{} states", check_model(TimeModel { tick_count: 4 }));
}
