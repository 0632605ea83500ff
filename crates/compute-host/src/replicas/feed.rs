//! Acts as the walsender of a replica's stock walreceiver, and sends it the log whose commits the writer shows.

use super::Replica;
use crate::{host::Host, postgres::DataDirectory};
use anyhow::{Context, bail};
use bytes::BufMut;
use compute_storage::Follower;
use log_reader::LogReader;
use pg_boot::ControlFile;
use std::{io, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{UnixListener, UnixStream},
};
use types::{Lsn, names::OWNER_ROLE};

const PORT: u16 = 5433;
/// Bounds the segments on the disk, apart from one record.
const UNREPLAYED_BYTES_MAX: u64 = 64 << 20;
const REPLAY_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The walreceiver flushes, and so wakes redo, only between messages. Redo takes the start of a record for the
/// rest of its page, so a message ends on a record boundary or on a page boundary.
const MESSAGE_WAL_BYTES_MAX: u64 = 256 << 10;
const REQUEST_BYTES_MAX: u32 = 4096;
const TEXT_TYPE_OID: u32 = 25;
/// A stall of replay blocks every new read, so a conflicting session gets only this long.
const SETTINGS: &str = "max_standby_streaming_delay = 100ms\nrecovery_prefetch = off\n\
    restore_command = ''\nwal_receiver_timeout = 0\nwal_receiver_status_interval = 0\n\
    hot_standby_feedback = off\nrecovery_min_apply_delay = 0\nprimary_slot_name = ''\n\
    wal_receiver_create_temp_slot = off\n";

pub struct Feed {
    listener: UnixListener,
    system_identifier: u64,
}

fn encode_message(output: &mut Vec<u8>, kind: u8, parts: &[&[u8]]) {
    output.put_u8(kind);
    output.put_u32(4 + parts.iter().map(|part| part.len() as u32).sum::<u32>());
    parts.iter().for_each(|part| output.put_slice(part));
}

/// Reads a length, and discards the rest of its message.
async fn skip_request(socket: &mut UnixStream) -> io::Result<()> {
    let length = socket.read_u32().await?.clamp(4, REQUEST_BYTES_MAX);
    let mut body = vec![0; length as usize - 4];
    socket.read_exact(&mut body).await.map(drop)
}

impl Feed {
    /// Makes the server of `directory` a standby of the result.
    pub fn configure_server(directory: &DataDirectory) -> anyhow::Result<Self> {
        let control_file = std::fs::read(directory.get_path().join(ControlFile::PATH))?;
        let path = directory.get_short_path().join(format!(".s.PGSQL.{PORT}"));
        let listener = UnixListener::bind(&path)?;
        std::os::unix::fs::lchown(path, directory.get_owner_id(), directory.get_owner_id())?;
        directory.write_file("standby.signal", "")?;
        let source =
            format!("primary_conninfo = 'host=/proc/self/cwd port={PORT} user={OWNER_ROLE}'");
        directory.write_file("postgresql.auto.conf", &format!("{SETTINGS}{source}\n"))?;
        Ok(Self {
            listener,
            system_identifier: ControlFile::decode(&control_file)?.get_system_identifier(),
        })
    }

    /// Answers the startup packet, `IDENTIFY_SYSTEM` and `START_REPLICATION`.
    async fn accept_receiver(&self) -> io::Result<UnixStream> {
        let (mut socket, _) = self.listener.accept().await?;
        let mut replies = [Vec::new(), Vec::new(), Vec::new()];
        encode_message(&mut replies[0], b'R', &[&[0; 4]]);
        encode_message(&mut replies[0], b'Z', &[b"I"]);
        let (mut columns, mut row) = (vec![0, 4], vec![0, 4]);
        for value in [&self.system_identifier.to_string(), "1", "0/0", ""] {
            columns.put_slice(b"c\0\0\0\0\0\0\0");
            columns.put_u32(TEXT_TYPE_OID);
            columns.put_slice(b"\xff\xff\xff\xff\xff\xff\0\0");
            row.put_u32(value.len() as u32);
            row.put_slice(value.as_bytes());
        }
        encode_message(&mut replies[1], b'T', &[&columns]);
        encode_message(&mut replies[1], b'D', &[&row]);
        encode_message(&mut replies[1], b'C', &[b"IDENTIFY_SYSTEM\0"]);
        encode_message(&mut replies[1], b'Z', &[b"I"]);
        encode_message(&mut replies[2], b'W', &[&[0; 3]]);
        for (index, reply) in replies.iter().enumerate() {
            if index > 0 {
                socket.read_u8().await?;
            }
            skip_request(&mut socket).await?;
            socket.write_all(reply).await?;
        }
        Ok(socket)
    }

    /// Returns only an error. The walreceiver asks for the whole segment, whose start it already has.
    pub async fn send_log(
        &self,
        replica: &Replica,
        host: &Host,
        follower: &Follower,
        mut reader: LogReader,
    ) -> anyhow::Result<()> {
        let mut socket = self.accept_receiver().await.context("no walreceiver")?;
        let (mut input, mut output) = socket.split();
        let byte_counter = metrics::counter!("bunting_replica_log_bytes_total");
        let send_chunks = async {
            let (mut message, mut visible_lsn) = (Vec::new(), Lsn::ZERO);
            loop {
                let chunk = match reader.read_chunk().await {
                    Err(log_reader::Error::Store(error)) => {
                        tracing::warn!(%error, "a replica waits for the archive");
                        continue;
                    }
                    chunk => chunk?,
                };
                let (mut lsn, chunk_end) =
                    (chunk.start_lsn, chunk.start_lsn + chunk.wal.len() as u64);
                if visible_lsn < chunk_end {
                    visible_lsn = replica.wait_until_visible(host, chunk_end).await?;
                }
                while lsn.bytes_since(follower.get_replayed_lsn()) > UNREPLAYED_BYTES_MAX {
                    tokio::time::sleep(REPLAY_POLL_INTERVAL).await;
                }
                let mut remaining = &chunk.wal[..];
                while !remaining.is_empty() {
                    let length = MESSAGE_WAL_BYTES_MAX - lsn.0 % MESSAGE_WAL_BYTES_MAX;
                    let wal;
                    (wal, remaining) = remaining.split_at(remaining.len().min(length as usize));
                    let end_lsn: Lsn = lsn + wal.len() as u64;
                    let header = [lsn.0, end_lsn.0, 0].map(u64::to_be_bytes);
                    message.clear();
                    encode_message(&mut message, b'd', &[b"w", header.as_flattened(), wal]);
                    output.write_all(&message).await?;
                    lsn = end_lsn;
                }
                byte_counter.increment(chunk.wal.len() as u64);
                replica.received_lsn.send_replace(lsn);
            }
        };
        let mut sink = tokio::io::sink();
        tokio::select! {
            result = send_chunks => result,
            _ = tokio::io::copy(&mut input, &mut sink) => bail!("the walreceiver has disconnected"),
        }
    }
}
