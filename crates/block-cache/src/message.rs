//! Messages on the socket that all of a compute's processes share with the host.

use crate::{Barrier, FileHandle, RunningTransactions};
use rustix::net::{AddressFamily, SocketFlags, SocketType};
use serde::{Deserialize, Serialize};
use std::{io, ops::Range, os::fd::OwnedFd};
use types::Lsn;

/// Environment variables that hold the numbers of the descriptors that PostgreSQL inherits.
pub const MEMORY_VARIABLE: &str = "BUNTING_CACHE_MEMORY_FD";
pub const SOCKET_VARIABLE: &str = "BUNTING_CACHE_SOCKET_FD";

pub const MESSAGE_BYTES_MAX: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Priority {
    /// A process is waiting.
    Demand,
    Prefetch,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToHost {
    /// Some of `blocks` have a slot that waits for its page.
    Fetch {
        file: FileHandle,
        blocks: Range<u32>,
        priority: Priority,
    },
    /// See [`crate::BlockCache::take_misses`].
    Misses,
    /// Each of `blocks` has a slot that waits for its page. A query will read them in this order.
    Prefetch { file: FileHandle, blocks: Vec<u32> },
    /// Few slots are free.
    Reclaim,
    /// The transactions that were running when the log ended at `start_lsn` have ended, and the
    /// log is flushed through `end_lsn`, which covers all that they wrote.
    BarrierPassed {
        barrier: Barrier,
        /// That of the request.
        period: u64,
        start_lsn: Lsn,
        end_lsn: Lsn,
        /// Sampled before `end_lsn`.
        running: RunningTransactions,
    },
    /// Asks for a page channel of the process's own. A socket is attached, on which the host sends the
    /// connection with its `Option<ChannelKey>`, or which it closes to refuse.
    OpenChannel,
}

/// Only the barrier worker reads from PostgreSQL's end of the socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToWorker {
    /// Repeated until it is answered, because a worker that exits forgets its requests.
    AwaitBarrier { barrier: Barrier, period: u64 },
    /// The oldest transaction that a read replica's snapshots take for running.
    HoldHorizon { replica_id: u64, oldest_xid: u32 },
}

pub fn encode_message<'a>(
    message: &impl Serialize,
    buffer: &'a mut [u8; MESSAGE_BYTES_MAX],
) -> &'a [u8] {
    postcard::to_slice(message, buffer).expect("messages fit in MESSAGE_BYTES_MAX")
}

/// Returns blocking sockets that keep message boundaries and report a closed peer.
pub fn create_socket_pair() -> io::Result<(OwnedFd, OwnedFd)> {
    let (family, kind) = (AddressFamily::UNIX, SocketType::SEQPACKET);
    Ok(rustix::net::socketpair(
        family,
        kind,
        SocketFlags::CLOEXEC,
        None,
    )?)
}
