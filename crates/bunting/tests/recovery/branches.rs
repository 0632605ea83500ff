//! Promotion, expiry and undeletion.

use crate::{list_fields, run_sql};
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::Duration;
use test_cluster::{Branch, TestCluster, query_i64, query_text, try_connect, wait_until};

/// Returns `main` and its branch `repaired`. Each has its own name in the table `label`.
async fn create_branches(cluster: &TestCluster) -> (Branch, Branch) {
    let main = cluster.create_tenant("shop").await;
    run_sql(
        &main,
        "CREATE TABLE label AS SELECT 'original' AS name; CREATE TABLE writes (id bigint)",
    )
    .await;
    let repaired = cluster.create_branch(&main, "repaired").await;
    run_sql(&repaired, "UPDATE label SET name = 'repaired'").await;
    (main, repaired)
}

async fn read_label(branch: &Branch) -> String {
    query_text(&branch.connect_client().await, "TABLE label").await
}

async fn list_branches(cluster: &TestCluster, options: &[&str]) -> Vec<String> {
    list_fields(
        &cluster
            .run_command(&[&["branch", "list", "shop"], options].concat())
            .await["branches"],
        "branch",
    )
}

#[tokio::test]
async fn no_write_reaches_the_previous_branch_after_a_promotion() {
    let cluster = TestCluster::builder()
        .with_arguments(["--compute-hosts", "2", "--controllers", "2"])
        .start()
        .await;
    let (main, repaired) = create_branches(&cluster).await;
    let (idle_client, repaired_client) =
        (main.connect_client().await, repaired.connect_client().await);
    idle_client
        .batch_execute("BEGIN; INSERT INTO writes VALUES (-1)")
        .await
        .unwrap();

    // Each writer returns its acknowledged IDs, each with the label of the branch that took it.
    let (next_id, is_stopped) = (AtomicI64::new(0), AtomicBool::new(false));
    let run_writer = async |writes_per_connection: usize| {
        let mut acknowledged: Vec<(i64, String)> = Vec::new();
        while !is_stopped.load(Ordering::SeqCst) {
            let Ok(client) = try_connect(&main.url).await else {
                continue;
            };
            for _ in 0..writes_per_connection {
                let id = next_id.fetch_add(1, Ordering::SeqCst);
                match client
                    .query_one(
                        "INSERT INTO writes VALUES ($1) RETURNING (TABLE label)",
                        &[&id],
                    )
                    .await
                {
                    Ok(row) => acknowledged.push((id, row.get(0))),
                    Err(_) => break,
                }
            }
        }
        acknowledged
    };
    let wait_for_writes = async || {
        let target = next_id.load(Ordering::SeqCst) + 200;
        wait_until("the writers make progress", async || {
            next_id.load(Ordering::SeqCst) > target
        })
        .await;
    };
    let promote = async {
        wait_for_writes().await;
        let promotion = cluster
            .run_command(&["branch", "promote", "shop", "repaired"])
            .await;
        let first_later_id = next_id.load(Ordering::SeqCst);
        wait_for_writes().await;
        is_stopped.store(true, Ordering::SeqCst);
        (promotion, first_later_id)
    };
    let writers = futures::future::join_all([1, 1, 100, 100].map(&run_writer));
    let ((promotion, first_later_id), acknowledged) = tokio::join!(promote, writers);

    assert_eq!(promotion["url"], main.url);
    assert!(idle_client.batch_execute("COMMIT").await.is_err());
    assert!(repaired_client.batch_execute("SELECT").await.is_err());
    assert!(try_connect(&repaired.url).await.is_err());
    let previous = Branch::from(promotion["previous"].clone());
    assert_eq!(list_branches(&cluster, &[]).await, [&previous.name, "main"]);
    for (branch, label) in [(&previous, "original"), (&main, "repaired")] {
        assert_eq!(read_label(branch).await, label);
        let ids: Vec<i64> = acknowledged
            .iter()
            .flatten()
            .filter(|write| write.1 == label)
            .map(|write| write.0)
            .collect();
        let row = branch
            .connect_client()
            .await
            .query_one("SELECT count(*) FROM writes WHERE id = ANY($1)", &[&ids])
            .await
            .unwrap();
        assert!(
            !ids.is_empty() && row.get::<_, i64>(0) == ids.len() as i64,
            "{label} lost acknowledged writes"
        );
    }
    let count_later = format!("SELECT count(*) FROM writes WHERE id >= {first_later_id} OR id < 0");
    assert_eq!(
        query_i64(&previous.connect_client().await, &count_later).await,
        0
    );

    cluster
        .run_command(&["branch", "promote", "shop", &previous.name])
        .await;
    assert_eq!(read_label(&main).await, "original");
}

