//! Crash and damage tests on real files. A power loss is modelled by reverting any subset of the
//! sectors of the last write.

use super::{sector::SECTOR_PAYLOAD_BYTES, *};
use crate::recovery::Replay;
use bytes::BufMut;
use proptest::prelude::*;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{fs, ops::Range, os::unix::fs::FileExt, path::PathBuf, sync::Arc};
use tempfile::TempDir;
use types::{BranchId, BranchKey, DiskId, TenantId};

const SEGMENT_SECTORS: u64 = 64;
const KEY: BranchKey = BranchKey {
    tenant: TenantId(1),
    branch: BranchId(2),
};

struct TestJournal {
    directory: TempDir,
    start_sector: u64,
    end_sector: u64,
    /// The acknowledged batches from `start_sector` on, each with the body of its one entry.
    expected: Vec<(u64, Vec<u8>)>,
    random: StdRng,
}

impl TestJournal {
    fn new(seed: u64) -> Self {
        Self {
            directory: TempDir::new().unwrap(),
            start_sector: 0,
            end_sector: 0,
            expected: Vec::new(),
            random: StdRng::seed_from_u64(seed),
        }
    }

    fn open_segments(&self) -> Result<Segments> {
        Segments::open(self.directory.path(), SEGMENT_SECTORS, self.start_sector)
    }

    fn build_batch(&mut self, length: usize) -> (Batch, Vec<u8>, Location) {
        let body: Vec<u8> = (0..length).map(|_| self.random.random()).collect();
        let mut tail = Tail::new(self.end_sector, 0);
        let entry = Entry::State {
            key: KEY,
            length: length as u32,
        };
        let location = tail.append_entry(entry, |output| output.put_slice(&body));
        (tail.seal_batch().unwrap(), body, location)
    }

    /// Returns the former content of the batch's sectors.
    fn write_batch(&self, batch: &Batch) -> Vec<[u8; SECTOR_BYTES]> {
        let segments = self.open_segments().unwrap();
        while segments.get_end_sector() < batch.get_sectors().end {
            segments.add_segment(self.start_sector).unwrap();
        }
        let before = batch
            .get_sectors()
            .map(|number| self.read_sector(number))
            .collect();
        Writer::new(Arc::new(segments)).write_batch(batch).unwrap();
        before
    }

    fn append_acknowledged(&mut self, length: usize) -> Location {
        let (batch, body, location) = self.build_batch(length);
        self.write_batch(&batch);
        self.expected.push((batch.first_sector, body));
        self.end_sector = batch.get_sectors().end;
        location
    }

    fn get_segment_path(&self, sector: u64) -> PathBuf {
        self.directory
            .path()
            .join(format!("{:016x}", sector / SEGMENT_SECTORS))
    }

    fn read_sector(&self, number: u64) -> [u8; SECTOR_BYTES] {
        let mut sector = [0; SECTOR_BYTES];
        let file = File::open(self.get_segment_path(number)).unwrap();
        let offset = number % SEGMENT_SECTORS * SECTOR_BYTES as u64;
        file.read_exact_at(&mut sector, offset).unwrap();
        sector
    }

    fn write_sector(&self, number: u64, sector: &[u8]) {
        let file = File::options()
            .write(true)
            .open(self.get_segment_path(number));
        let offset = number % SEGMENT_SECTORS * SECTOR_BYTES as u64;
        file.unwrap().write_all_at(sector, offset).unwrap();
    }

    fn flip_bit(&self, number: u64, bit_index: usize) {
        let mut sector = self.read_sector(number);
        sector[bit_index / 8] ^= 1 << (bit_index % 8);
        self.write_sector(number, &sector);
    }

    fn recover_records(&self, end_sector_min: u64) -> Result<Vec<(u64, Vec<u8>)>> {
        let mut bodies = Vec::new();
        let visit_batch = |sector, payload: &[u8]| {
            decode_entries(sector, payload, |_, _, body| {
                bodies.push((sector, body.to_vec()));
                Ok(())
            })
        };
        let segments = self.open_segments()?;
        let end_sector = scan_journal(&segments, self.start_sector, end_sector_min, visit_batch)?;
        assert!(end_sector <= self.end_sector);
        Ok(bodies)
    }

