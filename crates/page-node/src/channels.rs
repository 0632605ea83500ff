//! Serves each page channel on a thread of its own, and divides those threads between tenants.
//!
//! A channel's client may be a tenant's process. It gets only what the grant permits, and only pages that
//! this node has at hand: nothing that it sends starts a download or makes a thread wait for ingest.

use crate::branch::BranchLease;
use crate::local_read::LocalRead;
use crate::registry::BranchRegistry;
use page_channel::{Grant, Request, ServerEnd, find_shard};
use page_encoding::{ENCODED_PAGE_BYTES_MAX, PageEncoding};
use parking_lot::Mutex;
use rpc::ingress::{get_socket, read_value, write_value};
use rpc::page::HintRequest;
use rpc::traffic::{TrafficCounters, TrafficKind};
use rustix::process::{Resource, getrlimit};
use std::{
    collections::HashMap,
    os::fd::AsFd,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::runtime::Handle;
use types::{FileId, ShardId, TenantId};

const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const THREAD_COUNT_MAX: u64 = 2048;
/// A thread's stack and buffers take less than a tenth of this.
const MEMORY_BUDGET_BYTES_PER_THREAD: u64 = 8 << 20;
const DESCRIPTOR_LIMIT_DIVISOR: u64 = 8;
/// A thread takes the node's locks only this often: to check its tenant's share, and to find its shards.
const REFRESH_INTERVAL: Duration = Duration::from_millis(100);

/// Each of `n` tenants with a channel may have `1/(n+1)` of the threads, which leaves some for the next.
struct ThreadShares {
    thread_count_max: usize,
    thread_counts: HashMap<TenantId, usize>,
}

impl ThreadShares {
    fn get_share(&self) -> usize {
        (self.thread_count_max / (self.thread_counts.len() + 1)).max(1)
    }

    fn try_add_thread(&mut self, tenant: TenantId) -> bool {
        let total_count: usize = self.thread_counts.values().sum();
        let has_room = total_count < self.thread_count_max
            && self.thread_counts.get(&tenant) < Some(&self.get_share());
        if has_room {
            *self.thread_counts.entry(tenant).or_default() += 1;
        }
        has_room
    }

    fn exceeds_share(&self, tenant: TenantId) -> bool {
        self.thread_counts[&tenant] > self.get_share()
    }

    fn remove_thread(&mut self, tenant: TenantId) {
        let count = self.thread_counts.remove(&tenant).unwrap_or_default();
        self.thread_counts
            .extend((count > 1).then(|| (tenant, count - 1)));
    }
}

pub(crate) struct ChannelServer {
    registry: Arc<BranchRegistry>,
    shares: Mutex<ThreadShares>,
}

/// One channel, which counts toward its tenant's share until it is dropped.
struct Session {
    server: Arc<ChannelServer>,
    grant: Grant,
    open_shards: Vec<(ShardId, BranchLease, HintRequest)>,
}

impl Drop for Session {
    fn drop(&mut self) {
        self.server
            .shares
            .lock()
            .remove_thread(self.grant.branch.tenant);
        metrics::gauge!("bunting_page_channels").decrement(1);
    }
}

impl ChannelServer {
    /// Returns the node's handler of streams.
    pub fn create_handler(
        registry: Arc<BranchRegistry>,
        memory_budget_bytes: u64,
    ) -> impl Fn(rpc::IncomingStream) {
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let thread_count_max = THREAD_COUNT_MAX
            .min(memory_budget_bytes / MEMORY_BUDGET_BYTES_PER_THREAD)
            .min(descriptor_limit / DESCRIPTOR_LIMIT_DIVISOR);
        let shares = Mutex::new(ThreadShares {
            thread_count_max: thread_count_max as usize,
            thread_counts: HashMap::new(),
        });
        let server = Arc::new(Self { registry, shares });
        move |incoming| {
            let accept = server.clone().accept_channel(incoming);
            tokio::spawn(async move {
                if let Err(error) = accept.await {
                    tracing::debug!(%error, "cannot accept a page channel");
                }
            });
        }
    }

    async fn accept_channel(self: Arc<Self>, incoming: rpc::IncomingStream) -> anyhow::Result<()> {
        let (mut stream, zone) = incoming.complete_handshake().await?;
        let grant: Grant = tokio::time::timeout(IDLE_TIMEOUT, read_value(&mut stream)).await??;
        if !self.shares.lock().try_add_thread(grant.branch.tenant) {
            return Ok(write_value(&mut stream, &false).await?);
        }
        metrics::gauge!("bunting_page_channels").increment(1);
        let mut session = Session {
            server: self,
            grant,
            open_shards: Vec::new(),
        };
        write_value(&mut stream, &true).await?;
        let socket = get_socket(&stream).as_fd().try_clone_to_owned()?;
        drop(stream);
        let end = ServerEnd::new(socket, session.grant.key.as_ref(), IDLE_TIMEOUT)?;
        let (runtime, traffic) = (Handle::current(), TrafficCounters::new(zone));
        let builder = std::thread::Builder::new().name("channel".into());
        builder.spawn(move || {
            let _runtime_guard = runtime.enter();
            if let Err(error) = session.serve_requests(end, &traffic) {
                tracing::debug!(branch = %session.grant.branch, %error, "a page channel has ended");
            }
        })?;
        Ok(())
    }
}

impl Session {
    fn serve_requests(
        &mut self,
        mut end: ServerEnd,
        traffic: &TrafficCounters,
    ) -> anyhow::Result<()> {
        let (tenant, mut refresh_time) = (self.grant.branch.tenant, Instant::now());
        loop {
            let request = end.receive_request()?;
            anyhow::ensure!(
                self.grant.permits_request(&request),
                "the request at {} is outside the grant",
                request.lsn
            );
            if Instant::now() >= refresh_time {
                let exceeds_share = self.server.shares.lock().exceeds_share(tenant);
                anyhow::ensure!(
                    !exceeds_share,
                    "the tenant exceeds its share of the threads"
                );
                self.server.registry.admission.record_small_reader(tenant);
                self.open_shards.clear();
                refresh_time = Instant::now() + REFRESH_INTERVAL;
            }
            // The reads from the disk overlap, so that a request waits for one and not for their sum.
            let read_cached_page = |block: &_| {
                let mut bytes = Vec::with_capacity(ENCODED_PAGE_BYTES_MAX);
                Some((
                    self.append_page(&request, *block, false, &mut bytes)?,
                    bytes,
                ))
            };
            let mut cached_pages =
                Vec::from_iter(request.blocks.iter().map(read_cached_page)).into_iter();
            let append_page = |block, body: &mut Vec<u8>| match cached_pages.next().flatten() {
                Some((encoding, bytes)) => {
                    body.extend_from_slice(&bytes);
                    Some(encoding)
                }
                None => self.append_page(&request, block, true, body),
            };
            let byte_count = end.send_reply(&request.blocks, append_page)?;
            traffic.record_bytes(TrafficKind::PageReads, byte_count);
        }
    }

    /// Returns the shard's index in `open_shards`, unless it is not open on this node.
    fn acquire_shard(&mut self, shard: ShardId) -> Option<usize> {
        let index = self
            .open_shards
            .iter()
            .position(|(open, ..)| *open == shard);
        index.or_else(|| {
            let Grant {
                branch,
                route,
                lsns,
                ..
            } = &self.grant;
            let hints = HintRequest {
                ended: Default::default(),
                boot_lsn: *lsns.start(),
                first_shard_address: (shard.index > 0).then(|| route.first_shard_address.clone()),
            };
            let lease = self.server.registry.get_branch(*branch, shard).ok()?;
            self.open_shards.push((shard, lease, hints));
            Some(self.open_shards.len() - 1)
        })
    }

    /// Returns `None` to decline the block. The compute host then asks for it, and gets any error.
    fn append_page(
        &mut self,
        request: &Request,
        (file, block): (FileId, u32),
        may_block: bool,
        body: &mut Vec<u8>,
    ) -> Option<PageEncoding> {
        let index = self.acquire_shard(find_shard(&self.grant.route.shards, (file, block))?)?;
        let (_, branch, hints) = &mut self.open_shards[index];
        hints.ended.clone_from(&request.ended);
        let read = LocalRead {
            file,
            block,
            lsn: request.lsn,
            hints: Some(hints),
            // Only a connection within one machine is not encrypted.
            should_compress: self.grant.key.is_some(),
            prefers_zstd: self.grant.prefers_zstd,
            may_block,
        };
        branch.read_local_page(&read, body)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_tenant_gets_threads_and_lowers_the_share_of_the_others() {
        let mut shares = ThreadShares {
            thread_count_max: 60,
            thread_counts: HashMap::new(),
        };
        let fill_share = |shares: &mut ThreadShares, id| {
            (0..)
                .take_while(|_| shares.try_add_thread(TenantId(id)))
                .count()
        };
        assert_eq!(
            [1, 2, 3, 4].map(|id| fill_share(&mut shares, id)),
            [30, 20, 10, 0]
        );
        while shares.exceeds_share(TenantId(1)) {
            shares.remove_thread(TenantId(1));
        }
        assert_eq!(shares.thread_counts[&TenantId(1)], 15);
        assert_eq!(fill_share(&mut shares, 4), 12);
    }
}
