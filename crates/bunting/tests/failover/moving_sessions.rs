//! What happens to sessions while a compute waits for its open transactions before a move.

use crate::{
    internal_api::{create_client, get_spec},
    sessions::wait_for_row,
};
use local_cluster::ProcessId;
use rpc::{
    compute::{HandOverCompute, HandOverOutcome},
    controller::BranchSelector,
};
use std::time::Duration;
use test_cluster::{Branch, Client, Signal, TestCluster, query_i64, wait_until};
use tokio::time::{sleep, timeout};
use tokio_postgres::{NoTls, error::SqlState};

/// Returns the call with which a controller begins a move.
async fn prepare_hand_over(
    cluster: &TestCluster,
    tenant_name: &str,
    keeps_long_transactions: bool,
) -> impl Future<Output = HandOverOutcome> {
    let selector = BranchSelector::Name("main".into());
    let spec = get_spec(cluster, "controller-1", tenant_name, selector).await;
    let request = HandOverCompute {
        key: spec.branch.log.key,
        writer_generation: spec.writer_generation,
        target: None,
        may_end_sessions: true,
        keeps_long_transactions,
    };
    let (client, timeout) = (create_client(cluster), Duration::from_secs(60));
    async move {
        let response = client.call_with_timeout(&spec.host.address, &request, timeout);
        response.await.unwrap()
    }
}

/// Keeps a transaction of `worker` open until `future` completes, but none that counts as long.
async fn chain_transactions<T>(worker: &Client, future: impl Future<Output = T>) -> T {
    let run_transactions = async {
        while worker.batch_execute("COMMIT; BEGIN").await.is_ok() {
            sleep(Duration::from_millis(50)).await;
        }
        std::future::pending().await
    };
    worker.batch_execute("BEGIN").await.unwrap();
    tokio::select! {
        output = future => output,
        output = run_transactions => output,
    }
}

async fn query_until_disconnected(client: &Client) {
    while client.batch_execute("SELECT").await.is_ok() {}
}

#[tokio::test(flavor = "multi_thread")]
async fn cancel_request_arrives_while_a_move_ends_sessions() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let (client, probe) = (main.connect_client().await, main.connect_client().await);
    let worker = main.connect_client().await;
    let move_compute = async {
        wait_for_row(&probe, "pg_stat_activity WHERE wait_event = 'PgSleep'").await;
        let cancel = async {
            query_until_disconnected(&probe).await;
            client.cancel_token().cancel_query(NoTls).await.unwrap();
        };
        let hand_over = prepare_hand_over(&cluster, "shop", false).await;
        chain_transactions(&worker, async { tokio::join!(hand_over, cancel) }).await;
    };
    let (result, ()) = tokio::join!(client.batch_execute("SELECT pg_sleep(100)"), move_compute);
    assert_eq!(result.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
}

#[tokio::test(flavor = "multi_thread")]
async fn shedding_that_a_new_transaction_declines_ends_no_session() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let (neighbour, worker) = (main.connect_client().await, main.connect_client().await);
    let hand_over = prepare_hand_over(&cluster, "shop", true).await;
    tokio::select! {
        outcome = chain_transactions(&worker, hand_over) => assert_eq!(outcome, HandOverOutcome::Declined),
        () = query_until_disconnected(&neighbour) => panic!("the move has ended a session"),
    }
    neighbour.batch_execute("SELECT").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn overlapping_short_transactions_do_not_decline_a_shedding() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    for seconds in [0.5, 0.57, 0.63, 0.71, 0.79, 0.87] {
        let (worker, sql) = (
            main.connect_client().await,
            format!("SELECT pg_sleep({seconds})"),
        );
        tokio::spawn(async move { while worker.batch_execute(&sql).await.is_ok() {} });
        sleep(Duration::from_millis(100)).await;
    }
    let outcome = prepare_hand_over(&cluster, "shop", true).await.await;
    assert_ne!(outcome, HandOverOutcome::Declined);
}

/// Returns whether a move has ended a session and was then declined. A slow query can defeat the attempt.
async fn decline_move_late(cluster: &TestCluster, tenant_name: &str, main: &Branch) -> bool {
    let connect = || main.connect_client();
    let (paused, ended, worker) = tokio::join!(connect(), connect(), connect());
    let pid = query_i64(&paused, "SELECT pg_backend_pid()").await;
    let backend = ProcessId::find(pid as i32).unwrap();
    let hand_over = prepare_hand_over(cluster, tenant_name, true).await;
    // A backend that stops while it is held makes the move time out after other sessions have ended.
    let pause_backend = async {
        let run_query = || timeout(Duration::from_secs(1), paused.batch_execute("SELECT"));
        let mut result = run_query().await;
        while let Ok(Ok(())) = result {
            result = run_query().await;
        }
        if result.is_err() {
            let _ = backend.send_signal(Signal::STOP);
            let _ = tokio::join!(
                ended.batch_execute("SELECT"),
                worker.batch_execute("COMMIT")
            );
        }
        sleep(Duration::from_secs(10)).await;
    };
    let is_declined = tokio::select! {
        outcome = chain_transactions(&worker, hand_over) => outcome == HandOverOutcome::Declined,
        () = pause_backend => false,
    };
    let _ = backend.send_signal(Signal::CONT);
    is_declined && (paused.is_closed() || ended.is_closed())
}

#[tokio::test(flavor = "multi_thread")]
async fn compute_suspends_after_a_declined_move_has_ended_a_session() {
    let builder = TestCluster::builder().with_environment("BUNTING_IDLE_TIMEOUT", "5s");
    let cluster = builder.start().await;
    for tenant_name in ["first", "second", "third"] {
        let main = cluster.create_tenant(tenant_name).await;
        if decline_move_late(&cluster, tenant_name, &main).await {
            let is_suspended =
                async || cluster.show_branch(&main).await["compute"]["pid"].is_null();
            return wait_until("the compute suspends", is_suspended).await;
        }
    }
    panic!("no move was declined after it had ended a session");
}
