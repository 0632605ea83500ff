//! Compares a branch with the data directory that stock crash recovery makes of the same log.

use crate::harness::{Recording, TestBranch};
use bytes::Bytes;
use pg_wal::CheckPoint;
use std::collections::{BTreeMap, BTreeSet};
use types::boot::{BootState, ForkSize};
use types::{FileId, Fork, LogPoint, Lsn, PAGE_BYTES, Slru};

type Files = BTreeMap<String, Bytes>;

pub async fn check_against_recovery(recording: &Recording, branch: &TestBranch, point: LogPoint) {
    let lsn = point.lsn;
    let recovered = recording
        .template
        .recover_copy(&recording.get_wal(recording.start.lsn..lsn));
    let mut files = Files::from_iter(recovered.read_data_files());
    let state = branch.get_reader().read_boot_state(lsn).await.unwrap();
    assert_eq!(state.last_record_lsn, point.last_record_lsn);
    let actual = CheckPoint::decode(&state.checkpoint).unwrap();
    let expected = CheckPoint {
        redo_lsn: actual.redo_lsn,
        time_seconds: actual.time_seconds,
        full_page_writes: actual.full_page_writes,
        ..recovered.read_checkpoint()
    };
    assert_eq!(actual, expected, "checkpoint at {lsn}");
    check_databases(branch, &state, &mut files, lsn).await;
    check_slrus(branch, &state, &mut files, lsn).await;
    let optional_suffixes = ["_fsm", "PG_VERSION", "pg_control", "pg_internal.init"];
    files.retain(|path, _| {
        !optional_suffixes
            .iter()
            .any(|suffix| path.ends_with(suffix))
    });
    assert_eq!(
        Vec::from_iter(files.keys()),
        [""; 0],
        "files missing at {lsn}"
    );
}

/// Removes from `files` what it has checked.
async fn check_databases(branch: &TestBranch, state: &BootState, files: &mut Files, lsn: Lsn) {
    for database in &state.databases {
        let directory = match database.database {
            0 => "global".to_owned(),
            oid => format!("base/{oid}"),
        };
        let map = files.remove(&format!("{directory}/pg_filenode.map"));
        assert_eq!(
            map.as_ref(),
            Some(&database.relation_map),
            "map of {directory} at {lsn}"
        );
        for size in &database.forks {
            let main_path = format!("{directory}/{}", size.relation.file_number);
            let path = match size.fork {
                Fork::Main => main_path,
                Fork::VisibilityMap => format!("{main_path}_vm"),
                // A hint, which stock recovery changes on its own.
                Fork::FreeSpaceMap => continue,
                Fork::Init => {
                    // Recovery creates this from the init fork.
                    files.remove(&main_path);
                    format!("{main_path}_init")
                }
            };
            let file = files
                .remove(&path)
                .unwrap_or_else(|| panic!("{path} is extra at {lsn}"));
            assert_eq!(
                size.block_count as usize * PAGE_BYTES,
                file.len(),
                "{path} at {lsn}"
            );
            check_fork(branch, size, &file, lsn).await;
        }
    }
}

async fn check_fork(branch: &TestBranch, size: &ForkSize, file: &[u8], lsn: Lsn) {
    let file_id = FileId::Relation(size.relation, size.fork);
    let past_end = [&[0; PAGE_BYTES][..]; 2];
    for (block, expected) in (0..).zip(file.chunks(PAGE_BYTES).chain(past_end)) {
        let actual = branch.read_page(file_id, block, lsn).await;
        let (actual, expected) = (mask_page(size, &actual), mask_page(size, expected));
        let difference = (actual != expected).then(|| (0..).find(|&i| actual[i] != expected[i]));
        assert_eq!(
            difference, None,
            "first differing byte of {file_id:?} block {block} at {lsn}"
        );
    }
}

