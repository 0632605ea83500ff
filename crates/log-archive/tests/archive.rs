//! The archive on an in-memory object store.

use bytes::Bytes;
use futures::TryStreamExt;
use log_archive::{Archive, ArchivedObject, Error, decode_object};
use object_client::ObjectClient;
use proptest::prelude::*;
use std::ops::Range;
use types::{BranchId, BranchKey, Frame, Lsn, TenantId, Term, Timestamp};

const KEY: BranchKey = BranchKey {
    tenant: TenantId(1),
    branch: BranchId(2),
};
const FIXTURE: &[u8] = include_bytes!("fixtures/object-v1");
const FIXTURE_OBJECT: ArchivedObject = ArchivedObject {
    start_lsn: Lsn(1000),
    end_lsn: Lsn(1300),
};

fn build_wal(range: Range<u64>) -> Vec<u8> {
    range.map(|lsn| (lsn * lsn / 7) as u8).collect()
}

async fn upload_range(archive: &Archive, range: Range<u64>) -> ArchivedObject {
    let frames = range.clone().step_by(100_000).map(|start| Frame {
        term: Term(1),
        start_lsn: Lsn(start),
        max_commit_time: Timestamp(start as i64),
        payload: types::Payload::compress_wal(
            Lsn(start),
            build_wal(start..range.end.min(start + 100_000)).into(),
        ),
    });
    archive.upload_frames(frames.collect()).await.unwrap()
}

async fn build_archive(ranges: impl IntoIterator<Item = Range<u64>>) -> (ObjectClient, Archive) {
    let objects = ObjectClient::in_memory();
    let archive = Archive::new(objects.clone(), KEY);
    for range in ranges {
        upload_range(&archive, range).await;
    }
    (objects, archive)
}

/// Checks the content, and returns the end of what is readable from `start`.
async fn read_archive(archive: &Archive, start: u64) -> Result<u64, Error> {
    let chunks: Vec<_> = archive.read_from(Lsn(start)).try_collect().await?;
    Ok(chunks.iter().fold(start, |lsn, chunk| {
        assert_eq!(chunk.start_lsn, Lsn(lsn));
        assert!(chunk.wal == build_wal(lsn..chunk.get_end_lsn().0));
        chunk.get_end_lsn().0
    }))
}

async fn damage_object(objects: &ObjectClient, object: ArchivedObject) {
    let key = object.get_key(KEY);
    let mut content = objects
        .get_object(&key)
        .await
        .unwrap()
        .unwrap()
        .bytes
        .to_vec();
    *content.last_mut().unwrap() ^= 1;
    objects.put_object(&key, content.into()).await.unwrap();
}

#[tokio::test]
async fn reads_objects_of_several_blocks_from_any_position() {
    let (_, archive) = build_archive([0..3_500_000, 3_500_000..3_500_008]).await;
    for start in [0, 8, 1_100_000, 3_499_992, 3_500_000, 3_500_008] {
        assert_eq!(read_archive(&archive, start).await.unwrap(), 3_500_008);
    }
}

#[tokio::test]
async fn listing_continues_past_one_page_and_ignores_foreign_keys() {
    let (objects, archive) = build_archive((0..2500).map(|index| index * 8..index * 8 + 8)).await;
    let foreign_key = format!("log/{KEY}/0000000000000010-notes.txt");
    objects
        .put_object(&foreign_key, Bytes::new())
        .await
        .unwrap();
    assert_eq!(read_archive(&archive, 0).await.unwrap(), 20_000);
    assert_eq!(archive.delete_below(Lsn(16_000)).await.unwrap(), 1999);
    assert_eq!(read_archive(&archive, 15_984).await.unwrap(), 15_984);
    assert_eq!(read_archive(&archive, 15_992).await.unwrap(), 20_000);
}

#[tokio::test]
async fn copies_are_no_part_of_the_archive_and_are_never_damaged_by_it() {
    let (objects, archive) = build_archive([0..100, 200..300]).await;
    let middle = upload_range(&archive, 100..200).await;
    archive.create_copies(Lsn(50)..Lsn(200), 0).await.unwrap();
    damage_object(&objects, middle).await;
    let result = archive.create_copies(Lsn(0)..Lsn(300), 0).await;
    assert!(matches!(result, Err(Error::Corrupt { .. })), "{result:?}");
    objects.delete_object(&middle.get_key(KEY)).await.unwrap();
    let result = archive.create_copies(Lsn(0)..Lsn(300), 0).await;
    assert!(matches!(result, Err(Error::Missing { .. })), "{result:?}");
    assert_eq!(read_archive(&archive, 0).await.unwrap(), 100);

    archive.delete_copies_below(Lsn(200)).await.unwrap();
    for (lsn, expected) in [(99, None), (100, Some(middle)), (199, Some(middle))] {
        let copy = archive.find_copy(Lsn(lsn)).await.unwrap();
        assert_eq!(copy.map(|(object, _)| object), expected, "{lsn}");
    }
}

