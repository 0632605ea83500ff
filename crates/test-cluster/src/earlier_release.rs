//! Clusters of earlier releases. A shallow clone cannot build those, so the Makefile's
//! `RUNNABLE_TESTS` must match the name of each test that uses one.

use std::path::PathBuf;
use std::process::{Command, Stdio};

use crate::{Builder, TestCluster, get_binary_path};

/// Returns the binary of release c1fd502, the oldest that can be upgraded one node at a time.
pub fn get_earlier_binary_path() -> PathBuf {
    get_release_binary_path("BUNTING_TEST_EARLIER_BINARY", "earliest")
}

/// Returns the binary of the release before the current one.
pub fn get_previous_binary_path() -> PathBuf {
    get_release_binary_path("BUNTING_TEST_PREVIOUS_BINARY", "previous")
}

/// Returns the value of `variable`, or else the binary of `release`, which the first call builds.
fn get_release_binary_path(variable: &str, release: &str) -> PathBuf {
    if let Some(path) = std::env::var_os(variable) {
        return path.into();
    }
    let script = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../scripts/build-earlier-release"
    );
    let output = Command::new(script)
        .arg(release)
        .stderr(Stdio::inherit())
        .output()
        .unwrap();
    assert!(output.status.success(), "{script} failed");
    String::from_utf8(output.stdout).unwrap().trim_end().into()
}

impl Builder {
    pub async fn start_earlier_release(self) -> TestCluster {
        self.start_with_binary(get_earlier_binary_path()).await
    }

    pub async fn start_with_binary(self, binary: PathBuf) -> TestCluster {
        let mut cluster = self.prepare();
        cluster.set_binary(binary);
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
