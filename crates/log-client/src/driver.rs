//! Connects sessions with links and timers. All state is under one lock, which is uncontended on a
//! current-thread runtime and is never held while an observer runs.

use crate::{
    deferral::{DEFERRAL_DURATION_MAX, Deferral},
    deferral_trial::DeferralTrial,
    link::{Connection, Link},
    session::{CHANNEL_INDEX_BITS, Channel, Event, Events, Session},
    timer::{Timer, TimerQueue, get_monotonic_time, get_now},
};
use log_protocol::{Command, MissingConfirmation, Output, Proposer, Read, Reply, Request};
use parking_lot::Mutex;
use rpc::log::ReadStoredFrames;
use std::{collections::BTreeMap, future::poll_fn, io, sync::Arc, time::Duration};
use tokio::{runtime::Handle, sync::Notify};
use tokio_util::sync::CancellationToken;
use types::DiskId;

const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Covers nodes that start a few seconds apart, as after a power loss.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(4);
const RECONNECT_DELAY: Duration = Duration::from_millis(50);
/// Long, because a node of an earlier release refuses every lease stream.
const LEASE_RECONNECT_DELAY: Duration = Duration::from_secs(1);
/// While a lease stream has owed a reply for this long, the other stream replaces it.
const LEASE_LATENCY_MAX: Duration = Duration::from_millis(50);
const READ_BYTES: u32 = 2 << 20;
/// Allows for one frame of the largest size.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Driver {
    pub client: rpc::Client,
    pub shutdown: CancellationToken,
    runtime: Handle,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    sessions: BTreeMap<u64, Session>,
    last_session_id: u64,
    /// One per log node that was ever addressed.
    links: Vec<Link>,
    timers: TimerQueue,
    health_check_deadline: Option<Duration>,
    flush_deadline: Option<Duration>,
    trial: DeferralTrial,
    events: Events,
}

/// Removes its session when dropped.
pub(crate) struct SessionHandle {
    driver: Arc<Driver>,
    session_id: u64,
    changed: Arc<Notify>,
}

impl SessionHandle {
    pub fn update_session<T>(&self, update: impl FnOnce(&mut Session) -> T) -> T {
        self.driver
            .update_state(|state| self.driver.update_session(state, self.session_id, update))
            .expect("a session must exist as long as its handle")
    }

    pub fn inspect_proposer<T>(&self, inspect: impl FnOnce(&Proposer) -> T) -> T {
        inspect(&self.driver.state.lock().sessions[&self.session_id].proposer)
    }

    pub async fn wait_until<T>(&self, check: impl Fn(&Proposer) -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(value) = self.inspect_proposer(&check) {
                return value;
            }
            changed.await;
        }
    }

    /// Returns when unconfirmed members have denied the proposer a quorum for `CONFIRMATION_TIMEOUT`.
    pub async fn wait_for_missing_confirmation(&self) -> MissingConfirmation {
        let mut blocked_duration = Duration::ZERO;
        loop {
            tokio::time::sleep(HEALTH_CHECK_INTERVAL).await;
            blocked_duration += HEALTH_CHECK_INTERVAL;
            match self.inspect_proposer(Proposer::find_missing_confirmation) {
                Some(error) if blocked_duration >= CONFIRMATION_TIMEOUT => return error,
                Some(_) => {}
                None => blocked_duration = Duration::ZERO,
            }
        }
    }
}

impl Drop for SessionHandle {
    fn drop(&mut self) {
        // The observer's destructor must run outside the lock.
        let session = self.driver.state.lock().sessions.remove(&self.session_id);
        drop(session);
    }
}

impl Driver {
    pub fn start(client: rpc::Client) -> Arc<Self> {
        let driver = Arc::new(Self {
            client,
            shutdown: CancellationToken::new(),
            runtime: Handle::current(),
            state: Mutex::default(),
        });
        driver.spawn_task(driver.clone().run_timers());
        driver
    }

    pub fn set_deferral_limit(&self, latency_percent_max: u16) {
        self.state.lock().trial.latency_percent_max = latency_percent_max;
    }

