//! One generated case in which every table loses a column that equals `tag`, before any other commit.

use std::cell::RefCell;

use rand::{SeedableRng, rngs::StdRng};
use test_cluster::{Branch, TestCluster, get_current_time, query_i64, query_rows, wait_until};

use super::{Coverage, schema::Schema, statements::StatementGenerator, workload::Workload};

pub async fn check_case(
    cluster: &TestCluster,
    main: &Branch,
    seed: u64,
    transcript: &RefCell<String>,
) -> Coverage {
    let mut random = StdRng::seed_from_u64(seed);
    let schema = &Schema::generate(&mut random);
    let generator = StatementGenerator { schema, random };
    let mut workload = Workload::create_tables(main, generator, transcript).await;
    let (client, tables) = (
        main.connect_client().await,
        &schema.tables[..schema.generated_table_count],
    );
    let run_for_each_table = async |sql: &str| {
        let statements = tables.iter().map(|table| sql.replace('#', &table.name));
        query_rows(&client, &String::from_iter(statements)).await;
    };
    run_for_each_table("ALTER TABLE # ADD copy bigint; UPDATE # SET copy = tag; COMMIT;").await;
    let last_tag = query_i64(&client, "SELECT nextval('tags')").await;
    let since = format!("--since={}", get_current_time());
    run_for_each_table("ALTER TABLE # DROP copy;").await;
    let until = format!("--until={}", get_current_time());
    workload.has_rewrites = true;
    workload.commit_history(true).await;

    workload.begin_concurrent_transaction().await;
    let arguments = [
        "undo",
        &main.tenant,
        &since,
        &until,
        "--skip-conflicts",
        "--apply",
    ];
    let commit = async {
        wait_until("the undo waits", async || {
            workload.is_blocking_session().await
        })
        .await;
        workload.commit_concurrent_transaction().await;
        std::future::pending().await
    };
    // The transaction holds no lock if each of its statements was omitted.
    let result = tokio::select! {
        result = cluster.run_command(&arguments) => result,
        result = commit => result,
    };
    let mut empty_row_count = 0;
    for table in tables {
        let count_rows = async |condition: &str| {
            let query = format!("SELECT count(*) FROM {} WHERE {condition}", table.name);
            query_i64(&client, &query).await as usize
        };
        assert_eq!(count_rows("copy <> tag").await, 0, "{}", table.name);
        let row_count = count_rows(&format!("copy IS NULL AND tag < {last_tag}")).await;
        // Only a row that moved to another partition is a conflict.
        assert!(table.is_partitioned || row_count == 0, "{}", table.name);
        empty_row_count += row_count;
    }
    assert!(
        Some(empty_row_count as u64) <= result["conflict_count"].as_u64(),
        "{result}"
    );
    vec![("moved rows", empty_row_count)]
}
