//! Protected and read-only branches, resets, and tokens that are tied to a masked branch.

use serde_json::json;
use test_cluster::{
    Branch, TestCluster, connect_client, get_current_time, query_rows, query_text, try_connect,
};
use tokio_postgres::error::SqlState;

use crate::branch_access::TokenClient;

const SETUP: &str = "CREATE TABLE users (id serial PRIMARY KEY, email text); INSERT INTO users VALUES (DEFAULT, 'real')";
const READ_EMAILS: &str = "SELECT string_agg(email, ',' ORDER BY id) FROM users";

fn split_words(command: &str) -> Vec<&str> {
    command.split(' ').collect()
}

async fn run_sql(branch: &Branch, sql: &str) {
    query_rows(&branch.connect_client().await, sql).await;
}

async fn read_emails(branch: &Branch) -> String {
    query_text(&branch.connect_client().await, READ_EMAILS).await
}

#[tokio::test(flavor = "multi_thread")]
async fn protected_branch_stays_and_a_read_only_one_refuses_every_write() {
    let cluster = TestCluster::start().await;
    let run_command = async |command| cluster.run_command(&split_words(command)).await;
    let main = cluster.create_tenant("shop").await;
    run_sql(&main, SETUP).await;
    let report = Branch::from(run_command("branch create shop report --expires-at 1h").await);
    let session = report.connect_client().await;
    let branch = run_command("branch protect shop report").await;
    assert_eq!(
        json!([
            branch["is_protected"],
            branch["is_read_only"],
            branch["expires_at"]
        ]),
        json!([true, false, null])
    );
    let since = get_current_time();
    query_rows(&session, "INSERT INTO users VALUES (DEFAULT, 'second')").await;
    for command in [
        "branch delete shop report",
        "branch expire shop report --at 1h",
        "branch reset shop report",
        "branch promote shop report",
        "branch promote shop main --replace report",
        "tenant delete shop",
        "tenant delete shop --purge",
    ] {
        let failure = cluster.expect_failure(&split_words(command)).await;
        assert!(failure.get_message().contains("is protected"), "{command}");
    }

    query_rows(&session, "BEGIN; DELETE FROM users").await;
    run_command("branch protect shop report --read-only").await;
    assert!(session.batch_execute("COMMIT").await.is_err());
    for prefix in [
        "",
        "BEGIN READ WRITE;",
        "SET default_transaction_read_only = off; COMMIT;",
        "BEGIN; SELECT 1; SELECT set_config('default_transaction_read_only', 'off', false); COMMIT;",
    ] {
        let client = report.connect_client().await;
        for write in [
            "DELETE FROM users",
            "SELECT nextval('users_id_seq')",
            "DO $$ BEGIN COMMIT; TRUNCATE users; END $$",
            "SELECT lo_create(0)",
            "NOTIFY jobs",
            "SELECT pg_notify('jobs', '')",
            "CREATE DATABASE other",
        ] {
            query_rows(&client, prefix).await;
            let result = client.batch_execute(write).await;
            let error = result
                .and(client.batch_execute("COMMIT").await)
                .unwrap_err();
            let codes = [
                SqlState::READ_ONLY_SQL_TRANSACTION,
                SqlState::INVALID_TRANSACTION_TERMINATION,
            ];
            assert!(
                codes.contains(error.code().unwrap()),
                "{prefix} {write}: {error:?}"
            );
        }
    }
    // On 15, a reset of the setting skips its check. A sequence keeps the change of an aborted transaction.
    let client = report.connect_client().await;
    let write = "SELECT set_config('transaction_read_only', NULL, true), setval('users_id_seq', 1)";
    assert!(client.batch_execute(write).await.is_err());
    let last_value = query_text(&client, "SELECT last_value::text FROM users_id_seq").await;
    assert_ne!(last_value, "1");
    let undo = format!("undo shop --branch report --since {since} --until now");
    cluster.run_command(&split_words(&undo)).await;
    let failure = cluster
        .expect_failure(&split_words(&(undo + " --apply")))
        .await;
    assert!(failure.get_message().contains("read-only"), "{failure:?}");
    cluster.suspend_compute(&report).await;
    assert_eq!(read_emails(&report).await, "real,second");
    run_sql(
        &cluster.create_branch(&report, "copy").await,
        "DELETE FROM users",
    )
    .await;

    run_command("branch unprotect shop report").await;
    let sql = "INSERT INTO users VALUES (DEFAULT, 'third')";
    run_sql(&report, sql).await;
    run_command("branch delete shop report").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reset_keeps_the_url_the_expiry_and_the_children() {
    let cluster = TestCluster::start().await;
    let run_command = async |command: &str| cluster.run_command(&split_words(command)).await;
    let main = cluster.create_tenant("shop").await;
    run_sql(&main, SETUP).await;
    let created = run_command("branch create shop preview --expires-at 2h").await;
    let preview = Branch::from(created.clone());
    let session = preview.connect_client().await;
    query_rows(&session, "UPDATE users SET email = 'preview'").await;
    let child = cluster.create_branch(&preview, "child").await;
    let time = get_current_time();
    run_sql(&main, "INSERT INTO users VALUES (DEFAULT, 'new')").await;

    let reset = run_command("branch reset shop preview").await;
    for field in ["url", "expires_at", "parent"] {
        assert_eq!(reset[field], created[field]);
    }
    assert!(session.batch_execute("DELETE FROM users").await.is_err());
    assert_eq!(read_emails(&preview).await, "real,new");
    assert_eq!(read_emails(&child).await, "preview");
    let list = run_command("branch list shop").await;
    assert_eq!(list["branches"].as_array().unwrap().len(), 3);
    let name = reset["previous"]["branch"].as_str().unwrap();
    let previous = Branch::from(run_command(&format!("branch undelete shop {name}")).await);
    assert_eq!(read_emails(&previous).await, "preview");

    // The second request is a retry.
    let token = TokenClient::create_token(&cluster, "tenant").await;
    let (path, body) = ("branches/preview/reset", json!({"at": time.to_string()}));
    let first = token.expect_status(200, "POST", path, body.clone()).await;
    run_sql(&preview, "INSERT INTO users VALUES (DEFAULT, 'kept')").await;
    assert_eq!(token.expect_status(200, "POST", path, body).await, first);
    assert_eq!(read_emails(&preview).await, "real,kept");

    for (command, expected) in [
        ("branch reset shop main", "has no parent"),
        ("branch reset shop child", "was replaced"),
        ("branch reset shop child --from child", "itself"),
        (
            "branch reset shop preview --at 2020-01-01T00:00:00Z",
            "nearest reachable",
        ),
    ] {
        let failure = cluster.expect_failure(&split_words(command)).await;
        assert!(failure.get_message().contains(expected), "{failure:?}");
    }
    run_command("branch reset shop child --from preview").await;
    assert_eq!(read_emails(&child).await, "real,kept");
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_of_a_masked_branch_reach_no_earlier_state() {
    let cluster = TestCluster::start().await;
    let run_command = async |command: &str| cluster.run_command(&split_words(command)).await;
    let main = cluster.create_tenant("shop").await;
    run_sql(&main, SETUP).await;
    let create_audit = "CREATE TABLE audit AS SELECT n / 5 AS id, email FROM users, generate_series(1, 9) n;
        CREATE INDEX ON audit (upper(email)); CREATE STATISTICS pairs ON id, email FROM audit; ANALYZE audit";
    run_sql(&main, create_audit).await;
    let masked = cluster.create_branch(&main, "masked").await;
    let before = get_current_time().to_string();
    run_sql(&masked, "UPDATE users SET email = 'mask'").await;
    let history = run_command("history shop --branch masked --all-commits").await;
    let masking_lsn = history["events"][0]["lsn"].clone();
    run_sql(&masked, "TRUNCATE audit; ANALYZE").await;
    let count_samples = async |branch: &Branch| {
        let sql = "SELECT count(*)::text FROM (
            SELECT most_common_vals::text FROM pg_stats UNION ALL SELECT most_common_vals::text FROM pg_stats_ext
        ) samples WHERE most_common_vals ~* '[{,]real}'";
        query_text(&branch.connect_client().await, sql).await
    };
    assert_eq!(count_samples(&masked).await, "3");
    let command = "tenant create-token shop --scope branches --from masked --after now";
    let failure = cluster.expect_failure(&split_words(command)).await;
    assert!(
        failure.get_message().contains("public.audit"),
        "{failure:?}"
    );
    let response = run_command("tenant create-token shop --scope branches --from masked").await;
    let token = TokenClient::from_response(&cluster, &response);
    let body = json!({"name": "preview", "from": "masked"});
    let preview = Branch::from(token.expect_status(200, "POST", "branches", body).await);

    let check_past_is_hidden = async || {
        assert_eq!(read_emails(&preview).await, "mask");
        assert_eq!(count_samples(&preview).await, "0");
        for (status, path, body) in [
            (403, "branches", json!({"name": "other"})),
            (403, "restores", json!({"at": "now"})),
            (422, "restores", json!({"at": before, "from": "masked"})),
            (422, "restores", json!({"at": before, "from": "preview"})),
            (422, "branches/preview/reset", json!({"at": before})),
            (403, "branches/preview/reset", json!({"from": "main"})),
            (403, "undo", json!({"branch": "preview", "since": before})),
            (
                403,
                "undo",
                json!({"branch": "preview", "commits": [masking_lsn]}),
            ),
        ] {
            token.expect_status(status, "POST", path, body).await;
        }
        let body = json!({"table": "users", "key": {"id": "1"}});
        let path = "branches/preview/row-history";
        let versions = token.expect_status(200, "POST", path, body).await;
        assert!(!versions.to_string().contains("real"), "{versions}");
        // The URL alone opens an instant.
        let instant = run_command(&format!("branch url shop masked --at {before}")).await;
        let url = instant["url"].as_str().unwrap();
        assert_eq!(
            query_text(&connect_client(url).await, READ_EMAILS).await,
            "real"
        );
        let url = url.replace(".masked", ".preview");
        let url = url.replace(&masked.get_password(), &preview.get_password());
        let error = try_connect(&url).await.err().unwrap();
        assert!(
            format!("{error:?}").contains("restricted token"),
            "{error:?}"
        );
    };
    check_past_is_hidden().await;

    // Its own changes stay reversible.
    let since = get_current_time().to_string();
    run_sql(&preview, "DELETE FROM users").await;
    let body = json!({"branch": "preview", "since": since, "until": "now", "mode": "apply"});
    token.read_stream("undo", body).await;
    assert_eq!(read_emails(&preview).await, "mask");
    run_command("branch reset shop preview").await;
    check_past_is_hidden().await;

    // The tenant's own commands must not give the preview's users an earlier state either.
    let failure = cluster
        .expect_failure(&["branch", "reset", "shop", "preview", "--at", &before])
        .await;
    assert!(failure.get_message().contains("restricted"), "{failure:?}");
    let fresh = cluster.create_branch(&main, "fresh").await;
    run_sql(&fresh, "UPDATE users SET email = 'mask'").await;
    let failure = cluster
        .expect_failure(&split_words("branch promote shop fresh --replace preview"))
        .await;
    assert!(
        failure.get_message().contains("--from fresh"),
        "{failure:?}"
    );
    let response = run_command("tenant create-token shop --scope branches --from fresh").await;
    let body = json!({"name": "second", "from": "fresh"});
    let second_token = TokenClient::from_response(&cluster, &response);
    second_token
        .expect_status(200, "POST", "branches", body)
        .await;
    let command = split_words("branch promote shop second --replace preview");
    let failure = cluster.expect_failure(&command).await;
    assert!(
        failure.get_message().contains("--from second"),
        "{failure:?}"
    );
    run_command("branch reset shop preview --from fresh").await;
    assert_eq!(read_emails(&preview).await, "mask");

    // The name now has data that is not masked.
    run_command("branch reset shop masked").await;
    let body = json!({"name": "late", "from": "masked"});
    token.expect_status(403, "POST", "branches", body).await;
}
