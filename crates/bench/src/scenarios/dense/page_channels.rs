//! Uniformly random pages on page channels, as a backend reads them.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use page_channel::{ChannelKey, ClientEnd, Grant, Request, Route};
use rpc::ingress::{get_socket, read_value, write_value};
use tokio::runtime::Handle;
use tokio::time::timeout;
use types::{PAGE_BYTES, ShardId};

use super::pages::{Answer, PageReader, STEP_DURATION, hash_page};

const REPLY_TIMEOUT: Duration = Duration::from_secs(10);

/// One thread's channel to each shard.
pub(super) struct Channels {
    reader: Arc<PageReader>,
    ends: Vec<ClientEnd>,
}

impl Channels {
    pub async fn open(reader: Arc<PageReader>) -> anyhow::Result<Self> {
        let (assignments, mut ends) = (&reader.spec.page_shards, Vec::new());
        for (index, assignment) in (0..).zip(assignments) {
            let mut stream = reader.client.open_stream(&assignment.node.address).await?;
            let count = assignments.len() as u8;
            let grant = Grant {
                branch: reader.spec.log.key,
                route: Route {
                    address: assignment.node.address.clone(),
                    shards: vec![ShardId { index, count }],
                    first_shard_address: assignments[0].node.address.clone(),
                },
                lsns: reader.lsn..=reader.lsn,
                key: matches!(stream, rpc::Stream::Right(_)).then(|| ChannelKey(rand::random())),
                prefers_zstd: false,
            };
            write_value(&mut stream, &grant).await?;
            let is_accepted: bool = timeout(REPLY_TIMEOUT, read_value(&mut stream)).await??;
            ensure!(is_accepted, "{} has refused a channel", grant.route.address);
            let socket = get_socket(&stream).as_fd().try_clone_to_owned()?;
            let end = ClientEnd::new(socket, grant.key.as_ref())?;
            end.set_timeout(REPLY_TIMEOUT)?;
            ends.push(end);
        }
        Ok(Self { reader, ends })
    }

    /// Blocks. A page that a channel declines is requested again, as a compute host would.
    pub fn read_single_pages(mut self) -> anyhow::Result<Vec<(Answer, Duration)>> {
        let (deadline, mut samples) = (Instant::now() + STEP_DURATION, Vec::new());
        let (reader, mut page) = (&self.reader, [0; PAGE_BYTES]);
        while Instant::now() < deadline {
            let (started_at, range) = (Instant::now(), reader.choose_page());
            let end = &mut self.ends[usize::from(reader.get_shard(&range).index)];
            end.send_request(&Request {
                lsn: reader.lsn,
                blocks: vec![(range.file, range.first_block)],
                ..Request::default()
            })?;
            let answer = if end.receive_reply(true)?.take_page(&mut page)? {
                (range, hash_page(&page))
            } else {
                Handle::current().block_on(reader.read_pages(&[range]))?[0]
            };
            samples.push((answer, started_at.elapsed()));
        }
        Ok(samples)
    }
}
