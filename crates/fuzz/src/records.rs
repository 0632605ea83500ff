//! The catalog's records, the backup's state, and the log records of a major-version upgrade.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use catalog::Catalog;
use object_client::ObjectClient;
use types::{MajorVersion, Slru, backup::BackupState, upgrade::UpgradeRecord};

const CHECKSUM_BYTES: usize = 4;
const FIXTURES: [&[u8]; 2] = [
    include_bytes!("../../catalog/tests/fixtures/objects-v1.bin"),
    include_bytes!("../../catalog/tests/fixtures/objects-v3.bin"),
];

static CATALOG: LazyLock<Arc<Catalog>> = LazyLock::new(|| Catalog::new(&ObjectClient::in_memory()));

/// The input is an envelope without its checksum.
pub fn check_envelope(input: &[u8]) {
    let envelope = [input, &crc_fast::crc32_iscsi(input).to_le_bytes()].concat();
    if input.starts_with(b"BTEN") {
        let compressed = zstd::bulk::compress(&envelope, 1).unwrap();
        CATALOG.decode_tenant("catalog/tenants/shop", &compressed);
    }
    _ = CATALOG.decode_kept_version("catalog/cluster", &envelope);
    if let Ok(state) = BackupState::decode(&envelope) {
        state.get_complete_until();
        assert_eq!(BackupState::decode(&state.encode()), Ok(state));
    }
}

pub fn build_envelope_seeds() -> Vec<Vec<u8>> {
    let objects = FIXTURES
        .iter()
        .flat_map(|bytes| postcard::from_bytes::<BTreeMap<String, Vec<u8>>>(bytes).unwrap());
    let envelopes = objects.filter_map(|(key, bytes)| match key.as_str() {
        "catalog/cluster" => Some(bytes),
        _ => zstd::decode_all(&bytes[..]).ok(),
    });
    envelopes
        .chain([BackupState::new(1, Some(2)).encode()])
        .filter_map(|bytes| Some(bytes[..bytes.len().checked_sub(CHECKSUM_BYTES)?].to_vec()))
        .collect()
}

/// The input is the main data of a record, or a relation map.
pub fn check_upgrade(input: &[u8]) {
    if let Some(Ok(record)) = UpgradeRecord::decode(input) {
        assert_eq!(UpgradeRecord::decode(&record.encode()), Some(Ok(record)));
    }
    for version in [MajorVersion::V15, MajorVersion::V18] {
        _ = pg_boot::parse_relation_map(version, input);
    }
}

pub fn build_upgrade_seeds() -> Vec<Vec<u8>> {
    let words = [pg_abi::RELMAPPER_FILEMAGIC, 1, 1259, 1259];
    let mut relation_map = words.map(u32::to_le_bytes).concat();
    relation_map.resize(524, 0);
    let records = [
        UpgradeRecord::ReplaceRelations {
            removed: Vec::new(),
            created: Vec::new(),
        },
        UpgradeRecord::SlruPage {
            slru: Slru::TransactionStatus,
            page_number: 3,
            image: "image".into(),
        },
        UpgradeRecord::ReplaceDatabases {
            relation_maps: vec![(5, "map".into())],
            control_file: "control".into(),
        },
    ];
    let records = records.iter().map(UpgradeRecord::encode);
    records.chain([relation_map]).collect()
}
