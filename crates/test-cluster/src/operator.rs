//! Superuser access to a compute, through the socket that only its host's user can reach.

use crate::{Branch, Client, TestCluster};

impl TestCluster {
    /// Starts the branch's compute if it is suspended, and returns its postmaster's process ID.
    pub async fn get_postmaster_pid(&self, branch: &Branch) -> u64 {
        let _client = branch.wait_for_connection().await;
        let shown = self.show_running_branch(branch).await;
        let pid = shown["compute"]["pid"].as_u64();
        pid.unwrap_or_else(|| panic!("no compute in {shown}"))
    }

    /// Returns a superuser's URL for `database`, which is valid until the compute stops.
    pub async fn get_operator_url(&self, branch: &Branch, database: &str) -> String {
        let pid = self.get_postmaster_pid(branch).await;
        format!("postgresql://bunting_admin@%2Fproc%2F{pid}%2Fcwd%2Foperator/{database}")
    }

    /// Connects as the superuser to the database of the branch's URL.
    pub async fn connect_as_operator(&self, branch: &Branch) -> Client {
        crate::connect_client(&self.get_operator_url(branch, "app").await).await
    }
}