#[tokio::test]
async fn a_promotion_fences_a_paused_compute_host() {
    let cluster = TestCluster::builder()
        .with_arguments(["--compute-hosts", "2"])
        .start()
        .await;
    let (main, _) = create_branches(&cluster).await;
    let client = main.connect_client().await;
    let host = cluster.show_running_branch(&main).await["compute"]["host"]
        .as_str()
        .unwrap()
        .to_owned();
    cluster.pause_node(&host);
    let promotion = cluster
        .run_command(&["branch", "promote", "shop", "repaired"])
        .await;
    cluster.resume_node(&host);

    assert!(
        client
            .batch_execute("INSERT INTO writes VALUES (1)")
            .await
            .is_err()
    );
    assert_eq!(read_label(&main).await, "repaired");
    let previous = Branch::from(promotion["previous"].clone())
        .wait_for_connection()
        .await;
    assert_eq!(query_i64(&previous, "SELECT count(*) FROM writes").await, 0);
}

#[tokio::test]
async fn a_cached_route_cannot_reach_the_previous_branch_without_a_controller() {
    let cluster = TestCluster::start().await;
    let (main, _) = create_branches(&cluster).await;
    let promotion = cluster
        .run_command(&["branch", "promote", "shop", "repaired"])
        .await;
    assert_eq!(
        read_label(&promotion["previous"].clone().into()).await,
        "original"
    );
    cluster.kill_node("controller-1");

    // The proxy knows only the outdated route. The connection must wait for a controller.
    let restart_controller = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        cluster.start_node("controller-1").await;
    };
    assert_eq!(
        tokio::join!(read_label(&main), restart_controller).0,
        "repaired"
    );
}

/// Kills the controller between the catalog write of `command` and its fence of `branch`.
async fn interrupt_fence(
    cluster: &TestCluster,
    branch: &Branch,
    command: &[&str],
) -> tokio_postgres::Client {
    let client = branch.connect_client().await;
    let record_key = "catalog/tenants/shop";
    let read_record = || std::fs::read(cluster.get_object_path(record_key)).unwrap();
    let record = read_record();
    // The controller dies after its write has landed, while it reads the record back.
    cluster
        .inject_faults(&["--prefix", record_key, "--latency-ms", "1000"])
        .await;
    cluster
        .inject_faults(&[
            "--prefix",
            record_key,
            "--method",
            "PUT",
            "--lost-response-rate",
            "1",
        ])
        .await;
    let kill_controller = async {
        wait_until("the record has changed", async || read_record() != record).await;
        cluster.kill_node("controller-1");
    };
    tokio::join!(cluster.expect_failure(command), kill_controller);
    client
        .batch_execute("INSERT INTO writes VALUES (1)")
        .await
        .unwrap();
    cluster.clear_faults().await;
    cluster.start_node("controller-1").await;
    client
}

async fn check_interrupted_fence(cluster: &TestCluster, branch: &Branch, command: &[&str]) {
    wait_for_fence(&interrupt_fence(cluster, branch, command).await).await;
}

/// Promotes `repaired` as a controller of the previous release does that dies before its fence. Returns
/// an earlier session of `branch`.
async fn exchange_without_fence(cluster: &TestCluster, branch: &Branch) -> tokio_postgres::Client {
    let client = branch.connect_client().await;
    cluster.kill_node("controller-1");
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    let job = catalog::MaintenanceJob {
        due_at: types::Timestamp::now() + Duration::from_secs(15),
        tenant_name: "shop".into(),
    };
    catalog.schedule_maintenance(&job).await.unwrap();
    let tenant = catalog.read_stored_tenant("shop").await.unwrap();
    let ids = ["repaired", "main"].map(|name| tenant.find_live_branch(name).unwrap().id);
    let (operation, seed) = (catalog::OperationId(1), catalog::PasswordSeed(1));
    let update = catalog.update_tenant(&tenant, move |record| {
        record.promote_branch(operation, ids[0], ids[1], "previous", seed)
    });
    update.await.unwrap();
    client
        .batch_execute("INSERT INTO writes VALUES (1)")
        .await
        .unwrap();
    cluster.start_node("controller-1").await;
    client
}