#[tokio::test]
async fn deletion_of_earlier_copies_keeps_those_of_a_later_generation() {
    let (objects, archive) = build_archive((0..600).map(|index| index * 8..index * 8 + 8)).await;
    for generation in [9, 10] {
        let copies = archive.create_copies(Lsn(0)..Lsn(4800), generation);
        copies.await.unwrap();
    }
    for (end_generation, expected_count) in [(9, 1200), (10, 600), (11, 0)] {
        archive.delete_copies_before(end_generation).await.unwrap();
        let copies = objects.list_objects(&format!("log/{KEY}/-copies")).await;
        assert_eq!(copies.unwrap().len(), expected_count);
        let copy = archive.find_copy(Lsn(4799)).await.unwrap();
        assert_eq!(copy.is_some(), expected_count > 0);
    }
}

#[tokio::test]
async fn damaged_object_is_an_error_unless_others_overlap_it() {
    let (objects, archive) = build_archive([0..100, 200..300]).await;
    let damaged = upload_range(&archive, 100..200).await;
    damage_object(&objects, damaged).await;
    assert!(matches!(
        read_archive(&archive, 0).await,
        Err(Error::Corrupt { .. })
    ));
    let problems = archive
        .verify_range(Lsn(0)..Lsn(300))
        .await
        .unwrap()
        .problems;
    assert!(problems[0].contains(&damaged.get_key(KEY)), "{problems:?}");
    assert!(
        problems[1].contains("gap from 0/64 to 0/C8"),
        "{problems:?}"
    );
    upload_range(&archive, 96..208).await;
    assert_eq!(read_archive(&archive, 0).await.unwrap(), 300);
    // Uploading the range again repairs the object.
    upload_range(&archive, 100..200).await;
    assert_eq!(
        archive
            .verify_range(Lsn(0)..Lsn(300))
            .await
            .unwrap()
            .problems,
        [""; 0]
    );
}

#[test]
fn fixture_decodes_only_intact_and_under_its_own_key() {
    let chunks = decode_object(KEY, FIXTURE_OBJECT, FIXTURE).unwrap();
    assert_eq!(chunks[0].wal, build_wal(1000..1300));
    let other_key = BranchKey {
        branch: BranchId(3),
        ..KEY
    };
    assert!(decode_object(other_key, FIXTURE_OBJECT, FIXTURE).is_err());
    let other_range = ArchivedObject {
        end_lsn: Lsn(1308),
        ..FIXTURE_OBJECT
    };
    assert!(decode_object(KEY, other_range, FIXTURE).is_err());
    for bit_index in 0..FIXTURE.len() * 8 {
        let mut damaged = FIXTURE.to_vec();
        damaged[bit_index / 8] ^= 1 << (bit_index % 8);
        assert!(decode_object(KEY, FIXTURE_OBJECT, &damaged).is_err());
        assert!(decode_object(KEY, FIXTURE_OBJECT, &FIXTURE[..bit_index / 8]).is_err());
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn overlapping_objects_are_read_and_verified_like_their_union(
        spans in prop::collection::vec((0u64..60, 1u64..20), 0..12), start in 0u64..70, length in 1u64..40,
    ) {
        let ranges: Vec<_> = spans.iter().map(|&(start, length)| start..start + length).collect();
        let is_covered = |lsn: &u64| ranges.iter().any(|range| range.contains(lsn));
        let expected_end = (start..100).find(|lsn| !is_covered(lsn)).unwrap();
        let is_gap_start = |lsn: &u64| !is_covered(lsn) && (*lsn == start || is_covered(&(lsn - 1)));
        let expected_gap_count = (start..start + length).filter(is_gap_start).count();
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let (_, archive) = build_archive(ranges.clone()).await;
            assert_eq!(read_archive(&archive, start).await.unwrap(), expected_end);
            assert_eq!(archive.find_contiguous_end(Lsn(start)).await.unwrap(), Lsn(expected_end));
            let report = archive.verify_range(Lsn(start)..Lsn(start + length)).await.unwrap();
            assert_eq!(report.problems.len(), expected_gap_count, "{report:?}");
        });
    }

    /// The header's checksum is recomputed, so the mutations reach the code behind it.
    /// `PROPTEST_CASES` turns this into a fuzz run.
    #[test]
    fn mutated_object_never_decodes_to_other_wal(
        mutations in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 1..4),
    ) {
        let mut encoded = FIXTURE.to_vec();
        let checksum_offset = u32::from_le_bytes(encoded[..4].try_into()?) as usize;
        for (index, value) in mutations {
            encoded[index.index(checksum_offset + 16)] = value;
        }
        let checksum = crc_fast::crc32_iscsi(&encoded[4..checksum_offset]);
        encoded[checksum_offset..][..4].copy_from_slice(&checksum.to_le_bytes());
        if let Ok(chunks) = decode_object(KEY, FIXTURE_OBJECT, &encoded) {
            prop_assert_eq!(&chunks[0].wal, &build_wal(1000..1300));
        }
    }
}
