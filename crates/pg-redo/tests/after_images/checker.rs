//! Replays a running server's WAL, and compares each page with the after-image in its record.

use crate::mask::mask_page;
use pg_redo::Page;
use pg_wal::{BlockReference, Decoder, FieldReader, Record, ResourceManager, layout};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, path::PathBuf, time::Duration};
use stock_postgres::StockPostgres;
use types::{Fork, Lsn, PAGE_BYTES, RelationId};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const BACKLOG_BYTES_MAX: u64 = 16 * layout::SEGMENT_BYTES;
const STORAGE_TRUNCATE: u8 = 0x20;
const TRANSACTION_TYPE_BITS: u8 = 0x70;
const PREPARE: u8 = 0x10;
const COMMIT_PREPARED: u8 = 0x30;
const ABORT_PREPARED: u8 = 0x40;
const REPORTED_DIFFERENCES_MAX: usize = 20;

#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub record_count: u64,
    pub compared_page_count: u64,
}

/// By resource manager and record type.
pub type Coverage = BTreeMap<(ResourceManager, u8), Counts>;

/// A page is never corrected from an after-image, so an error would persist and accumulate.
#[derive(Default)]
pub struct Checker {
    pages: HashMap<(RelationId, Fork, u32), Box<Page>>,
    /// CREATE DATABASE logs a visibility map's entries as a hole, so any recovery lacks their bits.
    map_pages_with_unlogged_bits: HashSet<(RelationId, u32)>,
    buffer: Vec<u8>,
    boundary: Lsn,
    partial_record: Vec<u8>,
    prepared_transaction_count: u32,
    pub coverage: Coverage,
    pub differences: Vec<String>,
    pub wal_byte_count: u64,
}

impl Checker {
    /// Starts from the relation files of a stopped server.
    pub fn new(server: &StockPostgres) -> Self {
        let mut checker = Self {
            boundary: server.read_log_end().lsn,
            ..Self::default()
        };
        let root = server.get_data_directory();
        for (database, directory) in [(0, "global"), (1, "base/1"), (4, "base/4"), (5, "base/5")] {
            for entry in fs::read_dir(root.join(directory)).unwrap() {
                let path = entry.unwrap().path();
                let name = path.file_name().unwrap().to_str().unwrap();
                let (stem, fork) = name
                    .strip_suffix("_vm")
                    .map_or((name, Fork::Main), |stem| (stem, Fork::VisibilityMap));
                let Ok(file_number) = stem.parse() else {
                    continue;
                };
                let relation = RelationId {
                    database,
                    file_number,
                };
                for (block_number, page) in (0..).zip(fs::read(path).unwrap().as_chunks().0) {
                    checker
                        .pages
                        .insert((relation, fork, block_number), Box::new(*page));
                }
            }
        }
        checker
    }