async fn wait_for_fence(client: &tokio_postgres::Client) {
    wait_until("the writer is fenced", async || {
        client
            .batch_execute("INSERT INTO writes VALUES (2)")
            .await
            .is_err()
    })
    .await;
}

#[tokio::test]
async fn a_promotion_is_fenced_after_its_controller_has_died() {
    let cluster = TestCluster::start().await;
    let (main, _) = create_branches(&cluster).await;
    check_interrupted_fence(&cluster, &main, &["branch", "promote", "shop", "repaired"]).await;
    // The first write only closes the branches.
    assert_eq!(read_label(&main).await, "original");
    let client = exchange_without_fence(&cluster, &main).await;
    wait_for_fence(&client).await;
    assert_eq!(read_label(&main).await, "repaired");
}

#[tokio::test]
async fn a_deletion_is_fenced_after_its_controller_has_died() {
    let cluster = TestCluster::start().await;
    let (_, repaired) = create_branches(&cluster).await;
    check_interrupted_fence(
        &cluster,
        &repaired,
        &["branch", "delete", "shop", "repaired"],
    )
    .await;
    assert_eq!(list_branches(&cluster, &[]).await, ["main"]);
}

#[tokio::test]
async fn a_deletion_that_cannot_fence_does_not_report_success() {
    let cluster = TestCluster::start().await;
    create_branches(&cluster).await;
    cluster.kill_node("log-1");
    cluster.kill_node("log-2");
    let command = ["branch", "delete", "shop", "repaired"];
    let failure = cluster.expect_failure(&command).await;
    assert_eq!(failure.get_code(), "unavailable");
    assert_eq!(list_branches(&cluster, &[]).await, ["main"]);
}

#[tokio::test]
async fn a_reused_name_does_not_reach_an_unfenced_deleted_branch() {
    let cluster = TestCluster::start().await;
    let (main, repaired) = create_branches(&cluster).await;
    interrupt_fence(
        &cluster,
        &repaired,
        &["branch", "delete", "shop", "repaired"],
    )
    .await;
    let successor = cluster.create_branch(&main, "repaired").await;
    assert_eq!(read_label(&successor).await, "original");
}

#[tokio::test]
async fn a_reused_name_does_not_reach_an_unfenced_deleted_tenant() {
    let cluster = TestCluster::start().await;
    let (main, _) = create_branches(&cluster).await;
    let previous_session =
        interrupt_fence(&cluster, &main, &["tenant", "delete", "shop", "--purge"]).await;
    let successor = cluster.create_tenant("shop").await.connect_client().await;
    let table_count = "SELECT count(*) FROM pg_tables WHERE tablename = 'label'";
    assert_eq!(query_i64(&successor, table_count).await, 0);
    previous_session.batch_execute("SELECT").await.unwrap_err();
}

#[tokio::test]
async fn a_reused_name_does_not_reach_an_unfenced_promoted_branch() {
    let cluster = TestCluster::start().await;
    let (main, repaired) = create_branches(&cluster).await;
    let source = cluster.create_branch(&main, "source").await;
    exchange_without_fence(&cluster, &repaired).await;
    let successor = cluster.create_branch(&source, "repaired").await;
    assert_eq!(read_label(&successor).await, "original");
}

#[tokio::test]
async fn a_promotion_fences_the_branch_that_an_interrupted_one_replaced() {
    let cluster = TestCluster::start().await;
    let (main, repaired) = create_branches(&cluster).await;
    cluster.create_branch(&repaired, "second").await;
    exchange_without_fence(&cluster, &main).await;
    cluster
        .run_command(&["branch", "promote", "shop", "second"])
        .await;
    assert_eq!(read_label(&main).await, "repaired");
}