    fn assert_intact(&self) {
        assert!(self.recover_records(self.end_sector).unwrap() == self.expected);
    }

    fn assert_damaged(&self) {
        let result = self.recover_records(0).map(|batches| batches.len());
        assert!(matches!(result, Err(Error::Damaged(_))), "{result:?}");
    }

    fn fill_segments(&mut self) -> Range<u64> {
        for length in [10, 9000, 40_000, 100, 5000] {
            self.append_acknowledged(length);
        }
        self.start_sector..self.end_sector
    }
}

#[test]
fn power_loss_keeps_every_acknowledged_batch_and_the_identity() {
    for seed in 0..8 {
        let mut journal = TestJournal::new(seed);
        for _ in 0..60 {
            let length = 1 << journal.random.random_range(0..17);
            if journal.random.random_bool(0.4) {
                journal.append_acknowledged(length);
                continue;
            }
            // Moving the start makes later writes land on recycled content.
            let reclaimed_count = journal.expected.len() / 2;
            journal.expected.drain(..reclaimed_count);
            if let Some((first_sector, _)) = journal.expected.first() {
                journal.start_sector = *first_sector;
            }
            let (batch, ..) = journal.build_batch(length);
            let before = journal.write_batch(&batch);
            let loss_rate = [0.0, 0.1, 0.5, 0.9, 1.0][journal.random.random_range(0..5)];
            let lost_number = journal.random.random_range(batch.get_sectors());
            for (number, sector) in batch.get_sectors().zip(before) {
                if number == lost_number || journal.random.random_bool(loss_rate) {
                    journal.write_sector(number, &sector);
                }
            }
            journal.assert_intact();
        }
    }
}

#[test]
fn two_torn_writes_at_one_position_do_not_form_a_batch() {
    let mut journal = TestJournal::new(1);
    journal.fill_segments();
    for lost_parity in [0, 1] {
        let (batch, ..) = journal.build_batch(3000);
        let before = journal.write_batch(&batch);
        for (number, sector) in batch.get_sectors().zip(before) {
            if number % 2 == lost_parity {
                journal.write_sector(number, &sector);
            }
        }
        journal.assert_intact();
    }
}

#[test]
fn flipped_bit_in_any_acknowledged_sector_is_damage_even_in_the_last_batch() {
    let mut journal = TestJournal::new(2);
    for number in journal.fill_segments() {
        let payload_bit = journal.random.random_range(0..SECTOR_PAYLOAD_BYTES * 8);
        let trailer_bit = journal
            .random
            .random_range(SECTOR_PAYLOAD_BYTES * 8..SECTOR_BYTES * 8);
        for bit_index in [payload_bit, trailer_bit] {
            journal.flip_bit(number, bit_index);
            journal.assert_damaged();
            journal.flip_bit(number, bit_index);
        }
    }
    journal.assert_intact();
}

#[test]
fn flipped_bit_in_unused_space_costs_nothing() {
    let mut journal = TestJournal::new(3);
    journal.fill_segments();
    journal.open_segments().unwrap().add_segment(0).unwrap();
    for number in journal.end_sector..journal.end_sector + SEGMENT_SECTORS {
        journal.flip_bit(number, 77);
        journal.assert_intact();
        journal.flip_bit(number, 77);
    }
}

#[test]
fn lost_write_before_the_last_batch_is_damage() {
    let mut journal = TestJournal::new(4);
    journal.fill_segments();
    for number in 0..journal.expected.last().unwrap().0 {
        let sector = journal.read_sector(number);
        journal.write_sector(number, &[0; SECTOR_BYTES]);
        journal.assert_damaged();
        journal.write_sector(number, &sector);
    }
}

#[test]
fn missing_or_short_segment_is_damage() {
    let mut journal = TestJournal::new(5);
    journal.fill_segments();
    let path = journal.get_segment_path(0);
    let content = fs::read(&path).unwrap();
    fs::write(&path, &content[..4096]).unwrap();
    journal.assert_damaged();
    fs::remove_file(&path).unwrap();
    journal.assert_damaged();
    fs::write(&path, &content).unwrap();
    fs::remove_file(journal.get_segment_path(journal.end_sector - 1)).unwrap();
    let result = journal.recover_records(journal.end_sector);
    assert!(matches!(result, Err(Error::Damaged(_))));
}

