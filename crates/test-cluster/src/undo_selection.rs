//! Runs the undo that `bunting history` gives for an event or an action.

use crate::TestCluster;
use serde_json::Value;

impl TestCluster {
    /// `selection` is the `undo` or `period` of whole commits in the default branch and database.
    pub async fn apply_selection(&self, tenant: &str, selection: &Value) {
        let mut arguments = vec!["undo", tenant, "--apply"];
        for lsn in selection["commits"]
            .as_array()
            .expect("an undo has commits")
        {
            arguments.extend(["--commit", lsn.as_str().expect("an LSN is a string")]);
        }
        for option in ["--since", "--until"] {
            arguments.extend(
                selection[&option[2..]]
                    .as_str()
                    .iter()
                    .flat_map(|time| [option, time]),
            );
        }
        self.run_command(&arguments).await;
    }
}