fn mask_page(size: &ForkSize, page: &[u8]) -> Vec<u8> {
    let mut page = page.to_vec();
    let read_offset =
        |index: usize| usize::from(u16::from_le_bytes([page[index], page[index + 1]]));
    let free_space = read_offset(12)..read_offset(14);
    let is_heap_page = read_offset(16) == PAGE_BYTES;
    match size.fork {
        // Stock recovery gives a header to the empty pages by which it extends a map.
        Fork::VisibilityMap => page[..24].fill(0),
        _ => {
            if is_heap_page {
                mask_tuple_padding(&mut page, free_space.start);
            }
            page[free_space].fill(0);
            stock_postgres::mask_obsolete_gist_flag(&mut page);
        }
    }
    // The LSN of a deferred invalid mark is that of its commit.
    if size.relation.database == 0 && is_heap_page {
        page[..8].fill(0);
    }
    page
}

/// Stock recovery leaves old bytes in the alignment padding after a heap tuple, so PostgreSQL's own
/// consistency check masks it too.
fn mask_tuple_padding(page: &mut [u8], line_pointers_end: usize) {
    let line_pointers = page[24..line_pointers_end.max(24)].as_chunks().0.to_vec();
    for line_pointer in line_pointers.into_iter().map(u32::from_le_bytes) {
        let item_end = ((line_pointer & 0x7fff) + (line_pointer >> 17)) as usize;
        if line_pointer >> 17 != 0 && item_end < PAGE_BYTES {
            page[item_end..item_end.next_multiple_of(8)].fill(0);
        }
    }
}

/// Older minor versions, such as 18.0, leave zero as the offset of the next multixact. Ingest may
/// store it, and must then agree with `state.checkpoint`, which is already compared with stock recovery's.
fn fill_next_multixact_offset(
    state: &BootState,
    segment_number: u32,
    actual: &[u8],
    expected: &mut [u8],
) {
    const OFFSETS_PER_SEGMENT: u32 = 32 * PAGE_BYTES as u32 / 4;
    let checkpoint = CheckPoint::decode(&state.checkpoint).unwrap();
    let index = (checkpoint.next_multixact % OFFSETS_PER_SEGMENT) as usize;
    let entry = expected.as_chunks_mut::<4>().0.get_mut(index);
    if let Some(entry @ [0, 0, 0, 0]) = entry
        && checkpoint.next_multixact / OFFSETS_PER_SEGMENT == segment_number
        && actual.as_chunks::<4>().0[index] != *entry
    {
        *entry = checkpoint.next_multixact_offset.max(1).to_le_bytes();
    }
}

/// Either side may have one page of zeros that the other has not created yet.
async fn check_slrus(branch: &TestBranch, state: &BootState, files: &mut Files, lsn: Lsn) {
    let mut paths = BTreeSet::new();
    for segment in &state.slru_segments {
        let directory = match segment.slru {
            Slru::TransactionStatus => "pg_xact",
            Slru::MultixactOffsets => "pg_multixact/offsets",
            Slru::MultixactMembers => "pg_multixact/members",
        };
        let path = format!("{directory}/{:04X}", segment.segment_number);
        let mut actual = Vec::new();
        for block in (segment.segment_number * 32..).take(segment.block_count as usize) {
            actual.extend(
                branch
                    .read_page(FileId::Slru(segment.slru), block, lsn)
                    .await,
            );
        }
        let mut expected = files.remove(&path).unwrap_or_default().to_vec();
        assert!(
            actual.len().abs_diff(expected.len()) <= PAGE_BYTES,
            "size of {path} at {lsn}"
        );
        let length = actual.len().max(expected.len());
        actual.resize(length, 0);
        expected.resize(length, 0);
        if segment.slru == Slru::MultixactOffsets {
            fill_next_multixact_offset(state, segment.segment_number, &actual, &mut expected);
        }
        assert!(actual == expected, "{path} differs at {lsn}");
        assert!(paths.insert(path), "a segment is listed twice at {lsn}");
    }
}
