//! The WAL decoder and the boundary scanner.

use pg_wal::{BlockReference, Decoder, Encoder, NewRecord, PageImage};
use pg_wal::{RECORD_HEADER_BYTES, ResourceManager, layout, scan_records};
use types::{Fork, Lsn, RelationId, Timestamp};

const CHECKSUM_REPAIRS_MAX: usize = 8;

/// The input is a start LSN and the WAL from there on. Whatever the decoder accepts, the scanner
/// must report the same boundaries and commit time for.
pub fn check_stream(input: &[u8]) {
    let Some((start_lsn, wal)) = input.split_first_chunk() else {
        return;
    };
    let (start_lsn, mut wal) = (Lsn(u64::from_le_bytes(*start_lsn)), wal.to_vec());
    _ = scan_records(start_lsn, &wal);
    for _ in 0..CHECKSUM_REPAIRS_MAX {
        let mut decoder = Decoder::new(start_lsn, &wal);
        let (mut last_record_lsn, mut max_commit_time) = (None, Timestamp::ZERO);
        let error = loop {
            match decoder.decode_next() {
                Ok(Some(record)) => {
                    last_record_lsn = Some(record.start_lsn);
                    max_commit_time =
                        max_commit_time.max(record.get_commit_time().unwrap_or_default());
                }
                result => break result.err(),
            }
        };
        let valid_wal = &wal[..decoder.get_boundary().bytes_since(start_lsn) as usize];
        // The scanner also rejects a commit record without a timestamp, as ingest does later.
        if let Ok(scan) = scan_records(start_lsn, valid_wal) {
            assert_eq!(
                (scan.end_lsn, scan.last_record_lsn, scan.max_commit_time),
                (decoder.get_boundary(), last_record_lsn, max_commit_time)
            );
        }
        if !error.is_some_and(|error| error.repair_checksum(start_lsn, &mut wal)) {
            return;
        }
    }
}

/// Short streams whose records start at each alignment before a page or segment boundary.
pub fn build_seeds() -> Vec<Vec<u8>> {
    let block = BlockReference {
        id: 0,
        tablespace: pg_wal::DEFAULT_TABLESPACE,
        relation: RelationId {
            database: 5,
            file_number: 16_384,
        },
        fork: Fork::Main,
        block_number: 7,
        will_initialize: false,
        image: Some(PageImage {
            before_hole: &[1; 28],
            after_hole: &[2; 16],
            replaces_redo: true,
        }),
        data: b"block data",
    };
    let records = [
        NewRecord {
            resource_manager: ResourceManager::Transaction,
            xid: 900,
            main_data: &[0, 0, 0, 0, 0, 1, 0, 0],
            ..NewRecord::default()
        },
        NewRecord {
            resource_manager: ResourceManager::Heap,
            blocks: &[block, BlockReference { id: 2, ..block }],
            main_data: &[3; 300],
            ..NewRecord::default()
        },
    ];
    let mut seeds = Vec::new();
    for page_start in [layout::SEGMENT_BYTES, 3 * layout::WAL_PAGE_BYTES] {
        for distance in (0..4 * RECORD_HEADER_BYTES as u64).step_by(8) {
            let mut encoder = Encoder {
                version: stock_postgres::get_version(),
                system_identifier: 1,
                boundary: Lsn(page_start - distance),
                last_record_lsn: Lsn(64),
            };
            let mut seed = encoder.boundary.0.to_le_bytes().to_vec();
            for record in [&records[0], &records[1], &records[0]] {
                encoder.append_record(record, &mut seed);
            }
            seeds.push(seed);
        }
    }
    seeds
}
