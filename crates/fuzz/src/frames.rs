//! Log frames, and the archived objects that hold their WAL.

use bytes::Bytes;
use log_archive::{Archive, ArchivedObject, decode_object};
use object_client::ObjectClient;
use types::{
    BranchId, BranchKey, FRAME_HEADER_BYTES, Frame, Lsn, Payload, TenantId, Term, Timestamp,
    decompress_frames,
};

/// Decompression allocates the length that a frame declares, so longer ones are only decoded.
pub const DECOMPRESSED_BYTES_MAX: usize = 128 << 10;
const KEY: BranchKey = BranchKey {
    tenant: TenantId(1),
    branch: BranchId(2),
};
const OBJECT: ArchivedObject = ArchivedObject {
    start_lsn: Lsn(4096),
    end_lsn: Lsn(4096 + 256),
};

/// Each word is a possible record length.
fn build_wal() -> Bytes {
    (0..64u32)
        .flat_map(|index| (24 + index / 9).to_le_bytes())
        .collect()
}

fn build_frame() -> Frame {
    Frame {
        term: Term(3),
        start_lsn: OBJECT.start_lsn,
        max_commit_time: Timestamp(5),
        payload: Payload::compress_wal(OBJECT.start_lsn, build_wal()),
    }
}

fn read_length(bytes: &[u8], offset: usize) -> Option<usize> {
    Some(u32::from_le_bytes(*bytes.get(offset..)?.first_chunk()?) as usize)
}

/// The input is one frame. A frame that decodes must encode to the same bytes, and if it
/// decompresses, its WAL must have its length.
pub fn check_frames(input: &[u8]) {
    let mut input = input.to_vec();
    // The highest bit of the length marks a compressed payload.
    let frame_length = read_length(&input, 4).map(|length| FRAME_HEADER_BYTES + length % (1 << 31));
    if let Some(checked) = frame_length.and_then(|length| input.get(4..length)) {
        let checksum = crc_fast::crc32_iscsi(checked);
        input[..4].copy_from_slice(&checksum.to_le_bytes());
    }
    let mut remaining = Bytes::copy_from_slice(&input);
    let mut encoded = Vec::new();
    if let Ok(frame) = Frame::decode(&mut remaining) {
        assert!(frame.get_end_lsn() >= frame.start_lsn);
        frame.encode(&mut encoded);
        let wal_length = frame.payload.get_wal_length();
        if wal_length <= DECOMPRESSED_BYTES_MAX
            && let Ok(wal) = decompress_frames(&[frame])
        {
            assert_eq!(wal.len(), wal_length);
        }
    }
    assert_eq!([&encoded[..], &remaining].concat(), input);
}

pub fn build_frame_seeds() -> Vec<Vec<u8>> {
    let mut seeds = vec![Vec::new(); 2];
    let mut frame = build_frame();
    frame.encode(&mut seeds[0]);
    frame.payload = Payload::from_uncompressed(build_wal());
    frame.encode(&mut seeds[1]);
    seeds
}

/// The input is one object. The chunks of an object that decodes must cover its range exactly.
pub fn check_archived_object(input: &[u8]) {
    let mut input = input.to_vec();
    let header = read_length(&input, 0).and_then(|length| input.get_mut(4..4 + length));
    if let Some((content, checksum)) = header.and_then(<[u8]>::split_last_chunk_mut) {
        *checksum = crc_fast::crc32_iscsi(content).to_le_bytes();
    }
    if let Ok(chunks) = decode_object(KEY, OBJECT, &input) {
        let end_lsn = chunks.iter().fold(OBJECT.start_lsn, |lsn, chunk| {
            assert_eq!(chunk.start_lsn, lsn);
            chunk.get_end_lsn()
        });
        assert_eq!(end_lsn, OBJECT.end_lsn);
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn build_archive_seeds() -> Vec<Vec<u8>> {
    let objects = ObjectClient::in_memory();
    let archive = Archive::new(objects.clone(), KEY);
    archive.upload_frames(vec![build_frame()]).await.unwrap();
    let object = objects.get_object(&OBJECT.get_key(KEY)).await.unwrap();
    vec![object.unwrap().bytes.to_vec()]
}
