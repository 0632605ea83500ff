//! The cost of creating or dropping a relation does not grow with the number of relations.

use crate::harness::{Storage, SyntheticLog, TestBranch};
use pg_wal::{BlockReference, DEFAULT_TABLESPACE, NewRecord, PageImage, ResourceManager};
use stock_postgres::StockPostgres;
use types::{FileId, Fork, Lsn, RelationId};

const RELATION_COUNT: u32 = 100_000;
const DATABASE: u32 = 5;
const FIRST_FILE_NUMBER: u32 = 20_000;
const XID: u32 = 900;

fn encode_words(words: impl IntoIterator<Item = u32>) -> Vec<u8> {
    words.into_iter().flat_map(u32::to_le_bytes).collect()
}

async fn count_forks(branch: &TestBranch, lsn: Lsn) -> usize {
    let state = branch.get_reader().read_boot_state(lsn).await.unwrap();
    state.databases.iter().map(|files| files.forks.len()).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn aborts_100_000_creations_with_a_constant_cost_for_each() {
    let template = StockPostgres::initialize("");
    let (storage, start) = (Storage::new(&template), template.read_log_end());
    let (branch, mut log) = (storage.open_root(start, 1), SyntheticLog::new(start));
    let file_numbers = FIRST_FILE_NUMBER..FIRST_FILE_NUMBER + RELATION_COUNT;
    let build_relation = |file_number| RelationId {
        database: DATABASE,
        file_number,
    };
    for file_number in file_numbers.clone() {
        log.append_record(&NewRecord {
            resource_manager: ResourceManager::Storage,
            info: 0x10,
            xid: XID,
            main_data: &encode_words([DEFAULT_TABLESPACE, DATABASE, file_number, 0]),
            blocks: &[],
        });
        let block = BlockReference {
            id: 0,
            tablespace: DEFAULT_TABLESPACE,
            relation: build_relation(file_number),
            fork: Fork::Main,
            block_number: 0,
            will_initialize: false,
            image: Some(PageImage {
                before_hole: &[1; 24],
                after_hole: &[],
                replaces_redo: true,
            }),
            data: &[],
        };
        log.append_record(&NewRecord {
            info: pg_wal::xlog_info::PAGE_IMAGE,
            blocks: &[block],
            ..NewRecord::default()
        });
    }
    let created_lsn = log.point.lsn;
    // A timestamp, the flag of the section of dropped relations, and that section.
    let header = [0, 0, 1 << 2, RELATION_COUNT];
    let relations = file_numbers.flat_map(|number| [DEFAULT_TABLESPACE, DATABASE, number]);
    log.append_record(&NewRecord {
        resource_manager: ResourceManager::Transaction,
        info: 0xA0,
        xid: XID,
        main_data: &encode_words(header.into_iter().chain(relations)),
        blocks: &[],
    });
    branch.ingest_wal(log.take_wal()).await;
    branch.flush_layers().await;

    let initial_count = count_forks(&branch, start.lsn).await;
    let created_count = count_forks(&branch, created_lsn).await - initial_count;
    assert_eq!(created_count, RELATION_COUNT as usize);
    assert_eq!(count_forks(&branch, log.point.lsn).await, initial_count);
    let file = FileId::Relation(build_relation(FIRST_FILE_NUMBER + 777), Fork::Main);
    assert_eq!(branch.read_page(file, 0, created_lsn).await[23], 1);
    assert_eq!(branch.read_page(file, 0, log.point.lsn).await[23], 0);
    let stored_bytes = branch.shards[0].0.get_statistics().history_bytes;
    assert!(
        stored_bytes < 200 * u64::from(RELATION_COUNT),
        "{stored_bytes} bytes"
    );
}
