//! Undos by role and application, whose commits lie between those of others.

use crate::{run_for_text, run_sql};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::json;
use test_cluster::undo::run_undo;
use test_cluster::{Branch, TestCluster, get_current_time, query_rows, query_text};
use tokio_postgres::Client;

const SETUP: &str = "
    CREATE TABLE users (id int PRIMARY KEY, plan text, visits int DEFAULT 0, note text);
    INSERT INTO users SELECT id, 'pro ' || id FROM generate_series(1, 40) id;
    CREATE TABLE orders (id int PRIMARY KEY, user_id int REFERENCES users);
    CREATE TABLE log (id int);
    CREATE ROLE job LOGIN PASSWORD 'job'; GRANT ALL ON users, orders, log TO job";
const READ_STATE: &str = "SELECT (
    (SELECT md5(string_agg(t::text, '' ORDER BY id)) FROM users t), (SELECT count(*) FROM users),
    (SELECT array_agg(t ORDER BY id) FROM orders t), (SELECT array_agg(id ORDER BY id) FROM log))";

struct Fixture {
    cluster: TestCluster,
    main: Branch,
    application: Client,
    job: Client,
    since: String,
}

impl Fixture {
    async fn start() -> Self {
        let cluster = TestCluster::start().await;
        let main = cluster.create_tenant("shop").await;
        run_sql(&main, SETUP).await;
        let job = test_cluster::connect_client(&main.format_role_url("job", "job")).await;
        query_rows(&job, "SET application_name = 'cleanup'").await;
        Self {
            application: main.connect_client().await,
            since: get_current_time().to_string(),
            cluster,
            main,
            job,
        }
    }

    /// Returns the arguments that undo the job's commits so far.
    fn select_job(&self) -> Vec<String> {
        let command = format!(
            "undo shop --role job --since {} --until {}",
            self.since,
            get_current_time()
        );
        command.split(' ').map(str::to_owned).collect()
    }
}

/// The twin gets only the application's commits.
#[tokio::test]
async fn the_commits_of_one_role_are_reversed_between_writes_of_the_same_rows() {
    let fixture = Fixture::start().await;
    let twin = fixture.cluster.create_branch(&fixture.main, "twin").await;
    let (twin, mut random) = (twin.connect_client().await, StdRng::seed_from_u64(1));
    let mut user_count = 40;
    for index in 0..150 {
        let [id, other_id] = [(); 2].map(|()| random.random_range(1..=user_count));
        let sql = match index {
            70 => "CREATE INDEX ON users (visits)".to_owned(),
            _ if index % 40 == 39 => "VACUUM users".to_owned(),
            _ if index % 5 == 0 => {
                user_count += 1;
                let note = "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 300) n)";
                format!(
                    "INSERT INTO users VALUES ({user_count}, 'new', 0, {note}); INSERT INTO orders VALUES ({index}, {user_count})"
                )
            }
            _ => format!("UPDATE users SET visits = visits + 1 WHERE id = {id}"),
        };
        for client in [&fixture.application, &twin] {
            query_rows(client, &sql).await;
        }
        let sql = match index % 15 {
            1 => format!("DELETE FROM orders WHERE id = {}", index - 1),
            2 => format!("INSERT INTO log VALUES ({index})"),
            _ => format!("UPDATE users SET plan = '{index}', note = NULL WHERE id = {other_id}"),
        };
        query_rows(&fixture.job, &sql).await;
    }
    let (cluster, undo) = (&fixture.cluster, fixture.select_job());
    let failure = run_undo(cluster, &undo, &["--apply"]).await.unwrap_err();
    assert_eq!(failure.get_code(), "conflict");
    let other = run_undo(cluster, &undo, &["--application", "other", "--apply"])
        .await
        .unwrap();
    assert_eq!(other["commit_count"], 0);
    let flags = ["--application", "cleanup", "--merge-columns", "--apply"];
    let result = run_undo(cluster, &undo, &flags).await.unwrap();
    assert_eq!(result["commit_count"], 150);
    let expected = query_text(&twin, READ_STATE).await;
    assert_eq!(query_text(&fixture.application, READ_STATE).await, expected);
    let repetition = run_undo(cluster, &undo, &flags).await.unwrap();
    assert_eq!(repetition["tables"], json!([]));
    assert_eq!(query_text(&fixture.application, READ_STATE).await, expected);
}

#[tokio::test]
async fn a_write_between_the_commits_of_a_role_is_kept() {
    let fixture = Fixture::start().await;
    let (job, application) = (&fixture.job, &fixture.application);
    for id in 1..=12 {
        query_rows(job, &format!("UPDATE users SET plan = '' WHERE id = {id}")).await;
        query_rows(application, "INSERT INTO log VALUES (1)").await;
    }
    for (client, sql) in [
        (
            application,
            "UPDATE users SET plan = 'paid' WHERE id IN (1, 2)",
        ),
        (job, "UPDATE users SET plan = 'lost' WHERE id = 2"),
        // Another user takes the key of a deleted order's user.
        (
            application,
            "INSERT INTO users VALUES (50, 'first'); INSERT INTO orders VALUES (1, 50)",
        ),
        (job, "DELETE FROM orders"),
        (
            application,
            "DELETE FROM users WHERE id = 50; INSERT INTO users VALUES (50, 'second')",
        ),
        // The same, and the second user returns too.
        (
            application,
            "INSERT INTO users VALUES (51, 'first'); INSERT INTO orders VALUES (2, 51)",
        ),
        (job, "DELETE FROM orders"),
        (
            application,
            "DELETE FROM users WHERE id = 51; INSERT INTO users VALUES (51, 'second')",
        ),
        (job, "DELETE FROM users WHERE id = 51"),
    ] {
        query_rows(client, sql).await;
    }
    let (cluster, undo) = (&fixture.cluster, fixture.select_job());
    let preview = run_undo(cluster, &undo, &["--where", "id = 3"])
        .await
        .unwrap();
    let expected = json!([{"change": "changed", "table": "public.users", "key": {"id": "3"}, "old": {"plan": "pro 3"}, "new": {"plan": ""}}]);
    assert_eq!(preview["rows"], expected);
    let arguments = Vec::from_iter(undo.iter().map(String::as_str).chain(["--where", "id = 3"]));
    let text = run_for_text(cluster, &arguments).await;
    assert!(
        text.contains(r#"update public.users id="3": plan="" -> plan="pro 3""#),
        "{text}"
    );

    let flags = ["--merge-columns", "--skip-conflicts", "--apply"];
    let result = run_undo(cluster, &undo, &flags).await.unwrap();
    assert_eq!(result["conflict_count"], 4, "{result}");
    let query = "SELECT (array_agg(plan ORDER BY id), (SELECT count(*) FROM orders)) FROM users WHERE id NOT BETWEEN 4 AND 40";
    assert_eq!(
        query_text(application, query).await,
        r#"("{paid,paid,""pro 3"",second,second}",0)"#
    );
}
