//! Carries out the steps of the production [`ArchiveSchedule`], with uploads that fail, lose their
//! responses and overtake each other.

use super::{LogNode, append_records, publish_progress};
use crate::{
    Violation,
    fixture::LOG_KEY,
    require,
    seeded::{scheduler::Task, store::StoreClient, world::World},
};
use futures::{
    FutureExt, StreamExt, TryStreamExt, channel::oneshot, future::LocalBoxFuture, future::join_all,
    select_biased, stream::FuturesUnordered,
};
use log_archive::{Archive, ArchivedObject};
use log_protocol::{
    ArchiveInput, ArchiveSchedule, ArchiveSettings, ArchiveStep, LogPosition, ObjectRange,
    Threshold, Upload, UploadOutcome, get_uploader_rank,
};
use object_store::ObjectStore;
use std::{
    ops::Bound::{Excluded, Unbounded},
    rc::Rc,
    time::Duration,
};
use types::{BranchId, BranchKey, Frame, Lsn};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Archiver {
    reported_rank: Option<usize>,
    _task: Task,
}

impl Archiver {
    pub fn start(world: &Rc<World>, host: usize, branch: BranchId) -> Self {
        let member = Member {
            world: world.clone(),
            host,
            branch,
        };
        Self {
            reported_rank: None,
            _task: world.scheduler.spawn_task(member.run_archiver()),
        }
    }
}

/// Serves a controller's request to archive up to `lsn` at once.
pub async fn archive_log(
    world: &Rc<World>,
    host: usize,
    branch: BranchId,
    lsn: Lsn,
) -> Option<LogPosition> {
    let node = &world.log_nodes[host];
    (node.borrow_mut().get_log(branch))
        .filter(|log| lsn <= log.get_progress().commit)
        .map(|log| log.requested_lsn = log.requested_lsn.max(lsn))?;
    publish_progress(world, host, branch);
    let member = Member {
        world: world.clone(),
        host,
        branch,
    };
    select_biased! {
        () = member.wait_until_archived(lsn).fuse() => {}
        () = world.scheduler.sleep(REQUEST_TIMEOUT).fuse() => {}
    }
    let archived = node.borrow().get_archived(branch);
    archived.filter(|archived| archived.lsn >= lsn)
}

/// One node's copy of a log.
#[derive(Clone)]
struct Member {
    world: Rc<World>,
    host: usize,
    branch: BranchId,
}

enum Event {
    UploadEnded(Upload, UploadOutcome),
    PeersQueried,
}

impl Member {
    async fn run_archiver(self) {
        let (world, profile) = (&self.world, self.world.profile);
        let settings = ArchiveSettings {
            interval: Duration::from_millis(profile.upload_interval_milliseconds),
            object_wal_bytes: profile.object_wal_bytes,
            requested_object_wal_bytes: profile.object_wal_bytes.min(256),
        };
        let mut schedule = ArchiveSchedule::new(settings, world.read_clocks(self.host).monotonic);
        let mut events = FuturesUnordered::<LocalBoxFuture<Event>>::new();
        loop {
            world.wait_while_paused(self.host).await;
            match self.take_step(&mut schedule) {
                ArchiveStep::Finish => return,
                ArchiveStep::Advance(archived) => {
                    self.advance_archived(archived);
                    let member = self.clone();
                    let announce = async move { member.exchange_with_peers(true).await };
                    world.scheduler.spawn_task(announce).forget();
                }
                ArchiveStep::Wait {
                    uploads,
                    queries_peers,
                    threshold,
                    deadline,
                } => {
                    for upload in uploads {
                        events.push(Box::pin(self.run_upload(upload)));
                    }
                    if queries_peers {
                        let query = self.exchange_with_peers(false);
                        events.push(Box::pin(query.map(|()| Event::PeersQueried)));
                    }
                    select_biased! {
                        event = events.select_next_some() => match event {
                            Event::UploadEnded(upload, outcome) => schedule.record_outcome(upload, outcome),
                            Event::PeersQueried => schedule.record_peer_query(),
                        },
                        () = self.wait_for_change(threshold).fuse() => {}
                        () = self.sleep_until(deadline).fuse() => {}
                    }
                }
            }
        }
    }

