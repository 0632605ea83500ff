//! A *page channel*: a connection on which one compute's misses go to one thread of a page node
//! (journal/shared-channels.md).
//!
//! The host opens an authenticated stream and sends a [`Grant`]. It then gives the socket and its
//! [`ChannelKey`] to a relay thread, or to a PostgreSQL process. The connection is that process's only
//! credential: the page node serves nothing on it but the grant, and the host can shut it down.

mod link;
#[cfg(test)]
mod tests;

pub use link::ChannelKey;

use link::{Direction, Link};
use page_encoding::{ENCODED_PAGE_BYTES_MAX, PageEncoding, decode_page};
use rustix::net::{RecvFlags, SendFlags};
use serde::{Deserialize, Serialize};
use std::{
    io,
    ops::RangeInclusive,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    time::Duration,
};
use types::{BranchKey, EndedTransactions, FileId, Lsn, PAGE_BYTES, ShardId};

/// The most blocks in one request.
pub const BLOCK_COUNT_MAX: usize = 16;
const REQUEST_BYTES_MAX: usize = 1024;
const ENTRY_HEADER_BYTES: usize = 3;
pub const ENTRY_BYTES_MAX: usize = ENTRY_HEADER_BYTES + ENCODED_PAGE_BYTES_MAX;
const REPLY_BYTES_MAX: usize = BLOCK_COUNT_MAX * ENTRY_BYTES_MAX;

type Page = [u8; PAGE_BYTES];

/// What a channel may read. The page node answers it with a `bool`, which is false at its limit.
#[derive(Clone, Serialize, Deserialize)]
pub struct Grant {
    pub branch: BranchKey,
    pub route: Route,
    /// Starts at the compute's boot LSN.
    pub lsns: RangeInclusive<Lsn>,
    /// Present exactly if the stream uses TLS.
    pub key: Option<ChannelKey>,
    /// Allows `PageEncoding::Zstd`, which is smaller and slower than the others.
    #[serde(default)]
    pub prefers_zstd: bool,
}

/// The shards of a branch that one page node serves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    pub address: String,
    pub shards: Vec<ShardId>,
    /// The node that has `pg_xact`, for hint bits.
    pub first_shard_address: String,
}

/// Returns the element of `shards`, which have one count, that holds the block.
pub fn find_shard(shards: &[ShardId], (file, block): (FileId, u32)) -> Option<ShardId> {
    let shard = ShardId::for_block(file, block, shards.first()?.count.max(1));
    shards.contains(&shard).then_some(shard)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub lsn: Lsn,
    /// The transactions for which the pages may carry hint bits.
    pub ended: EndedTransactions,
    pub blocks: Vec<(FileId, u32)>,
}

impl Request {
    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        let request = postcard::from_bytes(bytes).ok();
        request
            .filter(|request: &Self| request.blocks.len() <= BLOCK_COUNT_MAX)
            .ok_or_else(|| io::Error::other("the request is malformed or has too many blocks"))
    }
}

impl Grant {
    pub fn permits_request(&self, request: &Request) -> bool {
        let is_granted = |block: &_| find_shard(&self.route.shards, *block).is_some();
        self.lsns.contains(&request.lsn) && request.blocks.iter().all(is_granted)
    }
}

/// The entries of a reply, one for each block of its request. An entry is a `PageEncoding`, a length of
/// 16 bits, and that many bytes. A declined block has none.
pub struct Reply<'a>(pub &'a [u8]);

fn build_entry_error() -> io::Error {
    io::Error::other("the reply has a malformed entry")
}