    pub fn add_session(self: &Arc<Self>, session: Session) -> SessionHandle {
        let changed = session.changed.clone();
        self.update_state(|state| {
            state.last_session_id += 1;
            let session_id = state.last_session_id;
            state.sessions.insert(session_id, session);
            self.update_session(state, session_id, |_| ());
            SessionHandle {
                driver: self.clone(),
                session_id,
                changed,
            }
        })
    }

    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        let shutdown = self.shutdown.clone();
        let _runtime_guard = self.runtime.enter();
        tasks::spawn_critical_task("the log driver", shutdown.run_until_cancelled_owned(task));
    }

    /// Runs `update`, writes what it queued, and then calls the observers.
    fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let result = update(&mut state);
        let links = state.links.iter_mut();
        links
            .flat_map(Link::iter_connections)
            .for_each(Connection::flush_output);
        let events = std::mem::take(&mut state.events);
        drop(state);
        for (observer, event) in events {
            match event {
                Event::Commit(lsn) => observer.on_commit(lsn),
                Event::Lease(expiry, clock_error) => {
                    observer.on_clock_error(clock_error);
                    observer.on_lease(expiry);
                }
                Event::Verification { time, is_local } => observer.on_verification(time, is_local),
                Event::Stop(reason) => observer.on_stop(reason),
                Event::Stall => observer.on_stall(),
            }
        }
        result
    }

    /// Runs `update` on a session, if it still exists, and performs its proposer's outputs.
    fn update_session<T>(
        self: &Arc<Self>,
        state: &mut State,
        session_id: u64,
        update: impl FnOnce(&mut Session) -> T,
    ) -> Option<T> {
        let now = get_monotonic_time();
        let mode = state.trial.choose_mode(now, state.sessions.len());
        let deferral = Deferral::new(now, mode == Some(true));
        let session = state.sessions.get_mut(&session_id)?;
        let previous_end = session.proposer.get_end();
        let result = update(session);
        if let (Some(defers_member), Some(previous), Some(end)) =
            (mode, previous_end, session.proposer.get_end())
            && end.lsn > previous.lsn
        {
            session.time_append(end.lsn, now, defers_member);
        }
        while let Some(output) = session.proposer.take_output() {
            match output {
                Output::Send(request) => {
                    let is_deferred = deferral.can_defer(&request, session, &state.links);
                    if is_deferred && state.flush_deadline.is_none() {
                        let deadline = now + DEFERRAL_DURATION_MAX;
                        state
                            .timers
                            .arm_timer(Timer::Flush, &mut state.flush_deadline, deadline);
                    }
                    self.send_request(session_id, session, &mut state.links, request, is_deferred);
                }
                Output::Read(read) => self.start_read(session_id, session, read),
            }
        }
        let timers = &mut state.timers;
        if let Some(deadline) = session.proposer.get_deadline() {
            let timer = Timer::Session(session_id);
            timers.arm_timer(timer, &mut session.armed_deadline, deadline);
        }
        if state.health_check_deadline.is_none() {
            let deadline = now + HEALTH_CHECK_INTERVAL;
            timers.arm_timer(
                Timer::HealthCheck,
                &mut state.health_check_deadline,
                deadline,
            );
        }
        session.collect_events(&state.links, &mut state.events);
        session.report_timed_commit(now, &mut state.trial);
        Some(result)
    }

    /// Drops the request while the link is down; the proposer repeats it after `handle_connect`.
    fn send_request(
        self: &Arc<Self>,
        session_id: u64,
        session: &mut Session,
        links: &mut Vec<Link>,
        request: Request,
        is_deferred: bool,
    ) {
        let Some(channel_index) = get_channel_index(session, links, request.disk) else {
            return;
        };
        let link_index = session.channels[channel_index].link_index;
        let link = &mut links[link_index];
        let is_awaited_renewal = !is_deferred
            && matches!(request.command, Command::RenewLease { .. })
            && session.proposer.is_verification_awaited();
        if let Some(connection) = &mut link.connection {
            if is_awaited_renewal && !std::mem::replace(&mut link.has_lease_task, true) {
                self.spawn_task(
                    self.clone()
                        .run_lease_link(link_index, link.address.clone()),
                );
            }
            let lease_connection = link.lease_connection.as_mut().filter(|it| {
                is_awaited_renewal
                    && it.latency.get_overdue_time(get_monotonic_time()) < LEASE_LATENCY_MAX
            });
            let connection = lease_connection.unwrap_or(connection);
            let channel_id = session_id << CHANNEL_INDEX_BITS | channel_index as u64;
            connection.queue_request(channel_id, request, is_deferred);
        } else if !link.has_task {
            link.has_task = true;
            self.spawn_task(self.clone().run_link(link_index, link.address.clone()));
        }
    }

    /// Reads use calls, so that acknowledgements on the stream do not wait behind their data.
    fn start_read(self: &Arc<Self>, session_id: u64, session: &Session, read: Read) {
        let address = session.find_address(read.source).map(str::to_owned);
        let request = ReadStoredFrames {
            key: session.proposer.get_spec().key,
            start_lsn: read.start_lsn,
            max_bytes: READ_BYTES,
        };
        let driver = self.clone();
        self.spawn_task(async move {
            let Some(address) = address else { return };
            let call = driver
                .client
                .call_with_timeout(&address, &request, READ_TIMEOUT);
            let frames = call.await.unwrap_or_else(|error| {
                tracing::debug!(log = %request.key, %error, "catch-up read failed");
                Vec::new()
            });
            driver.update_state(|state| {
                driver.update_session(state, session_id, |session| {
                    session.proposer.handle_frames(read, frames, get_now());
                })
            });
        });
    }

    /// Keeps the link connected. Stops after a failure if no session uses the link.
    async fn run_link(self: Arc<Self>, link_index: usize, address: String) {
        loop {
            if let Ok(stream) = self.client.open_stream(&address).await {
                let is_local = rpc::ingress::is_peer_local(&stream).unwrap_or(false);
                let connection = Connection::new(stream, self.client.get_peer_zone(&address));
                self.update_state(|state| {
                    state.links[link_index].is_local = is_local;
                    state.links[link_index].connection = Some(connection);
                    self.notify_sessions(state, link_index, Proposer::handle_connect);
                });
                let error = self
                    .serve_connection(link_index, |link| &mut link.connection)
                    .await;
                tracing::info!(address, %error, "stream to log node ended");
                metrics::counter!("bunting_log_client_disconnects_total").increment(1);
            }
            let is_used = self.update_state(|state| {
                if state.links[link_index].connection.take().is_some() {
                    self.notify_sessions(state, link_index, Proposer::handle_disconnect);
                }
                let mut sessions = state.sessions.values();
                let is_used = sessions.any(|session| !session.list_disks(link_index).is_empty());
                state.links[link_index].has_task = is_used;
                is_used
            });
            if !is_used {
                return;
            }
            tokio::time::sleep(RECONNECT_DELAY).await;
        }
    }

    /// Serves one lease stream. The proposer repeats a renewal that is lost with it.
    async fn run_lease_link(self: Arc<Self>, link_index: usize, address: String) {
        if let Ok(stream) = self.client.open_urgent_stream(&address).await {
            let connection = Connection::new(stream, self.client.get_peer_zone(&address));
            self.state.lock().links[link_index].lease_connection = Some(connection);
            let error = self
                .serve_connection(link_index, |link| &mut link.lease_connection)
                .await;
            tracing::debug!(address, %error, "lease stream to log node ended");
            self.state.lock().links[link_index].lease_connection = None;
        }
        tokio::time::sleep(LEASE_RECONNECT_DELAY).await;
        self.state.lock().links[link_index].has_lease_task = false;
    }

    fn notify_sessions(
        self: &Arc<Self>,
        state: &mut State,
        link_index: usize,
        notify: fn(&mut Proposer, DiskId),
    ) {
        for session_id in state.sessions.keys().copied().collect::<Vec<_>>() {
            self.update_session(state, session_id, |session| {
                for disk in session.list_disks(link_index) {
                    notify(&mut session.proposer, disk);
                }
            });
        }
    }

    async fn serve_connection(
        self: &Arc<Self>,
        link_index: usize,
        select_connection: fn(&mut Link) -> &mut Option<Connection>,
    ) -> io::Error {
        let mut replies = Vec::new();
        loop {
            let result = poll_fn(|context| {
                let mut state = self.state.lock();
                let connection = select_connection(&mut state.links[link_index]).as_mut();
                let connection = connection.expect("only the link's task removes its connection");
                connection.poll_replies(context, &mut replies)
            });
            if let Err(error) = result.await {
                return error;
            }
            self.update_state(|state| self.handle_replies(state, &mut replies));
        }
    }

    fn handle_replies(self: &Arc<Self>, state: &mut State, replies: &mut Vec<(u64, Reply)>) {
        let now = get_now();
        let mut replies = replies.drain(..).peekable();
        // Consecutive replies of one channel, as one group commit produces, cause one event.
        while let Some(&(channel_id, _)) = replies.peek() {
            let mut group = std::iter::from_fn(|| replies.next_if(|(id, _)| *id == channel_id));
            self.update_session(state, channel_id >> CHANNEL_INDEX_BITS, |session| {
                let channel_index = channel_id % (1 << CHANNEL_INDEX_BITS);
                if let Some(channel) = session.channels.get(channel_index as usize) {
                    for (_, reply) in &mut group {
                        session.proposer.handle_reply(channel.disk, reply, now);
                    }
                }
            });
            group.for_each(drop);
        }
    }

    async fn run_timers(self: Arc<Self>) {
        let changed = self.state.lock().timers.changed.clone();
        loop {
            let deadline = self.update_state(|state| {
                self.fire_timers(state);
                state.timers.get_deadline()
            });
            match deadline {
                Some(deadline) => {
                    let delay = deadline.saturating_sub(get_monotonic_time());
                    let _ = tokio::time::timeout(delay, changed.notified()).await;
                }
                None => changed.notified().await,
            }
        }
    }

    fn fire_timers(self: &Arc<Self>, state: &mut State) {
        let now = get_now();
        while let Some(timer) = state.timers.take_due_timer(now.monotonic) {
            match timer {
                Timer::Session(session_id) => {
                    self.update_session(state, session_id, |session| {
                        session.armed_deadline = None;
                        session.proposer.handle_timeout(now);
                    });
                }
                Timer::HealthCheck => check_health(state, now.monotonic),
                Timer::Flush => {
                    state.flush_deadline = None;
                    let links = state.links.iter_mut();
                    links
                        .filter_map(|link| link.connection.as_mut())
                        .for_each(Connection::release_deferred);
                }
            }
        }
    }
}