#[tokio::test]
async fn a_promotion_without_a_log_quorum_changes_nothing() {
    let cluster = TestCluster::start().await;
    let (main, _) = create_branches(&cluster).await;
    let failure = cluster
        .expect_failure(&["branch", "promote", "shop", "main"])
        .await;
    assert!(
        failure.get_message().contains("cannot replace itself"),
        "{failure:?}"
    );
    cluster.kill_node("log-1");
    cluster.kill_node("log-2");
    let failure = cluster
        .expect_failure(&["branch", "promote", "shop", "repaired"])
        .await;
    assert_eq!(failure.get_code(), "unavailable");
    assert_eq!(list_branches(&cluster, &[]).await, ["main", "repaired"]);
    cluster.start_all_nodes().await;
    cluster
        .run_command(&["branch", "promote", "shop", "repaired"])
        .await;
    assert_eq!(read_label(&main).await, "repaired");
}

#[tokio::test]
async fn an_expired_branch_is_deleted_and_can_be_recovered() {
    let cluster = TestCluster::start().await;
    let (main, repaired) = create_branches(&cluster).await;
    let client = repaired.connect_client().await;
    cluster
        .run_command(&["branch", "create", "shop", "kept", "--expires-at", "1 hour"])
        .await;
    cluster
        .run_command(&[
            "branch",
            "create",
            "shop",
            "promoted",
            "--expires-at",
            "1 hour",
        ])
        .await;
    let promotion = cluster
        .run_command(&["branch", "promote", "shop", "promoted", "--replace", "kept"])
        .await;
    assert!(promotion["expires_at"].is_null() && promotion["previous"]["expires_at"].is_null());
    let failure = cluster
        .expect_failure(&["branch", "expire", "shop", "repaired", "--at", "1 hour ago"])
        .await;
    assert_eq!(failure.exit_code, Some(2));

    cluster
        .run_command(&["branch", "expire", "shop", "repaired", "--at", "2 seconds"])
        .await;
    cluster.restart_node("controller-1").await;
    wait_until("the branch has expired", async || {
        list_branches(&cluster, &["--deleted"]).await == ["repaired"]
    })
    .await;
    wait_until("its connection is closed", async || {
        client.batch_execute("SELECT").await.is_err()
    })
    .await;
    assert!(try_connect(&repaired.url).await.is_err());

    let successor = cluster.create_branch(&main, "repaired").await;
    assert_eq!(read_label(&successor).await, "original");
    let failure = cluster
        .expect_failure(&["branch", "undelete", "shop", "repaired"])
        .await;
    assert!(
        failure.get_code() == "already_exists" && failure.get_message().contains("--name"),
        "{failure:?}"
    );
    let recovered: Branch = cluster
        .run_command(&[
            "branch",
            "undelete",
            "shop",
            "repaired",
            "--name",
            "recovered",
        ])
        .await
        .into();
    assert!(recovered.json["expires_at"].is_null());
    run_sql(&recovered, "INSERT INTO writes VALUES (1)").await;
    assert_eq!(read_label(&recovered).await, "repaired");
    assert_eq!(read_label(&successor).await, "original");

    cluster
        .run_command(&["branch", "delete", "shop", "main"])
        .await;
    assert_eq!(
        cluster
            .run_command(&["branch", "undelete", "shop", "main"])
            .await["url"],
        main.url
    );
    assert_eq!(read_label(&main).await, "original");
}

#[tokio::test]
async fn an_expiry_that_passes_before_its_catalog_write_takes_effect() {
    let cluster = TestCluster::start().await;
    cluster.create_tenant("shop").await;
    // The branch is published only after the job for its expiry has run.
    cluster
        .inject_faults(&[
            "--prefix",
            "catalog/tenants/",
            "--method",
            "PUT",
            "--latency-ms",
            "4500",
        ])
        .await;
    cluster
        .run_command(&[
            "branch",
            "create",
            "shop",
            "brief",
            "--expires-at",
            "1 second",
        ])
        .await;
    cluster.clear_faults().await;
    wait_until("the branch has expired", async || {
        list_branches(&cluster, &["--deleted"]).await == ["brief"]
    })
    .await;
}

#[tokio::test]
async fn a_distant_expiry_does_not_postpone_cleanup() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    cluster
        .run_command(&[
            "branch",
            "create",
            "shop",
            "kept",
            "--expires-at",
            "300 days",
        ])
        .await;
    main.connect_client().await;
    let objects = cluster.connect_object_store();
    wait_until("a cleanup is scheduled beside the expiry", async || {
        objects.list_objects("catalog/due").await.unwrap().len() >= 2
    })
    .await;
}
