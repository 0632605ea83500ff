//! The encoding of one object: the header's length (4, little-endian), the header in an envelope,
//! then zstd blocks. Blocks end on record boundaries and are compressed independently.

use crate::{ArchivedObject, Error, OBJECT_WAL_BYTES_MAX, Result, WalChunk, run_blocking};
use bytes::Bytes;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use types::{BranchKey, Frame, FrameError, Lsn, Timestamp, decompress_frames, envelope::Format};

const FORMAT: Format = Format {
    name: "log object header",
    magic: *b"BLOG",
    version: 1,
};
/// Blocks are compressed in parallel, so this bounds the delay that compression adds to a restore.
const BLOCK_WAL_BYTES_TARGET: usize = 1 << 20;
const COMPRESSION_LEVEL: i32 = 1;

#[derive(Serialize, Deserialize)]
struct Header {
    key: BranchKey,
    start_lsn: Lsn,
    blocks: Vec<BlockHeader>,
}

#[derive(Serialize, Deserialize)]
struct BlockHeader {
    wal_length: u32,
    compressed_length: u32,
    /// CRC-32C of the WAL, so it covers the compressor too.
    wal_checksum: u32,
    /// CRC-32C of the compressed bytes, so damaged input never reaches the decompressor.
    compressed_checksum: u32,
    /// The latest commit timestamp at or below the block's end.
    max_commit_time: Timestamp,
}

pub(crate) async fn encode_object(
    key: BranchKey,
    frames: Vec<Frame>,
) -> Result<(ArchivedObject, Bytes)> {
    let start_lsn = frames.first().expect("frames must not be empty").start_lsn;
    let mut end_lsn = start_lsn;
    let mut groups: Vec<Vec<Frame>> = Vec::new();
    for frame in frames {
        assert_eq!(frame.start_lsn, end_lsn, "frames must be contiguous");
        end_lsn = frame.get_end_lsn();
        let has_capacity = |group: &&mut Vec<Frame>| {
            frame.start_lsn.bytes_since(group[0].start_lsn) < BLOCK_WAL_BYTES_TARGET as u64
        };
        match groups.last_mut().filter(has_capacity) {
            Some(group) => group.push(frame),
            None => groups.push(vec![frame]),
        }
    }
    let object = ArchivedObject { start_lsn, end_lsn };
    assert!(
        (1..=OBJECT_WAL_BYTES_MAX).contains(&object.get_wal_length()),
        "the length of {object:?} must be within 1..={OBJECT_WAL_BYTES_MAX}"
    );
    let compressions = groups
        .into_iter()
        .map(|group| run_blocking(move || encode_block(&group)));
    let encoded = try_join_all(compressions)
        .await
        .map_err(|error| Error::Corrupt {
            object_key: object.get_key(key),
            reason: error.to_string(),
        })?;
    let (blocks, bodies): (Vec<_>, Vec<_>) = encoded.into_iter().unzip();
    let header = FORMAT.encode(&Header {
        key,
        start_lsn,
        blocks,
    });
    let header_length = (header.len() as u32).to_le_bytes().to_vec();
    let parts: Vec<_> = [header_length, header].into_iter().chain(bodies).collect();
    Ok((object, parts.concat().into()))
}

fn encode_block(frames: &[Frame]) -> std::result::Result<(BlockHeader, Vec<u8>), FrameError> {
    let wal = decompress_frames(frames)?;
    let body = zstd::bulk::compress(&wal, COMPRESSION_LEVEL).expect("compression must succeed");
    let header = BlockHeader {
        wal_length: wal.len() as u32,
        compressed_length: body.len() as u32,
        wal_checksum: crc_fast::crc32_iscsi(&wal),
        compressed_checksum: crc_fast::crc32_iscsi(&body),
        max_commit_time: frames[frames.len() - 1].max_commit_time,
    };
    Ok((header, body))
}

/// Checks that `encoded` is an intact copy of `object` of branch `key`, and returns its blocks.
pub fn decode_object(
    key: BranchKey,
    object: ArchivedObject,
    encoded: &[u8],
) -> Result<Vec<WalChunk>> {
    decode_blocks(key, object, encoded).map_err(|reason| Error::Corrupt {
        object_key: object.get_key(key),
        reason,
    })
}

/// Returns the latest commit timestamp at or below the end of the object `encoded`.
pub fn decode_max_commit_time(encoded: &[u8]) -> Option<Timestamp> {
    let (header, _) = decode_header(encoded).ok()?;
    Some(header.blocks.last()?.max_commit_time)
}

/// Also returns the blocks.
fn decode_header(encoded: &[u8]) -> std::result::Result<(Header, &[u8]), String> {
    let (header, bodies) = encoded
        .split_first_chunk()
        .and_then(|(length, rest)| rest.split_at_checked(u32::from_le_bytes(*length) as usize))
        .ok_or("the header is truncated")?;
    let header = FORMAT.decode(header).map_err(|error| error.to_string())?;
    Ok((header, bodies))
}

fn decode_blocks(
    key: BranchKey,
    object: ArchivedObject,
    encoded: &[u8],
) -> std::result::Result<Vec<WalChunk>, String> {
    let (header, mut bodies) = decode_header(encoded)?;
    let wal_length: u64 = header
        .blocks
        .iter()
        .map(|block| u64::from(block.wal_length))
        .sum();
    if (header.key, header.start_lsn, wal_length)
        != (key, object.start_lsn, object.get_wal_length())
        || wal_length > OBJECT_WAL_BYTES_MAX
    {
        return Err(format!(
            "it holds {wal_length} bytes at {} of branch {}",
            header.start_lsn, header.key
        ));
    }
    let mut chunks = Vec::with_capacity(header.blocks.len());
    let mut start_lsn = object.start_lsn;
    for block in &header.blocks {
        let wal = bodies
            .split_off(..block.compressed_length as usize)
            .and_then(|body| decode_block(block, body))
            .ok_or_else(|| format!("the block at {start_lsn} does not match its checksum"))?;
        chunks.push(WalChunk { start_lsn, wal });
        start_lsn = start_lsn + u64::from(block.wal_length);
    }
    match bodies.len() {
        0 => Ok(chunks),
        length => Err(format!("{length} bytes follow the last block")),
    }
}

fn decode_block(header: &BlockHeader, body: &[u8]) -> Option<Bytes> {
    if crc_fast::crc32_iscsi(body) != header.compressed_checksum {
        return None;
    }
    let wal_length = header.wal_length as usize;
    let wal = zstd::bulk::decompress(body, wal_length).ok()?;
    (wal.len() == wal_length && crc_fast::crc32_iscsi(&wal) == header.wal_checksum)
        .then(|| wal.into())
}
