//! An invalid record stops ingest exactly before it, with an error that names it.

use crate::harness::{Storage, SyntheticLog};
use pg_ingest::Error;
use pg_wal::{NewRecord, ResourceManager};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use stock_postgres::StockPostgres;
use types::Timestamp;

#[tokio::test(flavor = "multi_thread")]
async fn ingests_everything_before_an_invalid_record() {
    let template = StockPostgres::initialize("");
    let (storage, start) = (Storage::new(&template), template.read_log_end());
    let root = storage.open_root(start, 1);
    for (resource_manager, info, main_data, expected) in [
        (
            ResourceManager::Transaction,
            0x10,
            &[0; 8][..],
            "two-phase commit is not supported",
        ),
        (
            ResourceManager::Transaction,
            0x00,
            &[0; 12],
            "4 unexpected bytes",
        ),
        (
            ResourceManager::Storage,
            0x10,
            &[1; 16],
            "tablespaces are not supported",
        ),
        (ResourceManager::Multixact, 0x20, &[0xff; 12], "truncated"),
        (
            ResourceManager::Btree,
            0xf0,
            &[],
            "Btree record of type 0xf0",
        ),
    ] {
        let (branch, mut log) = (storage.open_child(&root, start), SyntheticLog::new(start));
        log.append_padding(3 << 20);
        let last_valid = log.append_commit(900, Timestamp(5));
        log.append_record(&NewRecord {
            resource_manager,
            info,
            xid: 901,
            main_data,
            blocks: &[],
        });
        log.append_commit(902, Timestamp(6));
        let error = branch.try_ingest(log.take_wal()).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        assert!(
            matches!(error, Error::InvalidRecord { boundary, .. } if boundary == last_valid.lsn)
        );
        let reader = branch.get_reader();
        assert_eq!(reader.get_ingested_point().await.unwrap(), last_valid);
        assert_eq!(
            reader
                .find_cut(Timestamp::MAX, last_valid.lsn)
                .await
                .unwrap(),
            last_valid
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn accepts_or_rejects_random_main_data_without_a_panic() {
    use ResourceManager::{
        Clog, Database, Multixact, RelationMap, Storage as Smgr, Transaction, Xlog,
    };
    let (template, mut random) = (StockPostgres::initialize(""), StdRng::seed_from_u64(3));
    let (storage, mut point) = (Storage::new(&template), template.read_log_end());
    let branch = storage.open_root(point, 1);
    let words = [0, 1, 2, 5, 1259, 1663, 1663, 1664, 1 << 31, u32::MAX];
    let mut accepted_count = 0;
    for _ in 0..20_000 {
        let word_count = *[1, 2, 3, 3, 4, 4, 5, 5, 7, 22].choose(&mut random).unwrap();
        let main_data =
            (0..word_count).flat_map(|_| words.choose(&mut random).unwrap().to_le_bytes());
        let main_data: Vec<u8> = main_data.collect();
        let managers = [
            Xlog,
            Transaction,
            Smgr,
            Clog,
            Database,
            Multixact,
            RelationMap,
        ];
        let mut log = SyntheticLog::new(point);
        log.append_record(&NewRecord {
            resource_manager: *managers.choose(&mut random).unwrap(),
            info: *[0x00, 0x10, 0x20, 0x30, 0x80].choose(&mut random).unwrap(),
            xid: random.random_range(0..1000),
            main_data: &main_data,
            blocks: &[],
        });
        match branch.try_ingest(log.take_wal()).await {
            Ok(()) => {
                accepted_count += 1;
                point = branch
                    .get_reader()
                    .find_boundary(log.point.lsn)
                    .await
                    .unwrap();
                assert_eq!(point.lsn, log.point.lsn);
            }
            Err(error) => assert!(matches!(error, Error::InvalidRecord { .. }), "{error}"),
        }
    }
    assert!(
        (500..19_000).contains(&accepted_count),
        "{accepted_count} records were accepted"
    );
}

#[test]
#[should_panic(expected = "the template has data checksums")]
fn refuses_a_template_with_data_checksums() {
    let template = StockPostgres::initialize("");
    stock_postgres::run_command(
        template
            .build_command("pg_checksums")
            .args(["--enable", "--no-sync"]),
    );
    crate::harness::load_template(&template);
}
