//! Fuzz targets for the parsers of WAL, deltas, tuples, times, provenance, frames, TLS records, startup
//! messages, SQL text and stored objects.
//!
//! `tests/mutations.rs` runs each target on seeded mutations, and `scripts/fuzz` runs it under
//! libFuzzer. Targets repair checksums, so that damaged input reaches the code behind them.

mod addresses;
mod frames;
mod page;
mod page_channel;
mod provenance;
mod records;
mod redo;
mod relay;
mod replication;
mod slot_table;
mod sql_texts;
mod times;
mod tuples;
mod wal;

const ALLOCATION_BYTES_PER_INPUT_BYTE: usize = 64;
/// Covers buffers of a fixed size, such as the parsed TIDs of one page.
const PAGE_BUFFER_BYTES: usize = 256 << 10;
/// Serde reserves up to 1 MiB for each of the nested sequences whose length it has not verified.
const SEQUENCE_RESERVATION_BYTES: usize = 4 << 20;

pub struct Target {
    pub name: &'static str,
    check_properties: fn(input: &[u8]),
    /// The memory that an input may occupy whatever its length.
    fixed_allocation_bytes: usize,
    /// Returns valid inputs.
    pub build_seeds: fn() -> Vec<Vec<u8>>,
}

impl Target {
    /// Panics if `input` makes the parser panic, break a property or allocate too much.
    pub fn check_input(&self, input: &[u8]) {
        let actual = allocation_counter::measure(|| (self.check_properties)(input)).bytes_max;
        let limit = self.fixed_allocation_bytes + ALLOCATION_BYTES_PER_INPUT_BYTE * input.len();
        assert!(
            actual <= limit as u64,
            "{actual} bytes were allocated, and the limit is {limit}"
        );
    }
}

const TARGETS: [Target; 21] = [
    Target {
        name: "envelope",
        check_properties: records::check_envelope,
        fixed_allocation_bytes: SEQUENCE_RESERVATION_BYTES,
        build_seeds: records::build_envelope_seeds,
    },
    Target {
        name: "upgrade",
        check_properties: records::check_upgrade,
        fixed_allocation_bytes: SEQUENCE_RESERVATION_BYTES,
        build_seeds: records::build_upgrade_seeds,
    },
    Target {
        name: "error",
        check_properties: sql_texts::check_error,
        fixed_allocation_bytes: PAGE_BUFFER_BYTES,
        build_seeds: sql_texts::build_error_seeds,
    },
    Target {
        name: "sql",
        check_properties: sql_texts::check_sql,
        fixed_allocation_bytes: PAGE_BUFFER_BYTES,
        build_seeds: sql_texts::build_sql_seeds,
    },
    Target {
        name: "startup",
        check_properties: proxy::fuzzing::check_startup,
        fixed_allocation_bytes: PAGE_BUFFER_BYTES,
        build_seeds: proxy::fuzzing::build_seeds,
    },
    Target {
        name: "replication",
        check_properties: replication::check_message,
        fixed_allocation_bytes: PAGE_BUFFER_BYTES,
        build_seeds: replication::build_seeds,
    },
    Target {
        name: "page",
        check_properties: page::check_page,
        fixed_allocation_bytes: PAGE_BUFFER_BYTES,
        build_seeds: page::build_seeds,
    },
    Target {
        name: "wal",
        check_properties: wal::check_stream,
        fixed_allocation_bytes: 0,
        build_seeds: wal::build_seeds,
    },
    Target {
        name: "redo",
        check_properties: redo::check_records,
        fixed_allocation_bytes: PAGE_BUFFER_BYTES,
        build_seeds: redo::build_record_seeds,
    },
    Target {
        name: "delta",
        check_properties: redo::check_delta,
        fixed_allocation_bytes: PAGE_BUFFER_BYTES,
        build_seeds: redo::build_delta_seeds,
    },
    Target {
        name: "tuples",
        check_properties: tuples::check_page,
        fixed_allocation_bytes: PAGE_BUFFER_BYTES,
        build_seeds: tuples::build_seeds,
    },
    Target {
        name: "addresses",
        check_properties: addresses::check_list,
        fixed_allocation_bytes: PAGE_BUFFER_BYTES,
        build_seeds: addresses::build_seeds,
    },
    Target {
        name: "time",
        check_properties: times::check_time,
        fixed_allocation_bytes: times::ZONE_DATABASE_BYTES,
        build_seeds: times::build_seeds,
    },
    Target {
        name: "provenance",
        check_properties: provenance::check_record,
        fixed_allocation_bytes: SEQUENCE_RESERVATION_BYTES,
        build_seeds: provenance::build_seeds,
    },
    Target {
        name: "frame",
        check_properties: frames::check_frames,
        fixed_allocation_bytes: frames::DECOMPRESSED_BYTES_MAX,
        build_seeds: frames::build_frame_seeds,
    },
    Target {
        name: "archive",
        check_properties: frames::check_archived_object,
        fixed_allocation_bytes: SEQUENCE_RESERVATION_BYTES,
        build_seeds: frames::build_archive_seeds,
    },
    Target {
        name: "layer",
        check_properties: layers::fuzzing::parse_structures,
        fixed_allocation_bytes: SEQUENCE_RESERVATION_BYTES,
        build_seeds: layers::fuzzing::build_seeds,
    },
    Target {
        name: "channel",
        check_properties: page_channel::check_message,
        fixed_allocation_bytes: SEQUENCE_RESERVATION_BYTES,
        build_seeds: page_channel::build_seeds,
    },
    Target {
        name: "relay",
        check_properties: relay::check_stream,
        fixed_allocation_bytes: 0,
        build_seeds: relay::build_seeds,
    },
    Target {
        name: "slots",
        check_properties: slot_table::check_change,
        fixed_allocation_bytes: SEQUENCE_RESERVATION_BYTES,
        build_seeds: slot_table::build_seeds,
    },
    Target {
        name: "tls",
        check_properties: client_handoff::fuzzing::check_records,
        fixed_allocation_bytes: PAGE_BUFFER_BYTES,
        build_seeds: client_handoff::fuzzing::build_seeds,
    },
];

/// # Panics
/// If no target is called `name`.
pub fn get_target(name: &str) -> &'static Target {
    let target = TARGETS.iter().find(|target| target.name == name);
    target.unwrap_or_else(|| panic!("{name} is not one of {:?}", TARGETS.map(|it| it.name)))
}
