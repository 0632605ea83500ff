//! The history of a transaction whose ID a later one has got again.

use crate::changes::IndexedLineage;
use crate::harness::{Recording, Storage, SyntheticLog};
use crate::linear_cost::append_table_change;
use crate::running_state::append_first_status_page;
use pg_wal::{NewRecord, xlog_info};
use provenance::{FullRecord, Run};
use std::time::Duration;
use stock_postgres::StockPostgres;
use types::Timestamp;
use types::history::EventFilter;

const TABLE_OID: u32 = pg_abi::FirstNormalObjectId;

#[tokio::test(flavor = "multi_thread")]
async fn action_keeps_its_last_commit_after_a_wraparound() {
    let recording = Recording::new(StockPostgres::initialize(""), |server| {
        drop(server.run_sql("CREATE TABLE items ()"))
    });
    let storage = Storage::new(&recording.template);
    let branch = storage.open_root(recording.start, 1);
    branch.ingest_wal(recording.wal.clone()).await;
    let mut log = SyntheticLog::new(*recording.list_points().last().unwrap());
    let (xid, time) = (5000, log.point.max_commit_time + Duration::from_secs(60));
    let record = FullRecord {
        run: Run {
            index: 0,
            start_time: time.0,
        },
        start_time: time.0,
        is_in_action: true,
        ..FullRecord::default()
    };
    log.append_record(&NewRecord {
        info: xlog_info::NOOP,
        xid,
        main_data: &record.encode(),
        ..NewRecord::default()
    });
    // Other sessions' log lies before the commit record, and before the wraparound.
    log.append_padding(40_000);
    append_table_change(&mut log, xid, TABLE_OID, time);
    let commit_lsn = log.point.lsn;
    log.append_padding(400_000);
    for later_xid in [1 << 30, 2 << 30, 3 << 30, u32::MAX] {
        log.append_commit(later_xid, time);
    }
    append_first_status_page(&mut log);
    log.append_commit(xid - 1, time);
    branch.ingest_wal(log.take_wal()).await;

    let filter = EventFilter {
        since: time,
        until: Timestamp(time.0 + 1),
        table: None,
        search: None,
        role: None,
        application_name: None,
        lists_all_commits: false,
        event_count_max: 10,
    };
    let (reader, lineage) = (branch.get_reader(), IndexedLineage(vec![recording.start]));
    let page = reader.list_events(&filter, log.point.lsn, &branch, &lineage);
    let page = page.await.unwrap();
    let commits = page.actions.iter().flat_map(|action| &action.commits);
    let lsns = Vec::from_iter(commits.map(|commit| commit.lsn));
    assert_eq!(lsns, [commit_lsn], "{page:?}");
}
