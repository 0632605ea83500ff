//! A standby's pages, cuts and boot states equal the owner's, however each divides the log into batches.

use crate::harness::{Recording, Storage};
use layers::JoinOutcome;
use pg_ingest::{BranchReader, Ingester};
use rand::prelude::*;
use stock_postgres::StockPostgres;
use types::{BlockRange, FileId, LogPoint, Lsn, Slru};

const WORKLOAD: [&str; 9] = [
    "CREATE TABLE items (id integer PRIMARY KEY, payload text)",
    "INSERT INTO items SELECT id, md5(id::text) FROM generate_series(1, 2000) id",
    "DO $$ BEGIN FOR key IN 1..300 LOOP
        PERFORM FROM items WHERE id = key FOR SHARE;
        BEGIN UPDATE items SET payload = 'updated' WHERE id = key; EXCEPTION WHEN others THEN END;
        COMMIT;
    END LOOP; END $$",
    "DELETE FROM items WHERE id > 1000",
    "VACUUM items",
    "CREATE INDEX ON items (payload)",
    "VACUUM FULL pg_class",
    "UPDATE items SET payload = 'again'",
    "TRUNCATE items",
];

async fn compare_replicas(owner: &BranchReader, standby: &BranchReader, lsn: Lsn) {
    let expected = owner.read_boot_state(lsn).await.unwrap();
    let forks = expected
        .databases
        .iter()
        .flat_map(|database| &database.forks);
    let files = forks.map(|fork| (FileId::Relation(fork.relation, fork.fork), fork.block_count));
    let slrus = [
        Slru::TransactionStatus,
        Slru::MultixactOffsets,
        Slru::MultixactMembers,
    ]
    .map(|slru| (FileId::Slru(slru), 1));
    let ranges: Vec<_> = files
        .chain(slrus)
        .map(|(file, block_count)| BlockRange {
            file,
            first_block: 0,
            block_count,
        })
        .collect();
    let pages = tokio::try_join!(
        owner.read_pages(&ranges, lsn),
        standby.read_pages(&ranges, lsn)
    )
    .unwrap();
    assert!(pages.0 == pages.1, "the pages differ at {lsn}");
    let boot_state = standby.read_boot_state(lsn).await;
    assert_eq!(boot_state.unwrap(), expected, "at {lsn}");
}

/// Returns for how many of the times of `points` the standby has the cut.
async fn compare_cuts(
    owner: &BranchReader,
    standby: &BranchReader,
    points: &[LogPoint],
    through_lsn: Lsn,
) -> usize {
    let mut times = Vec::from_iter(points.iter().map(|point| point.max_commit_time));
    times.dedup();
    let mut cut_count = 0;
    for time in times {
        if let Ok(cut) = standby.find_cut(time, through_lsn).await {
            let expected = owner.find_cut(time, through_lsn).await.unwrap();
            assert_eq!(cut, expected, "for {time} through {through_lsn}");
            cut_count += 1;
        }
    }
    cut_count
}

#[tokio::test]
async fn pages_and_boot_states_join_at_any_record_boundary() {
    let recording = Recording::new(StockPostgres::initialize(""), |server| {
        for statement in WORKLOAD {
            server.run_sql(statement);
        }
    });
    let owner_storage = Storage::new(&recording.template);
    let mut standby_storage = owner_storage.reopen();
    standby_storage.is_standby = true;
    let reference_storage = Storage::new(&recording.template);
    let [owner, standby, reference] = [&owner_storage, &standby_storage, &reference_storage]
        .map(|storage| storage.open_root(recording.start, 1));
    reference.ingest_wal(recording.wal.clone()).await;

    let (layers, reader) = &standby.shards[0];
    let mut ingester = Ingester::open(reader.clone()).await.unwrap();
    let (mut random, mut durable_lsn) = (StdRng::seed_from_u64(1), recording.start.lsn);
    let (all_points, mut cut_count) = (recording.list_points(), 0);
    for points in all_points.chunks_exact(all_points.len() / 40) {
        let mut lsns = Vec::from_iter(
            points
                .choose_multiple(&mut random, 3)
                .map(|point| point.lsn),
        );
        lsns.sort_unstable();
        // The owner's flush ends within the first of the standby's two batches.
        for &lsn in &lsns[1..] {
            let wal = recording.get_wal(ingester.get_lsn()..lsn);
            ingester = ingester.ingest_wal(wal).await.unwrap();
        }
        owner
            .ingest_wal(recording.get_wal(durable_lsn..lsns[0]))
            .await;
        owner.flush_layers().await;
        durable_lsn = lsns[0];
        assert_eq!(layers.follow_manifest().await, Ok(JoinOutcome::Joined));
        for lsn in lsns {
            compare_replicas(reference.get_reader(), reader, lsn).await;
            cut_count += compare_cuts(reference.get_reader(), reader, &all_points, lsn).await;
        }
    }
    assert!(cut_count >= 80 * 300, "{cut_count}");
}
