//! `verify` reports what it has found, whatever else happens to the branch.

use std::time::Duration;

use test_cluster::{TestCluster, WAIT_TIMEOUT, wait_until};

use crate::damage::{expect_problems, flip_bit};
use crate::support::*;

/// Archives three commits, and deletes every object that holds the second.
async fn create_archive_gap(cluster: &TestCluster, database: &Database) {
    let client = database.branch.wait_for_connection().await;
    let mut lsns = Vec::new();
    for _ in 0..3 {
        client.batch_execute("SELECT lo_create(0)").await.unwrap();
        let lsn = read_flushed_lsn(&client).await;
        let is_archived = async || database.find_archive_end(cluster).await >= lsn;
        wait_until("the commit is archived", is_archived).await;
        lsns.push(lsn);
    }
    cluster.show_branch(&database.branch).await;
    let mut ranges = database.list_log_ranges(cluster).await;
    ranges.retain(|&(start, end)| start < lsns[1] && lsns[1] <= end);
    let format_key = |(start, end)| format!("log/{}/{end:016x}-{start:016x}", database.infix);
    let keys = Vec::from_iter(ranges.into_iter().map(format_key));
    cluster
        .connect_object_store()
        .delete_batch(&keys)
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_names_saved_states_a_missing_template_and_a_gap_in_a_lost_log() {
    let cluster = configure_cleanup(Duration::from_secs(3600)).start().await;
    let database = Database::create(&cluster, 10, 1).await;
    let client = database.branch.wait_for_connection().await;
    // More pages than the state object holds itself.
    let sql = "DO $$ BEGIN FOR number IN 1..600 LOOP
        EXECUTE format('CREATE SEQUENCE ids_%s', number); END LOOP; END $$";
    client.batch_execute(sql).await.unwrap();
    cluster.suspend_compute(&database.branch).await;
    wait_until("the state is uploaded", async || {
        let objects = database.list_objects(&cluster, "compute").await;
        objects.iter().any(|object| object.key.ends_with("-state"))
    })
    .await;
    let saved = database.list_objects(&cluster, "compute").await;
    for suffix in ["-state", ".pages"] {
        let object = saved.iter().find(|object| object.key.ends_with(suffix));
        let key = &object.unwrap().key;
        flip_bit(&cluster, key);
        let problems = expect_problems(&cluster).await;
        assert!(problems.contains(key), "{problems}");
        flip_bit(&cluster, key);
    }
    cluster.run_command(&["verify", "ledger"]).await;

    create_archive_gap(&cluster, &database).await;
    for name in &LOG_NODES[..2] {
        cluster.kill_node(name);
        cluster.wipe_node(name);
    }
    cluster.start_all_nodes().await;
    let reports_problem = async |expected: &str| {
        let result = cluster.try_run(&["verify", "ledger"]).await;
        let failure = result.expect_err("verify must not succeed");
        failure.get_code() == "verification_failed" && failure.get_message().contains(expected)
    };
    wait_until("verify names the gap", async || {
        reports_problem("has a gap").await
    })
    .await;

    let objects = cluster.connect_object_store();
    objects.delete_prefix("templates").await.unwrap();
    wipe_caches(&cluster).await;
    wait_until("verify names the template", async || {
        reports_problem("templates/").await
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_names_a_gap_while_the_horizon_advances_below_it() {
    let cluster = configure_cleanup(Duration::from_secs(3600)).start().await;
    let database = Database::create(&cluster, 10, 1).await;
    create_archive_gap(&cluster, &database).await;
    let fault = ["--method=GET", "--prefix=log/", "--latency-ms=1500"];
    cluster.inject_faults(&fault).await;
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    let tenant = catalog.read_stored_tenant("ledger").await.unwrap();
    let advance_horizon = async {
        loop {
            let update = catalog.update_tenant(&tenant, |record| {
                let branch = record.find_live_branch("main")?;
                let (id, mut horizon) = (branch.id, branch.horizon);
                horizon.cut.lsn.0 += 1;
                horizon.time.0 += 1;
                record.advance_horizon(id, horizon)
            });
            update.await.unwrap();
        }
    };
    let verification = tokio::time::timeout(WAIT_TIMEOUT, expect_problems(&cluster));
    let problems = tokio::select! {
        problems = verification => problems.expect("verify must not repeat its pass"),
        never = advance_horizon => never,
    };
    assert!(problems.contains("has a gap"), "{problems}");
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_beside_a_purge_counts_no_damage() {
    let cluster = configure_cleanup(Duration::from_secs(5)).start().await;
    let main = cluster.create_tenant("shop").await;
    let names = Vec::from_iter((0..8).map(|index| format!("copy{index}")));
    for name in &names {
        let client = cluster
            .create_branch(&main, name)
            .await
            .connect_client()
            .await;
        let sql = "CREATE TABLE orders AS SELECT generate_series(1, 50000) id";
        client.batch_execute(sql).await.unwrap();
    }
    let verify_until = async |end| {
        while std::time::Instant::now() < end {
            cluster.run_command(&["verify", "shop"]).await;
        }
    };
    let mut end = std::time::Instant::now() + Duration::from_secs(8);
    for name in &names {
        verify_until(end).await;
        cluster
            .run_command(&["branch", "delete", "shop", name])
            .await;
        end += Duration::from_secs(2);
    }
    verify_until(end + Duration::from_secs(10)).await;
    assert_eq!(
        cluster
            .read_metric("page-1", "bunting_page_layer_damage_total")
            .await,
        0.0
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_waits_for_a_log_quorum_as_long_as_other_commands() {
    let cluster = configure_cleanup(Duration::from_secs(3600)).start().await;
    Database::create(&cluster, 10, 1).await;
    for name in &LOG_NODES[..2] {
        cluster.pause_node(name);
    }
    let failure = cluster.expect_failure(&["verify", "ledger"]).await;
    assert_eq!(failure.get_code(), "unavailable");
    let message = failure.get_message();
    assert!(!message.contains("within 1s"), "{message}");
    for name in &LOG_NODES[..2] {
        cluster.resume_node(name);
    }
    wait_until("verify succeeds", async || {
        cluster.try_run(&["verify", "ledger"]).await.is_ok()
    })
    .await;
}
