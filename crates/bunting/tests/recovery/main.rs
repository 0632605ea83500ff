//! From a wrong statement to a repaired database: history, diff, promotion, import and the console.

mod actions;
mod branches;
mod console;
mod diff;
mod history;
mod import;
mod import_access;
mod import_cut_over;
mod import_faults;
mod import_follow;
mod import_rollback;
mod import_values;
mod import_write_stop;
mod instants;
mod moving_out;
mod promotion_limits;
mod replica_consistency;
mod replicas;
mod row_history;
mod sequences;
mod timing;
mod undo_rows;
mod undo_twin;
mod walkthrough;

use serde_json::Value;
use test_cluster::{Branch, TestCluster};

async fn run_sql(branch: &Branch, sql: &str) {
    let client = branch.wait_for_connection().await;
    test_cluster::query_rows(&client, sql).await;
}

/// Runs a command without `--json`, and returns its standard output.
async fn run_for_text(cluster: &TestCluster, arguments: &[&str]) -> String {
    let output = cluster
        .build_command()
        .args(arguments)
        .output()
        .await
        .unwrap();
    assert!(
        output.status.success(),
        "bunting {arguments:?}: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    String::from_utf8(output.stdout).unwrap()
}

/// Returns the field `name` of each object in `array`. A value that is not a string is its JSON.
fn list_fields(array: &Value, name: &str) -> Vec<String> {
    let fields = array.as_array().unwrap().iter().map(|object| &object[name]);
    fields
        .map(|field| {
            field
                .as_str()
                .map_or_else(|| field.to_string(), str::to_owned)
        })
        .collect()
}

async fn create_token(cluster: &TestCluster, tenant: &str) -> String {
    cluster
        .run_command(&["tenant", "create-token", tenant])
        .await["token"]
        .as_str()
        .unwrap()
        .to_owned()
}

/// Returns the size in the environment variable `name`, which scales a test into a measurement.
fn get_size(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}
