//! The preload library's hooks leave statements as a stock server runs them.

use futures::{StreamExt, stream::poll_fn};
use tokio_postgres::{AsyncMessage, NoTls};

use crate::*;

#[tokio::test]
async fn auto_explain_measures_a_primary_key_lookup() {
    let cluster = TestCluster::start().await;
    let (main, client) = create_tenant(&cluster).await;
    load_table(&client, "", "items", 1000).await;
    let (client, mut connection) = tokio_postgres::connect(&main.url, NoTls).await.unwrap();
    let run_lookup = async move {
        let settings = "SET auto_explain.log_min_duration = 0; SET auto_explain.log_level = notice;
            SET auto_explain.log_analyze = on";
        execute_sql(&client, settings).await;
        execute_sql(&client, "SELECT payload FROM items WHERE id = 5").await;
    };
    let messages = poll_fn(|context| connection.poll_message(context)).collect::<Vec<_>>();
    let (messages, ()) = tokio::join!(messages, run_lookup);
    let [Ok(AsyncMessage::Notice(notice))] = &messages[..] else {
        panic!("expected one notice: {messages:?}");
    };
    let plan = notice.message();
    assert!(
        plan.contains("Index Scan") && plan.contains("actual time"),
        "{plan}"
    );
}
