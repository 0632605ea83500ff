//! The stateful encoding of log streams.

use bytes::BytesMut;
use log_protocol::{Command, LogPosition, Request};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rpc::log_stream::{StreamDecoder, StreamEncoder};
use rpc::traffic::PeerZone;
use types::{BranchId, BranchKey, DiskId, Frame, Lsn, Payload, TenantId, Term, Timestamp};

const WAL_BYTES: u64 = 200;

fn build_append(session_id: u64, frame_numbers: std::ops::Range<u64>) -> Request {
    let term = Term::new(1, 1);
    let build_frame = |number: u64| Frame {
        term,
        start_lsn: Lsn((1 << 30) + number * WAL_BYTES),
        max_commit_time: Timestamp((1 << 50) + number as i64 * 77_000),
        payload: Payload::from_uncompressed(vec![number as u8; WAL_BYTES as usize]),
    };
    Request {
        key: BranchKey {
            tenant: TenantId(!session_id),
            branch: BranchId(!session_id),
        },
        disk: DiskId(u64::MAX),
        generation: 1,
        round: 0,
        spec: None,
        command: Command::Append {
            term,
            commit: LogPosition::from_frame_end(&build_frame(frame_numbers.start)),
            archived: LogPosition::from_frame_end(&build_frame(0)),
            frames: frame_numbers.map(build_frame).collect(),
        },
    }
}

#[test]
fn requests_survive_fragmentation_and_the_reuse_of_slots() {
    let mut random = StdRng::seed_from_u64(1);
    let (mut encoder, mut decoder) = (StreamEncoder::new(PeerZone::Same), StreamDecoder::default());
    let (mut stream, mut expected) = (BytesMut::new(), Vec::new());
    for number in 0..30_000 {
        let session_id = random.random_range(0..3000);
        let request = build_append(session_id, number..number + random.random_range(0..3));
        encoder.encode_request(session_id, request.clone(), &mut stream);
        expected.push((session_id, request));
    }
    let (mut input, mut actual) = (BytesMut::new(), Vec::new());
    for fragment in stream.chunks(61) {
        input.extend_from_slice(fragment);
        actual.extend(std::iter::from_fn(|| {
            decoder.decode_request(&mut input).unwrap()
        }));
    }
    assert!(actual == expected);
}

#[test]
fn an_append_adds_less_than_a_frame_header_to_its_payload() {
    let (mut encoder, mut stream) = (StreamEncoder::new(PeerZone::Same), BytesMut::new());
    for number in 0..1000 {
        encoder.encode_request(7, build_append(7, number..number + 1), &mut stream);
    }
    let overhead_bytes = stream.len() / 1000 - WAL_BYTES as usize;
    assert!(
        overhead_bytes < types::FRAME_HEADER_BYTES,
        "{overhead_bytes}"
    );
}

#[test]
fn a_flipped_bit_never_yields_another_frame() {
    let (mut encoder, mut stream) = (StreamEncoder::new(PeerZone::Same), BytesMut::new());
    for number in 0..3 {
        encoder.encode_request(7, build_append(7, number..number + 1), &mut stream);
    }
    let Command::Append {
        frames: expected, ..
    } = build_append(7, 0..3).command
    else {
        unreachable!()
    };
    for bit_index in 0..stream.len() * 8 {
        let (mut decoder, mut input) = (StreamDecoder::default(), stream.clone());
        input[bit_index / 8] ^= 1 << (bit_index % 8);
        while let Ok(Some((_, request))) = decoder.decode_request(&mut input) {
            if let Command::Append { frames, .. } = request.command {
                assert!(frames.iter().all(|frame| expected.contains(frame)));
            }
        }
    }
}
