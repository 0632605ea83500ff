//! Both ends of a channel, with the test between them.

use crate::*;
use std::{
    io::{ErrorKind, Read, Write},
    os::unix::net::UnixStream,
};
use types::{BranchId, Fork, RelationId, TenantId};

const KEY: ChannelKey = ChannelKey([7; 32]);
const FILE: FileId = FileId::Relation(
    RelationId {
        database: 5,
        file_number: 16_384,
    },
    Fork::Main,
);

/// Block 0 is declined, and block 1 does not compress.
fn read_page((_, block): (FileId, u32), page: &mut Page) -> bool {
    for (index, chunk) in page.chunks_mut(4).enumerate() {
        let value = if block == 1 { index as u32 } else { block };
        chunk.copy_from_slice(&value.wrapping_mul(0x9e37_79b1).to_le_bytes());
    }
    block > 0
}

fn build_request(lsn: u64, blocks: &[u32]) -> Request {
    Request {
        lsn: Lsn(lsn),
        blocks: blocks.iter().map(|block| (FILE, *block)).collect(),
        ..Request::default()
    }
}

/// Returns the client's end and the other end of its socket.
fn create_client(key: Option<&ChannelKey>) -> (ClientEnd, UnixStream) {
    let (socket, peer) = UnixStream::pair().unwrap();
    (ClientEnd::new(socket.into(), key).unwrap(), peer)
}

/// Returns the frames of a new channel's replies with each element of `replies`.
fn record_replies(key: Option<&ChannelKey>, replies: &[&[u32]]) -> Vec<Vec<u8>> {
    let (socket, mut peer) = UnixStream::pair().unwrap();
    let mut server = ServerEnd::new(socket.into(), key, Duration::from_secs(60)).unwrap();
    let record_reply = |blocks: &&[u32]| {
        let length = server.send_reply(&build_request(0, blocks).blocks, |block, body| {
            let mut page = [0; PAGE_BYTES];
            read_page(block, &mut page).then(|| page_encoding::compress_page(&page, body))
        });
        let mut frame = vec![0; length.unwrap()];
        peer.read_exact(&mut frame).unwrap();
        frame
    };
    replies.iter().map(record_reply).collect()
}

#[test]
fn pipelined_replies_arrive_whole_after_any_partial_read() {
    let replies: [&[u32]; 3] = [&[1, 0, 2], &[1; BLOCK_COUNT_MAX], &[3]];
    for key in [None, Some(&KEY)] {
        let (mut client, mut peer) = create_client(key);
        let mut expected_replies = replies.iter();
        for chunk in record_replies(key, &replies).concat().chunks(4099) {
            peer.write_all(chunk).unwrap();
            while let Ok(mut reply) = client.receive_reply(false) {
                for block in *expected_replies.next().unwrap() {
                    let (mut actual, mut expected) = ([0; PAGE_BYTES], [0; PAGE_BYTES]);
                    let is_read = read_page((FILE, *block), &mut expected);
                    assert_eq!(reply.take_page(&mut actual).unwrap(), is_read);
                    assert!(actual == expected, "block {block}");
                }
            }
        }
        assert_eq!(expected_replies.next(), None);
    }
}

#[test]
fn damaged_and_repeated_frames_are_errors() {
    for key in [None, Some(&KEY)] {
        let frame = record_replies(key, &[&[2]]).remove(0);
        for index in [3, 4, frame.len() / 2, frame.len() - 1] {
            let ((mut client, mut peer), mut damaged) = (create_client(key), frame.clone());
            damaged[index] ^= 1;
            peer.write_all(&damaged).unwrap();
            let error = client.receive_reply(false).err().unwrap();
            assert_eq!(error.kind(), ErrorKind::Other, "{index}");
        }
    }
    let (mut client, mut peer) = create_client(Some(&KEY));
    let frame = record_replies(Some(&KEY), &[&[1]]).remove(0);
    let mut page = [0; PAGE_BYTES];
    read_page((FILE, 1), &mut page);
    assert!(!frame.windows(16).any(|bytes| *bytes == page[64..80]));
    peer.write_all(&frame.repeat(2)).unwrap();
    assert!(client.receive_reply(false).is_ok());
    assert!(client.receive_reply(false).is_err());
}

#[test]
fn a_grant_permits_only_its_lsns_and_shards() {
    let shard = ShardId::for_block(FILE, 0, 2);
    let other_block = (0..).find(|block| ShardId::for_block(FILE, *block, 2) != shard);
    let grant = Grant {
        branch: BranchKey {
            tenant: TenantId(1),
            branch: BranchId(1),
        },
        route: Route {
            address: String::new(),
            shards: vec![shard],
            first_shard_address: String::new(),
        },
        lsns: Lsn(100)..=Lsn(200),
        key: Some(KEY),
        prefers_zstd: false,
    };
    let (mut client, peer) = create_client(Some(&KEY));
    let mut server = ServerEnd::new(peer.into(), Some(&KEY), Duration::from_secs(60)).unwrap();
    for (request, expected) in [
        (build_request(100, &[0]), true),
        (build_request(99, &[0]), false),
        (build_request(201, &[0]), false),
        (build_request(200, &[0, other_block.unwrap()]), false),
    ] {
        client.send_request(&request).unwrap();
        let received = server.receive_request().unwrap();
        assert_eq!(grant.permits_request(&received), expected, "{request:?}");
    }
    let request = build_request(100, &[0; BLOCK_COUNT_MAX + 1]);
    client.send_request(&request).unwrap();
    assert!(server.receive_request().is_err());
}
