//! The compilation of records to deltas, and the application of deltas to pages.

use pg_redo::{Page, apply_delta, for_each_delta};
use pg_wal::{BlockReference, Decoder, Encoder, MajorVersion, NewRecord, Record, layout};
use std::collections::HashMap;
use stock_postgres::{StockPostgres, workloads};
use types::{Fork, Lsn, PAGE_BYTES, RelationId};

/// Keeps a seed below 64 KiB.
const SAMPLE_PAGES_MAX: usize = 7;
const END_LSN: Lsn = Lsn(1 << 32);

/// Removes a 16-bit length and that many bytes from the front of `input`.
fn take_part<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = u16::from_le_bytes(*input.split_off(..2)?.as_array()?);
    input.split_off(..length.into())
}

fn join_parts(first_part: &[u8], rest: &[u8]) -> Vec<u8> {
    [&(first_part.len() as u16).to_le_bytes(), first_part, rest].concat()
}

/// Pads a page that the input cuts short with zeros.
fn take_page(input: &mut &[u8]) -> Page {
    let mut page = [0; PAGE_BYTES];
    let bytes = input
        .split_off(..input.len().min(PAGE_BYTES))
        .unwrap_or_default();
    page[..bytes.len()].copy_from_slice(bytes);
    page
}

/// The input is one record, and then the earlier version of each page that it changes.
pub fn check_records(mut input: &[u8]) {
    let record = take_part(&mut input).map(|bytes| Record::parse(bytes, Lsn(64), END_LSN));
    let Some(Ok(record)) = record else {
        return;
    };
    for version in MajorVersion::ALL {
        check_record(version, &record, input);
    }
}

fn check_record(version: MajorVersion, record: &Record, mut input: &[u8]) {
    _ = for_each_delta(version, record, &mut Vec::new(), |delta| {
        let apply_to = |mut page: Page| {
            apply_delta(&mut page, delta.block_number, END_LSN, delta.bytes).map(|()| page)
        };
        let result = apply_to(take_page(&mut input));
        if delta.initializes {
            let is_independent = result == apply_to([0; PAGE_BYTES]);
            assert!(is_independent, "an initializer depends on the earlier page");
        }
    });
}

/// The input is one delta and a page.
pub fn check_delta(mut input: &[u8]) {
    if let Some(delta) = take_part(&mut input) {
        _ = apply_delta(&mut take_page(&mut input), 7, END_LSN, delta);
    }
}

pub fn build_record_seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    visit_sample_records(|record, changes| {
        let pages = changes.iter().flat_map(|(_, page)| page.iter().copied());
        seeds.push(join_parts(&encode_record(record), &Vec::from_iter(pages)));
    });
    seeds
}

pub fn build_delta_seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    visit_sample_records(|_, changes| {
        seeds.extend(changes.iter().map(|(delta, page)| join_parts(delta, page)));
    });
    seeds
}

/// Returns the record without page headers.
fn encode_record(record: &Record) -> Vec<u8> {
    let mut encoder = Encoder {
        version: stock_postgres::get_version(),
        system_identifier: 1,
        boundary: Lsn(layout::WAL_PAGE_BYTES),
        last_record_lsn: Lsn::ZERO,
    };
    let record = NewRecord {
        resource_manager: record.resource_manager,
        info: record.info,
        xid: record.xid,
        blocks: &record.blocks,
        main_data: record.main_data,
    };
    let mut wal = Vec::new();
    encoder.append_record(&record, &mut wal);
    let pages = wal.chunks(layout::WAL_PAGE_BYTES as usize);
    let mut bytes = Vec::from_iter(
        pages
            .flat_map(|page| &page[layout::SHORT_PAGE_HEADER_BYTES..])
            .copied(),
    );
    bytes.truncate(u32::from_le_bytes(*bytes.first_chunk().unwrap()) as usize);
    bytes
}

/// Calls `visit` for the 1st, 8th, 64th... real record of each type and set of block IDs, with each delta
/// and the page that it applies to.
fn visit_sample_records(mut visit: impl FnMut(&Record, &[(Vec<u8>, Page)])) {
    // The first change of each page is then an image, so no data file is needed.
    let server = StockPostgres::initialize("full_page_writes = on");
    let start_lsn = server.read_log_end().lsn;
    server.start();
    for script in workloads::ACCESS_METHODS {
        server.run_sql(script);
    }
    server.stop();
    let wal = server.read_wal(start_lsn..server.read_log_end().lsn);
    let mut decoder = Decoder::new(start_lsn, &wal);
    let mut pages = HashMap::<(RelationId, Fork, u32), Box<Page>>::new();
    let (mut shape_counts, mut buffer) = (HashMap::<_, usize>::new(), Vec::new());
    while let Some(record) = decoder.decode_next().unwrap() {
        let get_shape = |block: &BlockReference| (block.id, block.image.is_some());
        let blocks = Vec::from_iter(record.blocks.iter().map(get_shape));
        let count = shape_counts
            .entry((record.resource_manager, record.info, blocks))
            .or_default();
        *count += 1;
        // Later samples find fuller pages.
        let is_sample = count.is_power_of_two() && count.ilog2().is_multiple_of(3);
        let mut changes = Vec::new();
        let result = for_each_delta(
            stock_postgres::get_version(),
            &record,
            &mut buffer,
            |delta| {
                let address = (delta.relation, delta.fork, delta.block_number);
                let page = pages
                    .entry(address)
                    .or_insert_with(|| Box::new([0; PAGE_BYTES]));
                if is_sample {
                    changes.push((delta.bytes.to_vec(), **page));
                }
                apply_delta(page, delta.block_number, record.end_lsn, delta.bytes).unwrap();
            },
        );
        result.unwrap();
        if (1..=SAMPLE_PAGES_MAX).contains(&changes.len()) {
            visit(&record, &changes);
        }
    }
}