    /// Checks each completed segment and deletes it, until `is_finished` is set. Holds the backlog
    /// lock while more than [`BACKLOG_BYTES_MAX`] are unchecked.
    ///
    /// `COMMIT PREPARED` reads its `PREPARE` record back from the WAL. A segment therefore stays
    /// while any transaction is prepared, or while it holds part of an undecoded record.
    pub fn follow_wal(&mut self, server: &StockPostgres, is_finished: &AtomicBool) {
        let backlog_lock = fs::File::create(get_backlog_lock_path(server)).unwrap();
        let is_segment_complete = |lsn| {
            let name = format!("archive_status/{}.ready", layout::format_segment_name(lsn));
            server.get_segment_path(lsn).with_file_name(name).exists()
        };
        let mut retained_lsn = Lsn(self.boundary.0 - self.boundary.0 % layout::SEGMENT_BYTES);
        loop {
            let read_lsn = self.get_read_lsn();
            if is_segment_complete(read_lsn + BACKLOG_BYTES_MAX) {
                backlog_lock.lock().unwrap()
            } else {
                backlog_lock.unlock().unwrap()
            }
            if is_segment_complete(read_lsn) {
                let segment = fs::read(server.get_segment_path(read_lsn)).unwrap();
                self.check_wal(&segment[(read_lsn.0 % layout::SEGMENT_BYTES) as usize..]);
                while self.prepared_transaction_count == 0
                    && retained_lsn + layout::SEGMENT_BYTES <= self.boundary
                {
                    fs::remove_file(server.get_segment_path(retained_lsn)).unwrap();
                    retained_lsn = retained_lsn + layout::SEGMENT_BYTES;
                }
            } else if is_finished.load(Ordering::Acquire) {
                return;
            } else {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
    }

    /// Returns the position of the first byte that [`Self::check_wal`] has not received.
    pub fn get_read_lsn(&self) -> Lsn {
        self.boundary + self.partial_record.len() as u64
    }

    pub fn check_wal(&mut self, bytes: &[u8]) {
        let mut wal = std::mem::take(&mut self.partial_record);
        wal.extend_from_slice(bytes);
        let mut torn_record_lsn = None;
        loop {
            let mut decoder = Decoder::new(self.boundary, &wal);
            let error = loop {
                match decoder.decode_next() {
                    Ok(Some(record)) => {
                        let is_torn = torn_record_lsn == Some(record.start_lsn);
                        let may_tear = record.blocks.iter().any(|it| is_unlocked(&record, it));
                        assert!(!is_torn || may_tear, "{} is torn", describe_record(&record));
                        self.check_record(&record);
                    }
                    result => break result.err(),
                }
            };
            let byte_count = decoder.get_boundary().bytes_since(self.boundary);
            wal.drain(..byte_count as usize);
            self.boundary = self.boundary + byte_count;
            self.wal_byte_count += byte_count;
            let Some(error) = error else {
                self.partial_record = wal;
                return;
            };
            let is_repaired = error.repair_checksum(self.boundary, &mut wal);
            assert!(is_repaired, "{error}");
            println!("repaired the checksum of the record at {}", error.lsn);
            torn_record_lsn = Some(error.lsn);
        }
    }

    fn truncate_visibility_map(&mut self, record: &Record) {
        let mut fields = FieldReader::new(record.main_data);
        let [heap_block_count, _, database, file_number] =
            [(); 4].map(|()| fields.read_u32().unwrap());
        let relation = RelationId {
            database,
            file_number,
        };
        let plan = pg_redo::plan_visibility_map_truncation(heap_block_count);
        // No table in these workloads needs a second map page.
        let address = (relation, Fork::VisibilityMap, 0);
        match (self.pages.get_mut(&address), plan.last_block_delta) {
            (Some(page), Some(delta)) => {
                pg_redo::apply_delta(page, 0, record.end_lsn, &delta).unwrap()
            }
            _ => drop(self.pages.remove(&address)),
        }
    }

    fn check_record(&mut self, record: &Record) {
        let result = pg_redo::for_each_delta(
            stock_postgres::get_version(),
            record,
            &mut self.buffer,
            |delta| {
                let address = (delta.relation, delta.fork, delta.block_number);
                let page = self
                    .pages
                    .entry(address)
                    .or_insert_with(|| Box::new([0; PAGE_BYTES]));
                if delta.initializes {
                    page.fill(0xA5);
                }
                pg_redo::apply_delta(page, delta.block_number, record.end_lsn, delta.bytes)
                    .unwrap_or_else(|error| panic!("{}: {error}", describe_record(record)));
            },
        );
        result.unwrap();
        if (record.resource_manager, record.info) == (ResourceManager::Storage, STORAGE_TRUNCATE) {
            self.truncate_visibility_map(record);
        }
        if record.resource_manager == ResourceManager::Transaction {
            match record.info & TRANSACTION_TYPE_BITS {
                PREPARE => self.prepared_transaction_count += 1,
                COMMIT_PREPARED | ABORT_PREPARED => self.prepared_transaction_count -= 1,
                _ => {}
            }
        }
        let mut compared_page_count = 0;
        for block in &record.blocks {
            compared_page_count += u64::from(self.compare_block(record, block));
        }
        let counts = self
            .coverage
            .entry((record.resource_manager, record.info))
            .or_default();
        counts.record_count += 1;
        counts.compared_page_count += compared_page_count;
    }

    /// Returns false if there is nothing to compare: redo restores the image, or it is unreliable.
    fn compare_block(&mut self, record: &Record, block: &BlockReference) -> bool {
        let image = match block.image {
            Some(image) if !image.replaces_redo && !is_unlocked(record, block) => image,
            Some(image) => {
                let has_hole = image.before_hole.len() + image.after_hole.len() < PAGE_BYTES;
                if block.fork == Fork::VisibilityMap && has_hole {
                    self.map_pages_with_unlogged_bits
                        .insert((block.relation, block.block_number));
                }
                return false;
            }
            None => panic!("{} has no after-image", describe_record(record)),
        };
        let mut actual = *self.pages[&(block.relation, block.fork, block.block_number)];
        let mut expected = [0; PAGE_BYTES];
        image.copy_to_page(&mut expected);
        for page in [&mut actual, &mut expected] {
            match block.fork {
                Fork::VisibilityMap => mask_other_map_entries(page, record),
                _ => mask_page(page, record.resource_manager, block.block_number),
            }
        }
        // Only a record that sets bits has the map as block 0. One that clears a bit leaves the other.
        let clears_map_bits = block.fork == Fork::VisibilityMap && block.id > 0;
        if clears_map_bits
            && self
                .map_pages_with_unlogged_bits
                .contains(&(block.relation, block.block_number))
        {
            const HEADER_BYTES: usize = 24;
            for (expected, actual) in expected.iter_mut().zip(actual).skip(HEADER_BYTES) {
                *expected &= actual;
            }
        }
        if actual != expected && self.differences.len() < REPORTED_DIFFERENCES_MAX {
            let positions = (0..PAGE_BYTES).filter(|&index| actual[index] != expected[index]);
            let bytes = positions.map(|index| (index, actual[index], expected[index]));
            self.differences.push(format!(
                "{}, block ID {} ({:?} {}): (position, actual, expected) = {:?}",
                describe_record(record),
                block.id,
                block.relation,
                block.block_number,
                Vec::from_iter(bytes.take(8))
            ));
        }
        true
    }
}

fn get_backlog_lock_path(server: &StockPostgres) -> PathBuf {
    server.get_socket_directory().join("backlog.lock")
}

/// Returns the option that makes a suite's driver wait for the backlog lock before each test.
/// A pause inside a test would trigger its timeouts.
pub fn format_launcher_option(server: &StockPostgres) -> String {
    let path = get_backlog_lock_path(server);
    format!(
        r#"--launcher=sh -c 'flock --shared "$0" true && exec "$@"' '{}'"#,
        path.display()
    )
}

/// A hash record that deletes or moves tuples names the bucket's first page without changing or
/// locking it. Its image can change while it is logged, which even breaks the record's checksum.
/// Without `wal_consistency_checking`, such a block never has an image.
fn is_unlocked(record: &Record, block: &BlockReference) -> bool {
    let kind = (record.resource_manager, record.info, block.id);
    matches!(kind, (ResourceManager::Hash, 0x70 | 0x80 | 0x90, 0))
}

/// The primary clears other entries before it logs that, so only the record's own entries are exact.
fn mask_other_map_entries(page: &mut Page, record: &Record) {
    let original = std::mem::replace(page, [0; PAGE_BYTES]);
    for block in record.blocks.iter().filter(|it| it.fork == Fork::Main) {
        let entry = block.block_number as usize % ((PAGE_BYTES - 24) * 4);
        page[24 + entry / 4] |= original[24 + entry / 4] & 3 << (entry % 4 * 2);
    }
}

fn describe_record(record: &Record) -> String {
    let (manager, info) = (record.resource_manager, record.info);
    format!(
        "{manager:?} record of type {info:#04x} at {}",
        record.start_lsn
    )
}