impl<'a> Reply<'a> {
    /// Returns the next entry undecoded, or `None` if the page node has declined the block.
    pub fn take_entry(&mut self) -> io::Result<Option<&'a [u8]>> {
        let header = self.0.first_chunk::<ENTRY_HEADER_BYTES>();
        let [_, length @ ..] = header.ok_or_else(build_entry_error)?;
        let length = ENTRY_HEADER_BYTES + usize::from(u16::from_le_bytes(*length));
        let entry = self.0.split_off(..length);
        let entry = entry.filter(|entry| entry.len() <= ENTRY_BYTES_MAX);
        let entry = entry.ok_or_else(build_entry_error)?;
        Ok((length > ENTRY_HEADER_BYTES).then_some(entry))
    }

    /// Decodes the next entry into `page`. Returns false if the page node has declined the block.
    pub fn take_page(&mut self, page: &mut Page) -> io::Result<bool> {
        let Some(entry) = self.take_entry()? else {
            return Ok(false);
        };
        let encoding = PageEncoding::from_byte(entry[0]).ok_or_else(build_entry_error)?;
        decode_page(encoding, &entry[ENTRY_HEADER_BYTES..], page).map_err(io::Error::other)?;
        Ok(true)
    }
}

/// Returns the frame of a result of [`Reply::take_entry`], if that has `PageEncoding::Zstd`.
pub fn find_zstd_frame(entry: &[u8]) -> Option<&[u8]> {
    (entry[0] == PageEncoding::Zstd as u8).then(|| &entry[ENTRY_HEADER_BYTES..])
}

/// Appends an entry of a [`Reply`] to `body`. `append_page` appends nothing if it returns `None`.
pub fn append_entry(
    body: &mut Vec<u8>,
    append_page: impl FnOnce(&mut Vec<u8>) -> Option<PageEncoding>,
) {
    let start = body.len();
    body.extend([0; ENTRY_HEADER_BYTES]);
    if let Some(encoding) = append_page(body) {
        let [low, high] = ((body.len() - start - ENTRY_HEADER_BYTES) as u16).to_le_bytes();
        body[start..][..ENTRY_HEADER_BYTES].copy_from_slice(&[encoding as u8, low, high]);
    }
}

/// A compute's end. Replies arrive in the order of the requests. After any error but
/// `WouldBlock` and `Interrupted` of a receive, the channel must be dropped.
pub struct ClientEnd(Link);

impl AsFd for ClientEnd {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.socket.as_fd()
    }
}

impl ClientEnd {
    pub fn new(socket: OwnedFd, key: Option<&ChannelKey>) -> io::Result<Self> {
        Link::new(socket, key, Direction::Requests, REPLY_BYTES_MAX).map(Self)
    }

    pub fn set_timeout(&self, timeout: Duration) -> io::Result<()> {
        self.0.set_timeout(timeout)
    }

    /// Never waits.
    pub fn send_request(&mut self, request: &Request) -> io::Result<()> {
        let mut buffer = [0; REQUEST_BYTES_MAX];
        let bytes = postcard::to_slice(request, &mut buffer).map_err(io::Error::other)?;
        self.0.begin_frame().extend_from_slice(bytes);
        self.0.send_frame(SendFlags::DONTWAIT).map(drop)
    }

    pub fn receive_reply(&mut self, may_wait: bool) -> io::Result<Reply<'_>> {
        let mut flags = RecvFlags::empty();
        flags.set(RecvFlags::DONTWAIT, !may_wait);
        self.0.receive_frame(flags).map(Reply)
    }
}

/// A page node's end. After any error the channel must be dropped.
pub struct ServerEnd(Link);

impl ServerEnd {
    /// A receive or a send fails after `timeout`.
    pub fn new(socket: OwnedFd, key: Option<&ChannelKey>, timeout: Duration) -> io::Result<Self> {
        let link = Link::new(socket, key, Direction::Replies, REQUEST_BYTES_MAX)?;
        link.set_timeout(timeout)?;
        Ok(Self(link))
    }

    pub fn receive_request(&mut self) -> io::Result<Request> {
        loop {
            match self.0.receive_frame(RecvFlags::empty()) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                frame => return Request::decode(frame?),
            }
        }
    }

    /// Sends an entry for each of `blocks`, and returns the number of bytes sent.
    pub fn send_reply(
        &mut self,
        blocks: &[(FileId, u32)],
        mut append_page: impl FnMut((FileId, u32), &mut Vec<u8>) -> Option<PageEncoding>,
    ) -> io::Result<usize> {
        let body = self.0.begin_frame();
        for block in blocks {
            append_entry(body, |body| append_page(*block, body));
        }
        self.0.send_frame(SendFlags::empty())
    }
}
