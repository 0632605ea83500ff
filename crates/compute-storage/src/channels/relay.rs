//! A relay thread: passes a compute's misses from shared memory to page channels, and the replies back.
//!
//! It takes no lock of the cache, so no process can delay it.

use super::node::{Channel, DeclineReason, Node, decline_cells};
use crate::compute::ComputeFiles;
use page_channel::ClientEnd;
use page_reader::ChannelNode;
use rustix::{
    buffer::spare_capacity,
    event::{
        Timespec,
        epoll::{self, CreateFlags, EventData, EventFlags},
    },
    io::Errno,
};
use std::{
    collections::BTreeMap,
    io,
    os::fd::{AsFd, AsRawFd, OwnedFd, RawFd},
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};
use tokio::sync::oneshot;
use types::ShardId;

const EVENT_COUNT_MAX: usize = 64;
/// Compared with LZ4, zstd saves a sixth of the bytes for 40 µs, which is then little of a miss's time.
const ZSTD_ROUND_TRIP_MIN: Duration = Duration::from_micros(500);

/// The upper half of an event's data, whose lower half is the socket. Zero stands for an eventfd.
type NodeId = u32;

enum Command {
    /// With the number of relay threads.
    Plan(Arc<[ChannelNode]>, usize),
    Opened(NodeId, Option<Box<Channel>>),
    Stop,
}

#[derive(Clone)]
struct CommandSender {
    compute: Arc<ComputeFiles>,
    /// An eventfd that no process has, because a process could make a write to it block.
    wakeup: Arc<OwnedFd>,
    sender: mpsc::Sender<Command>,
}

impl CommandSender {
    fn send_command(&self, command: Command) -> io::Result<()> {
        let result = self.sender.send(command);
        result.map_err(|_| io::Error::other("the relay thread has ended"))?;
        Ok(rustix::io::write(&self.wakeup, &1_u64.to_ne_bytes()).map(drop)?)
    }
}

/// Dropping it ends the thread, and closes its channels.
pub struct RelayHandle {
    commands: CommandSender,
    /// Closed when the thread has ended.
    end: oneshot::Receiver<()>,
}

impl Drop for RelayHandle {
    fn drop(&mut self) {
        let _ = self.commands.send_command(Command::Stop);
    }
}

impl RelayHandle {
    pub fn start(compute: &Arc<ComputeFiles>, relay_index: usize) -> io::Result<Self> {
        let poller = epoll::create(CreateFlags::CLOEXEC)?;
        let wakeup = Arc::new(super::create_wakeup()?);
        for eventfd in [&wakeup, &compute.relay_wakeups[relay_index]] {
            // Linux reports each write to an edge-triggered eventfd, so the thread never reads it.
            let flags = EventFlags::IN | EventFlags::ET;
            epoll::add(&poller, eventfd, EventData::new_u64(0), flags)?;
        }
        let ((sender, receiver), (end_sender, end)) = (mpsc::channel(), oneshot::channel());
        let commands = CommandSender {
            compute: compute.clone(),
            wakeup,
            sender,
        };
        let relay = Relay {
            relay_index,
            commands: commands.clone(),
            poller,
            nodes: BTreeMap::new(),
            last_node_id: 0,
            shard_nodes: Vec::new(),
        };
        std::thread::Builder::new()
            .name("relay".into())
            .spawn(move || {
                let _end_sender = end_sender;
                if let Err(error) = relay.serve_misses(receiver) {
                    tracing::warn!(%error, "a relay thread has failed");
                }
            })?;
        Ok(Self { commands, end })
    }

    pub fn send_plan(&self, nodes: Arc<[ChannelNode]>, relay_count: usize) -> io::Result<()> {
        self.commands
            .send_command(Command::Plan(nodes, relay_count))
    }

    pub async fn stop_thread(mut self) {
        let _ = self.commands.send_command(Command::Stop);
        let _ = (&mut self.end).await;
    }
}

struct Relay {
    relay_index: usize,
    commands: CommandSender,
    poller: OwnedFd,
    nodes: BTreeMap<NodeId, Node>,
    last_node_id: NodeId,
    /// Indexed by shard.
    shard_nodes: Vec<Option<NodeId>>,
}