#[test]
fn bodies_are_read_in_any_order_and_verified() {
    let mut journal = TestJournal::new(6);
    let lengths = [1, 495, 496, 497, 100_000, 3, 70_000, 4000];
    let locations = lengths.map(|length| journal.append_acknowledged(length));
    let segments = journal.open_segments().unwrap();
    let indexes = [7, 0, 2, 3, 5, 1];
    let selected = indexes.map(|index| locations[index]);
    let bodies = segments.read_bodies(&selected).unwrap();
    assert!(bodies == indexes.map(|index| journal.expected[index].1.clone()));
    journal.flip_bit(locations[6].get_sectors().start, 0);
    assert!(segments.read_bodies(&selected).is_ok());
    let result = segments.read_bodies(&locations);
    assert!(matches!(result, Err(Error::Damaged(_))));
}

#[test]
fn segments_are_written_synchronously() {
    let mut journal = TestJournal::new(7);
    journal.append_acknowledged(1);
    let file = journal.open_segments().unwrap().open_for_append(0).unwrap();
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(&file);
    let information = fs::read_to_string(format!("/proc/self/fdinfo/{descriptor}")).unwrap();
    let flags = information
        .lines()
        .find_map(|line| line.strip_prefix("flags:"));
    let flags = i32::from_str_radix(flags.unwrap().trim(), 8).unwrap();
    assert_ne!(flags & libc::O_DSYNC, 0);
}

#[test]
fn control_file_survives_damage_to_either_copy_but_not_both() {
    let directory = TempDir::new().unwrap();
    let control = Control {
        disk: DiskId(u64::MAX),
        node_name: "n".repeat(255),
        segment_sectors: SEGMENT_SECTORS,
        start_sector: 8,
        durable_sector: 16,
    };
    ControlFile::create(directory.path(), control.clone()).unwrap();
    let path = directory.path().join("control");
    let intact = fs::read(&path).unwrap();
    let open_damaged = |offsets: &[usize]| {
        let mut content = intact.clone();
        offsets.iter().for_each(|&offset| content[offset] ^= 4);
        fs::write(&path, content).unwrap();
        ControlFile::open(directory.path()).map(|file| file.get_control().clone())
    };
    for offset in (0..intact.len()).step_by(7) {
        assert_eq!(open_damaged(&[offset]).unwrap(), control);
    }
    assert!(matches!(open_damaged(&[20, 4116]), Err(Error::Damaged(_))));
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    /// `PROPTEST_CASES` turns this into a fuzz run. Small bytes keep the varints decodable.
    #[test]
    fn replay_of_arbitrary_bytes_does_not_panic(
        payload in prop::collection::vec(prop_oneof![8 => 0u8..5, 2 => 0u8..40, 1 => any::<u8>()], 0..300),
    ) {
        let result = Replay::new(SEGMENT_SECTORS).apply_batch(8, &payload);
        prop_assert!(matches!(result, Ok(()) | Err(Error::Damaged(_))));
    }
}

/// The filler of `mount_btrfs` is still in the page cache, where `statfs` does not count it.
#[test]
fn segments_leave_space_for_overwrites_on_btrfs() {
    const SEGMENT_BYTES: u64 = 1 << 20;
    if !test_cluster::can_mount_btrfs() || !test_cluster::enter_mount_namespace() {
        return;
    }
    let directory = TempDir::new().unwrap().keep();
    test_cluster::mount_btrfs(&directory);
    let segments = Segments::open(&directory, SEGMENT_BYTES / SECTOR_BYTES as u64, 0).unwrap();
    let error = loop {
        if let Err(error) = segments.add_segment(0) {
            break error;
        }
    };
    assert!(is_device_full(&error), "{error}");
    assert!(segments.get_allocated_bytes() >= 16 * SEGMENT_BYTES);
    rustix::fs::syncfs(fs::File::open(&directory).unwrap()).unwrap();
    let status = rustix::fs::statvfs(&directory).unwrap();
    let available_bytes = status.f_bavail * status.f_frsize;
    assert!(available_bytes >= 7 * SEGMENT_BYTES, "{available_bytes}");
}
