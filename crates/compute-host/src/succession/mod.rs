//! Failover to a designated successor, which needs neither a controller nor the object store.
//!
//! [`writer`] is the running compute's side, [`successor`] the other host's, and [`compute_protocol::detector`] decides
//! when the writer has failed.

mod successor;
pub mod writer;

pub use successor::announce_takeover;

use crate::host::Host;
use log_client::{Designations, LogClient};
use parking_lot::Mutex;
use rpc::succession::{AttestDesignation, OpenDesignation, PollWriter, WatchWriter};
use std::{collections::HashSet, sync::Arc};
use tokio_util::task::TaskTracker;
use types::{Attestation, BranchKey, DesignationId};

pub struct Succession {
    /// Has its own connections, so that no large response delays a poll.
    client: rpc::Client,
    logs: LogClient,
    designations: Mutex<Designations>,
    /// The designations that have a task in `tasks`.
    watched: Mutex<HashSet<DesignationId>>,
    tasks: TaskTracker,
}

impl Succession {
    pub fn new(client: &rpc::Client) -> Self {
        let client = client.create_separate_pool(None);
        Self {
            logs: LogClient::new(client.clone()),
            client,
            designations: Mutex::new(Designations::new(rand::random())),
            watched: Mutex::default(),
            tasks: TaskTracker::new(),
        }
    }

    /// Keeps this host from starting the branch by itself.
    pub fn retire_branch(&self, key: BranchKey) {
        self.designations.lock().retire_branch(key);
    }

    /// After the node's shutdown, returns once each designation is reported to a controller. The
    /// next process could not attest it.
    pub async fn wait_for_retirements(&self) {
        self.tasks.close();
        self.tasks.wait().await;
    }

    fn attest_designation(&self, request: &AttestDesignation) -> Attestation {
        let mut designations = self.designations.lock();
        if request.retires {
            designations.retire_designation(request.key, request.designation);
        }
        designations.attest_designation(request.designation)
    }
}

pub fn create_router(host: &Arc<Host>) -> rpc::Router {
    rpc::Router::new()
        .add_route(host.clone(), |host, request: OpenDesignation| async move {
            let mut designations = host.succession.designations.lock();
            Ok(designations.open_designation(request.key, request.writer_generation))
        })
        .add_route(host.clone(), |host, request: WatchWriter| async move {
            if host
                .succession
                .watched
                .lock()
                .insert(request.successor.designation)
            {
                let task = successor::run_successor(host.clone(), request);
                tasks::spawn_critical_task("a successor", host.succession.tasks.track_future(task));
            }
            Ok(())
        })
        .add_route(
            host.clone(),
            |host, request: AttestDesignation| async move {
                Ok(host.succession.attest_designation(&request))
            },
        )
        .add_route(host.clone(), |host, request: PollWriter| async move {
            Ok(writer::answer_poll(&host, request))
        })
}