    fn take_step(&self, schedule: &mut ArchiveSchedule) -> ArchiveStep {
        let mut node = self.world.log_nodes[self.host].borrow_mut();
        let disk = node.disk;
        let log = node
            .get_log(self.branch)
            .expect("a crash cancels this task");
        let step = schedule.take_step(&ArchiveInput {
            progress: log.get_progress(),
            rank: get_uploader_rank(log.acceptor.get_state(), disk),
            reported_rank: log.archiver.as_mut().and_then(|it| it.reported_rank.take()),
            find_boundary: |start_lsn, length| {
                let ends = log.index.extents.range((Excluded(start_lsn), Unbounded));
                let mut ends = ends.map(|(end_lsn, _)| *end_lsn);
                let first = ends.next();
                ends.take_while(|end| *end <= start_lsn + length)
                    .last()
                    .or(first)
            },
            now: self.world.read_clocks(self.host).monotonic,
        });
        if let ArchiveStep::Finish = step {
            log.archiver = None;
        }
        step
    }

    async fn sleep_until(&self, deadline: Option<Duration>) {
        let Some(deadline) = deadline else {
            return std::future::pending().await;
        };
        let time = self.world.convert_deadline(self.host, deadline);
        let delay = time.saturating_sub(self.world.get_time());
        self.world.scheduler.sleep(delay).await;
    }

    async fn wait_for_change(&self, threshold: Threshold) {
        let (sender, receiver) = oneshot::channel();
        match self.world.log_nodes[self.host]
            .borrow_mut()
            .get_log(self.branch)
        {
            Some(log) if !threshold.is_reached(&log.get_progress()) => {
                log.waiters.push((threshold, sender));
            }
            _ => return,
        }
        let _ = receiver.await;
    }

    /// Also returns if the node crashes.
    async fn wait_until_archived(&self, lsn: Lsn) {
        let threshold = Threshold {
            archived: lsn,
            ..Threshold::NEVER
        };
        while self.get_archived().is_some_and(|it| it.lsn < lsn) {
            self.wait_for_change(threshold).await;
        }
    }

    fn get_archived(&self) -> Option<LogPosition> {
        let node = self.world.log_nodes[self.host].borrow();
        node.get_archived(self.branch)
    }

    async fn run_upload(&self, upload: Upload) -> Event {
        let outcome = select_biased! {
            () = self.wait_until_archived(upload.range.end).fuse() => UploadOutcome::Obsolete,
            outcome = self.upload_frames(&upload).fuse() => outcome,
        };
        Event::UploadEnded(upload, outcome)
    }

    async fn upload_frames(&self, upload: &Upload) -> UploadOutcome {
        let world = &self.world;
        world.scheduler.sleep(upload.delay).await;
        world.wait_while_paused(self.host).await;
        let (range, frames) = {
            let mut node = world.log_nodes[self.host].borrow_mut();
            let log = node
                .get_log(self.branch)
                .expect("a crash cancels this task");
            let Some(range) = upload.get_unarchived_range(&log.get_progress()) else {
                return UploadOutcome::Obsolete;
            };
            let extents = log.index.extents.range(range.start + 1..=range.end);
            (
                range,
                Vec::from_iter(extents.map(|(_, (_, frame))| frame.clone())),
            )
        };
        let Some(object) = ObjectRange::from_frames(&range, &frames) else {
            world.check_result(Err(format!("node {} lacks frames of {range:?}", self.host)));
            return UploadOutcome::Unconfirmed;
        };
        let end = LogPosition::from_frame_end(&frames[frames.len() - 1]);
        world.check_result(self.check_committed(end));
        if world.draw_fault(world.profile.store_error_rate / 2.0) {
            // The attempt times out. Its request is lost, or takes effect at any time.
            let (member, delay) = (self.clone(), world.draw_choice(&[1, 1000]));
            let late_write = async move {
                let delay = member.world.draw_duration(0..delay);
                member.world.scheduler.sleep(delay).await;
                member.write_object(frames).await;
            };
            let is_applied = world.draw_fault(0.5);
            if is_applied {
                world.scheduler.spawn_task(late_write).forget();
            }
            world.record_event("unconfirmed upload", (self.host, &range, is_applied));
            world.scheduler.sleep(world.draw_store_latency()).await;
            return UploadOutcome::Unconfirmed;
        }
        self.write_object(frames).await;
        let is_early = self.get_archived().is_some_and(|it| it.lsn < range.start);
        let name = if is_early {
            "upload out of order"
        } else {
            "upload"
        };
        world.record_event(name, (self.host, self.branch, range));
        UploadOutcome::Confirmed(object)
    }