impl Relay {
    fn serve_misses(mut self, commands: mpsc::Receiver<Command>) -> io::Result<()> {
        let (compute, relay_index) = (self.commands.compute.clone(), self.relay_index);
        let mut events = Vec::with_capacity(EVENT_COUNT_MAX);
        // No node has an earlier deadline.
        let (mut deadline, mut due_nodes) = (None::<Instant>, Vec::<NodeId>::new());
        loop {
            let timeout = if compute.cache.prepare_relay_sleep(relay_index) {
                deadline.map(|time| time.saturating_duration_since(Instant::now()))
            } else {
                Some(Duration::ZERO)
            };
            let timeout = timeout.map(|it| Timespec::try_from(it).expect("timeouts are short"));
            match epoll::wait(&self.poller, spare_capacity(&mut events), timeout.as_ref()) {
                Ok(_) | Err(Errno::INTR) => compute.cache.end_relay_sleep(relay_index),
                Err(error) => return Err(error.into()),
            }
            let now = Instant::now();
            for data in events.drain(..).map(|event| event.data.u64()) {
                let node_id = (data >> u32::BITS) as NodeId;
                if let Some(node) = self.nodes.get_mut(&node_id) {
                    node.receive_reply(data as RawFd, now);
                    due_nodes.push(node_id);
                }
            }
            for command in commands.try_iter() {
                match command {
                    Command::Plan(nodes, relay_count) => self.apply_plan(&nodes, relay_count),
                    Command::Opened(node_id, channel) => {
                        self.add_channel(node_id, channel.map(|it| *it))
                    }
                    Command::Stop => return Ok(()),
                }
            }
            self.take_misses(&compute, &mut due_nodes);
            if deadline.take_if(|time| *time <= now).is_some() {
                due_nodes.extend(self.nodes.keys());
            }
            due_nodes.sort_unstable();
            due_nodes.dedup();
            for node_id in due_nodes.drain(..) {
                let node_deadline = self.dispatch_misses(node_id, now);
                deadline = deadline.into_iter().chain(node_deadline).min();
            }
        }
    }

    fn take_misses(&mut self, compute: &ComputeFiles, due_nodes: &mut Vec<NodeId>) {
        let shard_count = self.shard_nodes.len().max(1) as u8;
        for (cell, address) in compute.cache.take_requests(self.relay_index) {
            let mut add_miss = || {
                let (file, block) = address?;
                let shard = ShardId::for_block(file, block, shard_count);
                let node_id = (*self.shard_nodes.get(usize::from(shard.index))?)?;
                self.nodes.get_mut(&node_id)?.add_miss(cell, (file, block));
                Some(node_id)
            };
            match add_miss() {
                Some(node_id) => due_nodes.push(node_id),
                None => decline_cells(compute, [cell], DeclineReason::NoChannel),
            }
        }
    }

    fn dispatch_misses(&mut self, node_id: NodeId, now: Instant) -> Option<Instant> {
        let node = self.nodes.get_mut(&node_id)?;
        let deadline = node.dispatch_misses(now);
        if node.start_opening() {
            let commands = self.commands.clone();
            let route = node.route.clone();
            self.commands.compute.spawn_task(|compute| async move {
                let open = async {
                    let permits = compute.acquire_channel_permits()?;
                    let is_forced = compute.host.options.continuous_eviction;
 let round_trip_min = ZSTD_ROUND_TRIP_MIN * u32::from(!is_forced);
 let (socket, key) = compute.pages.open_channel(&route, round_trip_min).await?;
                    anyhow::Ok(Channel::new(ClientEnd::new(socket, key.as_ref())?, permits))
                };
                let channel = open.await.inspect_err(|error| {
                    tracing::debug!(branch = %compute.pages.key, %error, "cannot open a page channel");
                });
                let _ = commands.send_command(Command::Opened(node_id, channel.ok().map(Box::new)));
            });
        }
        deadline
    }

    /// Closing a socket removes it from the poller, because it has no other descriptor.
    fn add_channel(&mut self, node_id: NodeId, channel: Option<Channel>) {
        let register = |channel: &Channel| {
            let socket = channel.get_end().as_fd();
            let data = u64::from(node_id) << u32::BITS | socket.as_raw_fd() as u64;
            epoll::add(
                &self.poller,
                socket,
                EventData::new_u64(data),
                EventFlags::IN,
            )
            .is_ok()
        };
        if let Some(node) = self.nodes.get_mut(&node_id) {
            node.finish_opening(channel.filter(register));
        }
    }

    fn apply_plan(&mut self, plan: &[ChannelNode], relay_count: usize) {
        let mut old_nodes = Vec::from_iter(std::mem::take(&mut self.nodes));
        let shard_count = plan.first().map_or(0, |node| node.route.shards[0].count);
        self.shard_nodes = vec![None; shard_count.into()];
        let used_nodes = plan.iter().filter(|it| !it.preferred_shards.is_empty());
        let node_count = used_nodes.count().div_ceil(relay_count);
        for planned in plan {
            let index = old_nodes
                .iter()
                .position(|(_, it)| it.route == planned.route);
            let (node_id, mut node) = match index {
                Some(index) => old_nodes.remove(index),
                None => {
                    self.last_node_id += 1;
                    let compute = self.commands.compute.clone();
                    (self.last_node_id, Node::new(compute, planned.route.clone()))
                }
            };
            node.schedule.configure_limits(node_count, planned.timeout);
            self.nodes.insert(node_id, node);
            for shard in &planned.preferred_shards {
                self.shard_nodes[usize::from(shard.index)] = Some(node_id);
            }
        }
    }
}
