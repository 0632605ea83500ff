//! Clusters of the previous release. A shallow clone cannot build it, so the Makefile's
//! `RUNNABLE_TESTS` must match the name of each test that uses one.

use std::path::PathBuf;
use std::process::{Command, Stdio};

use crate::{Builder, TestCluster, get_binary_path};

/// Returns `BUNTING_TEST_EARLIER_BINARY`, or else the previous release, which the first call builds.
pub fn get_earlier_binary_path() -> PathBuf {
    if let Some(path) = std::env::var_os("BUNTING_TEST_EARLIER_BINARY") {
        return path.into();
    }
    let script = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../scripts/build-earlier-release"
    );
    let output = Command::new(script)
        .stderr(Stdio::inherit())
        .output()
        .unwrap();
    assert!(output.status.success(), "{script} failed");
    String::from_utf8(output.stdout).unwrap().trim_end().into()
}

impl Builder {
    pub async fn start_earlier_release(self) -> TestCluster {
        let mut cluster = self.prepare();
        cluster.set_binary(get_earlier_binary_path());
        cluster.start_all_nodes().await;
        cluster
    }
}

impl TestCluster {
    /// Stops the running nodes cleanly, and starts all nodes with the current binary.
    pub async fn upgrade_all_nodes(&mut self) {
        self.run_command(&["down"]).await;
        self.set_binary(get_binary_path());
        self.start_all_nodes().await;
    }
}
