//! SeaweedFS, as an S3 server that shares no code with Bunting.

use std::ffi::OsStr;
use std::fs::File;

use local_cluster::PortBlock;
use object_client::{ObjectClient, ObjectStoreOptions};
use serde_json::json;
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::{Builder, WAIT_TIMEOUT};

const ACCESS_KEY_ID: &str = "bunting";
const SECRET_ACCESS_KEY: &str = "a secret for one test";

pub struct SeaweedFs {
    _process: Child,
    _directory: TempDir,
    ports: PortBlock,
}

impl SeaweedFs {
    /// Returns once the `weed` at `program` accepts writes. It creates the bucket on the first.
    pub async fn start(program: &OsStr) -> Self {
        let (directory, ports) = (TempDir::new().unwrap(), PortBlock::reserve().unwrap());
        let credentials = [json!({ "accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY })];
        let identity = json!({ "name": "bunting", "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"] });
        std::fs::write(
            directory.path().join("s3.json"),
            json!({ "identities": [identity] }).to_string(),
        )
        .unwrap();
        let mut command = Command::new(program);
        command.args([
            "server",
            "-dir=.",
            "-ip=127.0.0.1",
            "-master.telemetry=false",
            "-volume.max=30",
        ]);
        command.args([
            "-master.volumeSizeLimitMB=256",
            "-s3",
            "-s3.config=s3.json",
            "-s3.port.iceberg=0",
        ]);
        for (service, port) in ["s3", "master", "volume", "filer"]
            .into_iter()
            .zip((ports.base_port..).step_by(2))
        {
            command.args([
                format!("-{service}.port={port}"),
                format!("-{service}.port.grpc={}", port + 1),
            ]);
        }
        let log = File::create(directory.path().join("log")).unwrap();
        command
            .current_dir(directory.path())
            .stdout(log.try_clone().unwrap())
            .stderr(log);
        let server = Self {
            _process: command.kill_on_drop(true).spawn().unwrap(),
            _directory: directory,
            ports,
        };
        let options = ObjectStoreOptions::new(
            vec![server.format_endpoint()],
            ACCESS_KEY_ID,
            SECRET_ACCESS_KEY,
        );
        let objects = ObjectClient::new(&options)
            .unwrap()
            .with_timeout(WAIT_TIMEOUT);
        objects.put_object("started", "yes".into()).await.unwrap();
        server
    }

    fn format_endpoint(&self) -> String {
        format!("http://127.0.0.1:{}", self.ports.base_port)
    }
}

impl Builder {
    /// Replaces the local object store by `server`, which must outlive the cluster.
    pub fn with_seaweedfs(self, server: &SeaweedFs) -> Self {
        self.with_arguments(["--s3-endpoint", &server.format_endpoint()])
            .with_environment("BUNTING_S3_ACCESS_KEY_ID", ACCESS_KEY_ID)
            .with_environment("BUNTING_S3_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY)
    }
}
