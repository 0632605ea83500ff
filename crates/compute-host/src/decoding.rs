//! The host's part in logical decoding: it supplies the committed log, and the branch's horizon.

use crate::{
    compute::HostedCompute,
    host::Host,
    postgres::{Command, DataDirectory},
};
use log_reader::{LogReader, ReadBudget};
use object_client::ObjectClient;
use slots::{HORIZON_FILE, LOG_SOCKET_FILE, SLOT_COUNT_MAX};
use std::{convert::Infallible, io, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{UnixListener, UnixStream},
    sync::{Notify, watch},
    task::JoinSet,
};
use types::{ComputeSpec, Lsn};

/// The memory in which all decoders of one compute read ahead.
const READ_BUDGET_BYTES: u64 = 128 << 20;
const HORIZON_REFRESH_INTERVAL: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Exists for a writer whose tenant has logical replication, or whose branch still has slots. The log
/// of such a branch stays decodable, so that turning the setting off and on loses no change.
pub struct Decoding {
    listener: UnixListener,
    directory: Arc<DataDirectory>,
    missing_log: Arc<Notify>,
}

impl Decoding {
    pub fn configure_server(
        spec: &ComputeSpec,
        directory: &Arc<DataDirectory>,
        command: &mut Command,
    ) -> io::Result<Self> {
        let branch = spec.branch.log.key.branch;
        command.set_variable(slots::BRANCH_VARIABLE, branch.to_string());
        if spec.settings.logical_replication {
            command.set_variable(slots::DECODING_VARIABLE, "1");
        }
        // These take precedence over the configuration file.
        command.add_arguments([
            "--wal_level=logical",
            &format!("--max_replication_slots={SLOT_COUNT_MAX}"),
            &format!("--max_wal_senders={SLOT_COUNT_MAX}"),
            // The shim checks each command when PostgreSQL logs it.
            "--log_replication_commands=on",
            "--max_slot_wal_keep_size=-1",
        ]);
        let path = directory.get_short_path().join(LOG_SOCKET_FILE);
        let listener = UnixListener::bind(&path)?;
        std::os::unix::fs::lchown(path, directory.get_owner_id(), directory.get_owner_id())?;
        Ok(Self {
            listener,
            directory: directory.clone(),
            missing_log: Arc::default(),
        })
    }

    /// Returns when the caller should refresh the spec, whose horizon rises without notice.
    pub async fn wait_for_refresh(&self) {
        let _ = tokio::time::timeout(HORIZON_REFRESH_INTERVAL, self.missing_log.notified()).await;
        tokio::time::sleep(RETRY_DELAY).await;
    }

    pub async fn serve_decoders(&self, host: &Host, compute: &HostedCompute) -> Infallible {
        let (budget, mut specs) = (ReadBudget::new(READ_BUDGET_BYTES), compute.watch_spec());
        let mut streams = JoinSet::new();
        specs.mark_changed();
        loop {
            let result = tokio::select! {
                Ok(()) = specs.changed() => {
                    let horizon = specs.borrow_and_update().horizon_lsn.0.to_string();
                    self.directory.write_file(HORIZON_FILE, &horizon)
                }
                accepted = self.listener.accept() => accepted.map(|(socket, _)| {
                    let stream = LogStream {
                        client: host.node.client.clone(),
                        objects: host.node.objects.clone(),
                        budget: budget.clone(),
                        specs: specs.clone(),
                        missing_log: self.missing_log.clone(),
                    };
                    streams.spawn(stream.send_log(socket));
                }),
                Some(_) = streams.join_next() => Ok(()),
            };
            if let Err(error) = result {
                tracing::warn!(%error, "cannot serve logical decoding");
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }
}

struct LogStream {
    client: rpc::Client,
    objects: ObjectClient,
    budget: ReadBudget,
    specs: watch::Receiver<Arc<ComputeSpec>>,
    missing_log: Arc<Notify>,
}

impl LogStream {
    /// An error means that the decoder has disconnected.
    async fn send_log(mut self, mut socket: UnixStream) -> io::Result<()> {
        let start_lsn = Lsn(socket.read_u64_le().await?);
        let log = self.specs.borrow_and_update().branch.log.clone();
        let mut reader = LogReader::open(
            self.client,
            self.objects,
            self.budget,
            log.key,
            Some(log.configuration),
            start_lsn,
            None,
        );
        let control = reader.get_control();
        let byte_counter = metrics::counter!("bunting_compute_decoded_log_bytes_total");
        loop {
            let chunk = tokio::select! {
                chunk = reader.read_chunk() => chunk,
                Ok(()) = self.specs.changed() => {
                    let spec = self.specs.borrow_and_update();
                    control.set_configuration(spec.branch.log.configuration.clone());
                    continue;
                }
                // The decoder sends the position that it waits for, which is durable or about to be.
                lsn = socket.read_u64_le() => {
                    control.request_lsn(Lsn(lsn?));
                    continue;
                }
            };
            match chunk {
                Ok(chunk) => {
                    byte_counter.increment(chunk.wal.len() as u64);
                    socket.write_all(&chunk.wal).await?;
                }
                Err(log_reader::Error::Store(error)) => {
                    tracing::warn!(%error, "a decoder waits for the archive");
                }
                Err(error) => {
                    tracing::warn!(%error, "a decoder cannot continue");
                    self.missing_log.notify_one();
                    return Ok(());
                }
            }
        }
    }
}