/// Returns `None` if `disk` is no longer a member.
fn get_channel_index(session: &mut Session, links: &mut Vec<Link>, disk: DiskId) -> Option<usize> {
    let mut channels = session.channels.iter();
    if let Some(index) = channels.position(|channel| channel.disk == disk) {
        return Some(index);
    }
    let address = session.find_address(disk)?;
    let link_index = links.iter().position(|link| link.address == address);
    let link_index = link_index.unwrap_or_else(|| {
        links.push(Link {
            address: address.to_owned(),
            has_task: false,
            is_local: false,
            connection: None,
            has_lease_task: false,
            lease_connection: None,
        });
        links.len() - 1
    });
    session.channels.push(Channel { disk, link_index });
    Some(session.channels.len() - 1)
}

/// Repeats only while something is outstanding, so an idle client has no timer.
fn check_health(state: &mut State, now: Duration) {
    let mut is_busy = false;
    for session in state.sessions.values_mut() {
        is_busy |= session.check_health(&mut state.events);
    }
    for connection in state.links.iter_mut().flat_map(Link::iter_connections) {
        is_busy |= connection.check_health(now);
    }
    state.health_check_deadline = None;
    if is_busy {
        let armed = &mut state.health_check_deadline;
        let deadline = now + HEALTH_CHECK_INTERVAL;
        state.timers.arm_timer(Timer::HealthCheck, armed, deadline);
    }
}