    /// Uses a client of its own, because a client runs one operation at a time.
    async fn write_object(&self, frames: Vec<Frame>) {
        let store = StoreClient::new(&self.world);
        let archive = Archive::new(store.objects.clone(), self.get_key());
        if let Err(error) = store.run_operation(archive.upload_frames(frames)).await {
            let violation = format!("the upload was not retried: {error}");
            self.world.check_result(Err(violation));
        }
    }

    fn get_key(&self) -> BranchKey {
        BranchKey {
            branch: self.branch,
            ..LOG_KEY
        }
    }

    fn check_committed(&self, position: LogPosition) -> Result<(), Violation> {
        let oracles = self.world.oracles.borrow();
        let committed = oracles[&self.branch].log.get_committed();
        require!(
            position.lsn <= committed.lsn,
            "{position:?} is uploaded, and the log is committed up to {committed:?}"
        );
        Ok(())
    }

    fn advance_archived(&self, archived: LogPosition) {
        self.world.check_result(self.check_objects(archived.lsn));
        let mut node = self.world.log_nodes[self.host].borrow_mut();
        let log = node.get_log(self.branch);
        let record = log.and_then(|log| log.acceptor.advance_archived(archived));
        drop(node);
        if let Some(record) = record {
            append_records(&self.world, self.host, self.branch, vec![record]);
        }
    }

    /// The store must hold every unexpired byte from the highest archived position so far up to `archived_lsn`.
    fn check_objects(&self, archived_lsn: Lsn) -> Result<(), Violation> {
        let mut oracles = self.world.oracles.borrow_mut();
        let oracle = oracles.get_mut(&self.branch).expect("the log has a writer");
        if archived_lsn <= oracle.archived_lsn {
            return Ok(());
        }
        let prefix = format!("log/{}", self.get_key()).into();
        let listing = self
            .world
            .object_store
            .list(Some(&prefix))
            .try_collect::<Vec<_>>();
        let listing = listing.now_or_never().and_then(Result::ok);
        let keys = listing
            .expect("a store in memory answers at once")
            .into_iter();
        let mut objects =
            Vec::from_iter(keys.filter_map(|it| ArchivedObject::parse_key(it.location.as_ref())));
        objects.sort_by_key(|object| object.start_lsn);
        let start_lsn = oracle.archived_lsn.max(oracle.expired_lsn);
        let stored_lsn = objects.iter().fold(start_lsn, |lsn, object| {
            if object.start_lsn <= lsn {
                lsn.max(object.end_lsn)
            } else {
                lsn
            }
        });
        require!(
            archived_lsn <= stored_lsn,
            "log {} counts as archived up to {archived_lsn}, and has a gap at {stored_lsn}",
            self.branch
        );
        oracle.archived_lsn = archived_lsn;
        Ok(())
    }

    /// Sends the archived position to the other members and adopts what they know.
    async fn exchange_with_peers(&self, has_uploaded: bool) {
        let (archived, rank, hosts) = {
            let mut node = self.world.log_nodes[self.host].borrow_mut();
            let disk = node.disk;
            let Some(log) = node.get_log(self.branch) else {
                return;
            };
            let state = log.acceptor.get_state();
            let members = state.spec.configuration.iter_members();
            let peers = members.filter(|member| member.disk != disk);
            (
                state.get_archived(),
                has_uploaded.then(|| get_uploader_rank(state, disk)),
                Vec::from_iter(peers.map(|peer| LogNode::get_host(peer.disk))),
            )
        };
        let exchanges = hosts.into_iter().map(async |host| {
            let peer = Self {
                host,
                ..self.clone()
            };
            self.send_message(host).await?;
            if let Some(log) = self.world.log_nodes[host].borrow_mut().get_log(self.branch)
                && let Some(archiver) = &mut log.archiver
            {
                archiver.reported_rank = rank.or(archiver.reported_rank);
            }
            peer.advance_archived(archived);
            let peer_archived = peer.get_archived()?;
            peer.send_message(self.host).await?;
            self.advance_archived(peer_archived);
            Some(())
        });
        join_all(exchanges).await;
    }

    /// Returns `None` if the message is lost.
    async fn send_message(&self, host: usize) -> Option<()> {
        let world = &self.world;
        world.scheduler.sleep(world.draw_latency(20)).await;
        world.wait_while_paused(host).await;
        let is_cut_off = world.partitions.borrow().contains(&(self.host, host));
        (!is_cut_off && !world.draw_fault(0.5)).then_some(())
    }
}
