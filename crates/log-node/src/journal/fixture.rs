//! Checks the stored format against `tests/fixtures/journal-v1`.

use super::{Control, ControlFile, Segments, Tail, Writer};
use crate::{
    Settings,
    appender::{Appender, SegmentUsage},
    index::FrameIndex,
    recovery::open_disk,
    stored_state::encode_state,
};
use log_protocol::{Acceptor, AcceptorState, Command, Context, LogPosition, Now, Record, Request};
use std::{fs, path::Path, sync::Arc, time::Duration};
use tempfile::TempDir;
use types::{
    BranchId, BranchKey, DiskId, Frame, Incarnation, LogConfiguration, LogMember, LogPoint,
    LogSpec, Lsn, NodeAddress, Payload, TenantId, Term, Timestamp,
};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/journal-v1");
const SEGMENT_NAME: &str = "0000000000000000";
const FILE_NAMES: [&str; 2] = ["control", SEGMENT_NAME];
const SEGMENT_SECTORS: u64 = 16;
const NODE_NAME: &str = "log-1";
const DISK: DiskId = DiskId(3);
const TERM: Term = Term(1 << 32 | 1);
const KEY: BranchKey = BranchKey {
    tenant: TenantId(1),
    branch: BranchId(2),
};

/// Returns the state of a member that has voted for `TERM`.
fn build_state() -> AcceptorState {
    let node = NodeAddress {
        name: NODE_NAME.into(),
        address: "log-1.example:7000".into(),
    };
    let spec = LogSpec {
        key: KEY,
        start: LogPoint {
            lsn: Lsn(1000),
            last_record_lsn: Lsn(992),
            max_commit_time: Timestamp(5),
        },
        configuration: LogConfiguration {
            generation: 1,
            members: vec![LogMember { node, disk: DISK }],
            next_members: None,
            initial_incarnations: Vec::new(),
            credentials_version: None,
            is_sealed: false,
            base: None,
        },
    };
    let context = Context {
        disk: DISK,
        incarnation: Incarnation::FIRST,
        started_at: Duration::ZERO,
        now: Now::default(),
        has_space: true,
    };
    let vote = Request::new(&spec, DISK, Command::Vote { term: TERM });
    let mut acceptor = Acceptor::create(&vote, &context).unwrap();
    match acceptor.handle_request(vote, &context).records.pop() {
        Some(Record::State(state)) => *state,
        record => panic!("a vote must produce a state record, not {record:?}"),
    }
}

fn build_frame() -> Frame {
    Frame {
        term: TERM,
        start_lsn: Lsn(1000),
        max_commit_time: Timestamp(6),
        payload: Payload::from_uncompressed(Vec::from_iter((0..=255).cycle().take(800))),
    }
}

/// Writes two batches that together hold each kind of entry.
fn write_journal(directory: &Path) {
    let control = Control {
        disk: DISK,
        node_name: NODE_NAME.into(),
        segment_sectors: SEGMENT_SECTORS,
        start_sector: 0,
        durable_sector: 8,
    };
    ControlFile::create(directory, control).unwrap();
    let segments = Segments::open(directory, SEGMENT_SECTORS, 0).unwrap();
    segments.add_segment(0).unwrap();
    let mut appender = Appender {
        tail: Tail::new(0, 0),
        usage: SegmentUsage::new(SEGMENT_SECTORS),
        start_sector: 0,
    };
    let (frames, mut index) = ([build_frame()], FrameIndex::default());
    appender.append_state(KEY, &encode_state(&build_state()));
    appender.append_frames(KEY, &frames, &mut index);
    let writer = Writer::new(Arc::new(segments));
    let writer = writer.write_batch(&appender.tail.seal_batch().unwrap());
    appender.append_commit(KEY, LogPosition::from_frame_end(&frames[0]));
    appender.relocate_frames(KEY, &frames, &mut index);
    let batch = appender.tail.seal_batch().unwrap();
    writer.unwrap().write_batch(&batch).unwrap();
}

fn copy_files(source: &Path, target: &Path) {
    fs::create_dir_all(target).unwrap();
    for name in FILE_NAMES {
        fs::copy(source.join(name), target.join(name)).unwrap();
    }
}

#[test]
fn writes_uncompressed_frames_as_version_1_did() {
    let directory = TempDir::new().unwrap();
    write_journal(directory.path());
    let [actual, expected] = [directory.path(), FIXTURE_DIRECTORY.as_ref()]
        .map(|directory| fs::read(directory.join(SEGMENT_NAME)).unwrap());
    assert!(actual == expected, "the segment differs from the fixture");
}

#[test]
fn recovers_the_fixture() {
    let directory = TempDir::new().unwrap();
    copy_files(
        FIXTURE_DIRECTORY.as_ref(),
        &directory.path().join("journal"),
    );
    let disk = open_disk(&Settings {
        node_name: NODE_NAME.into(),
        data_directory: directory.path().into(),
        disk_budget_bytes: 32 << 20,
        memory: crate::MemoryShares::divide_budget(1 << 30).unwrap(),
        archive_interval: Duration::from_secs(10),
        scrub_interval: Duration::from_secs(600),
        format: types::ClusterFormat::new(types::FormatVersion::NEWEST),
    })
    .unwrap();
    assert_eq!(disk.control_file.get_control().disk, DISK);
    let control = fs::read(directory.path().join("journal/control")).unwrap();
    for copy in control.chunks(control.len() / 2) {
        assert_eq!(
            &copy[2..8],
            b"BJRN\x02\0",
            "0.1.0 must refuse the journal from now on"
        );
    }

    let log = &disk.store.active[&KEY];
    let end = LogPosition::from_frame_end(&build_frame());
    let expected = AcceptorState {
        commit: end,
        end,
        ..build_state()
    };
    assert_eq!(*log.acceptor.get_state(), expected);

    let location = log.index.iter_from(Lsn::ZERO).next().unwrap().location;
    assert_eq!(
        location.get_sectors().start,
        8,
        "expected the relocated copy"
    );
    let mut body = disk.segments.read_bodies(&[location]).unwrap().remove(0);
    assert_eq!(Frame::decode(&mut body), Ok(build_frame()));
}
