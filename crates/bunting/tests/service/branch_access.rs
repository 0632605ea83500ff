//! What a branch's password, and a token of the scope `branches`, can reach.

use serde_json::{Value, json};
use test_cluster::{Branch, TestCluster, query_rows, query_text, try_connect};
use tokio_postgres::error::SqlState;

use crate::{access::build_request, rest_api::send_request};

/// The operations that the scope `branches` may call without naming a branch in the path.
const UNRESTRICTED_OPERATIONS: [&str; 6] = [
    "get_health",
    "read_tenant_preconditions",
    "list_tenants",
    "list_branches",
    "create_branch",
    "restore_branch",
];

/// Asserts that the password in the URL of `source` does not open `target`.
pub async fn assert_password_is_refused(target: &Branch, source: &Branch) {
    let result = try_connect(&target.format_role_url("owner", &source.get_password())).await;
    let code = result.err().and_then(|error| error.code().cloned());
    assert_eq!(
        code,
        Some(SqlState::INVALID_PASSWORD),
        "{} with the password of {}",
        target.name,
        source.name
    );
}

/// Asserts that each URL opens its own branch, and that its password opens no other.
pub async fn assert_passwords_are_separate(branches: &[Branch]) {
    for target in branches {
        target.connect_client().await;
        for source in branches.iter().filter(|source| source.name != target.name) {
            assert_password_is_refused(target, source).await;
        }
    }
}

/// Returns the branches of `shop` with their new URLs.
pub async fn rotate_passwords(cluster: &TestCluster) -> Vec<Branch> {
    parse_branches(
        &cluster
            .run_command(&["tenant", "rotate-password", "shop"])
            .await,
    )
}

fn parse_branches(list: &Value) -> Vec<Branch> {
    let branches = list["branches"].as_array().unwrap();
    branches.iter().cloned().map(Branch::from).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn password_opens_one_branch_and_follows_its_name_in_a_promotion() {
    let cluster = TestCluster::start().await;
    let original = cluster.create_tenant("shop").await;
    original.connect_client().await;
    let copy = cluster.create_branch(&original, "copy").await;
    let restored = cluster.restore_branch(&original, "now").await;
    assert_passwords_are_separate(&[original, copy, restored]).await;
    // The host now has a verifier of each branch on disk, which the promotion must override.
    let branches = rotate_passwords(&cluster).await;
    assert_passwords_are_separate(&branches).await;
    let [main, copy, restored] = branches.try_into().unwrap();

    let session = copy.connect_client().await;
    let sql = "SELECT count(rolpassword) FROM pg_authid";
    assert_eq!(
        query_text(&cluster.connect_as_operator(&copy).await, sql).await,
        "0"
    );
    let without_password = copy.url.replace(&format!(":{}", copy.get_password()), "");
    assert!(try_connect(&without_password).await.is_err());
    // A server that cannot read a verifier refuses every password.
    let pid = cluster.get_postmaster_pid(&copy).await;
    let path = format!("/proc/{pid}/cwd/owner_verifier");
    std::fs::write(&path, "").unwrap();
    assert_password_is_refused(&copy, &copy).await;
    std::fs::remove_file(&path).unwrap();
    assert_password_is_refused(&copy, &copy).await;
    query_rows(&session, "CREATE TABLE repaired ()").await;

    let promotion = cluster
        .run_command(&["branch", "promote", "shop", "copy"])
        .await;
    assert_eq!(promotion["url"], main.url);
    assert!(session.batch_execute("TABLE repaired").await.is_err());
    query_rows(&main.connect_client().await, "TABLE repaired").await;
    let previous = Branch::from(promotion["previous"].clone());
    let successor = cluster.create_branch(&main, "copy").await;
    let branches = [main, previous, restored, successor];
    assert_passwords_are_separate(&branches).await;
    for branch in &branches {
        assert_password_is_refused(branch, &copy).await;
    }
}

pub struct TokenClient<'a> {
    cluster: &'a TestCluster,
    token: String,
}

impl<'a> TokenClient<'a> {
    pub async fn create_token(cluster: &'a TestCluster, scope: &str) -> Self {
        let command = ["tenant", "create-token", "shop", "--scope", scope];
        let response = cluster.run_command(&command).await;
        assert_eq!(response["scope"], scope);
        Self::from_response(cluster, &response)
    }

    pub fn from_response(cluster: &'a TestCluster, response: &Value) -> Self {
        let token = response["token"].as_str().unwrap().to_owned();
        Self { cluster, token }
    }

    /// Every request has the same idempotency key, so an equal request is a retry.
    pub async fn expect_status(
        &self,
        expected: u16,
        method: &str,
        path: &str,
        body: Value,
    ) -> Value {
        let path = format!("/v1/tenants/shop/{path}");
        let request = build_request(self.cluster, method, &path, Some(&self.token));
        let request = request.header("idempotency-key", "key").json(&body);
        let (status, response) = send_request(request).await;
        assert_eq!(status, expected, "{method} {path}: {response}");
        response
    }

    pub async fn read_stream(&self, operation: &str, body: Value) -> String {
        let path = format!("/v1/tenants/shop/{operation}");
        let request = build_request(self.cluster, "POST", &path, Some(&self.token));
        let response = request.json(&body).send().await.unwrap();
        response.error_for_status().unwrap().text().await.unwrap()
    }

    async fn list_branch_names(&self) -> Vec<String> {
        let list = self.expect_status(200, "GET", "branches", json!({})).await;
        parse_branches(&list)
            .into_iter()
            .map(|branch| branch.name)
            .collect()
    }

    /// Walks the OpenAPI document, so that an operation that is added later is covered too.
    async fn assert_every_operation_is_forbidden(&self, branch: &str) {
        let request = build_request(self.cluster, "GET", "/v1/openapi.json", None);
        let (_, document) = send_request(request).await;
        for (template, operations) in document["paths"].as_object().unwrap() {
            for (method, operation) in operations.as_object().unwrap() {
                let name = operation["operationId"].as_str().unwrap();
                if UNRESTRICTED_OPERATIONS.contains(&name) {
                    continue;
                }
                let branch = if name == "undelete_branch" {
                    "deleted"
                } else {
                    branch
                };
                let path = template
                    .replace("{tenant}", "shop")
                    .replace("{branch}", branch)
                    .replace("/instant", "/instant?at=now");
                let body = match name {
                    "promote_branch" => json!({"replace": "own"}),
                    "compare_branches" => json!({"old_branch": branch, "new_branch": "own"}),
                    "undo_commits" => json!({"branch": branch, "since": "now"}),
                    "get_row_history" => json!({"table": "t", "key": {"id": "1"}}),
                    "upgrade_branch" => json!({"postgres_version": 18}),
                    _ => json!({}),
                };
                let request = build_request(
                    self.cluster,
                    &method.to_uppercase(),
                    &path,
                    Some(&self.token),
                );
                let (status, response) = send_request(request.json(&body)).await;
                assert_eq!(status, 403, "{name} on {branch}: {response}");
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn branch_token_manages_only_the_branches_that_it_created() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let main_session = main.connect_client().await;
    let administrator = TokenClient::create_token(&cluster, "tenant").await;
    let client = TokenClient::create_token(&cluster, "branches").await;
    let other_client = TokenClient::create_token(&cluster, "branches").await;
    for (caller, name, expected) in [
        (&administrator, "staging", 200),
        (&administrator, "deleted", 200),
        (&other_client, "other", 200),
        (&client, "pr-1", 200),
        // The repetition of another caller's request is no retry.
        (&client, "staging", 409),
        (&client, "other", 409),
    ] {
        caller
            .expect_status(expected, "POST", "branches", json!({"name": name}))
            .await;
    }
    cluster
        .run_command(&["branch", "delete", "shop", "deleted"])
        .await;
    for (method, path, body) in [
        ("POST", "restores", json!({"at": "now", "name": "own"})),
        ("POST", "branches", json!({"name": "child", "from": "own"})),
        ("POST", "branches/child/promote", json!({"replace": "own"})),
        ("GET", "branches/own", json!({})),
        ("GET", "branches/own/activity", json!({})),
        ("PUT", "branches/own/expiry", json!({"expires_at": "1 day"})),
        ("POST", "branches/own/compute/restart", json!({})),
        ("POST", "branches/own/compute/suspend", json!({})),
        ("DELETE", "branches/own", json!({})),
        ("POST", "branches/own/undelete", json!({})),
        ("PUT", "branches/pr-1/expiry", json!({})),
    ] {
        client.expect_status(200, method, path, body).await;
    }
    assert_eq!(other_client.list_branch_names().await, ["other"]);

    let names = administrator.list_branch_names().await;
    for branch in ["main", "other"] {
        client.assert_every_operation_is_forbidden(branch).await;
        client
            .expect_status(
                403,
                "POST",
                "branches/pr-1/promote",
                json!({"replace": branch}),
            )
            .await;
    }
    assert_eq!(administrator.list_branch_names().await, names);
    query_rows(&main_session, "SELECT 1").await;
    let copy = Branch::from(
        client
            .expect_status(200, "GET", "branches/pr-1/url", json!({}))
            .await,
    );
    assert_passwords_are_separate(&[main.clone(), copy.clone()]).await;

    let session = copy.connect_client().await;
    for sql in [
        "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (7)",
        "TRUNCATE items",
    ] {
        session.batch_execute(sql).await.unwrap();
    }
    let history = client
        .expect_status(200, "GET", "branches/pr-1/history", json!({}))
        .await;
    let mut events = history["events"].as_array().unwrap().iter();
    let event = events.find(|event| event["kind"].as_str().unwrap().starts_with("truncate"));
    let undo = json!({"branch": "pr-1", "commits": [event.unwrap()["lsn"]], "mode": "apply"});
    let entries = client.read_stream("undo", undo).await;
    assert_eq!(
        query_text(&session, "SELECT count(*) FROM items").await,
        "1",
        "{entries}"
    );
    let diff = json!({"old_branch": "own", "new_branch": "pr-1"});
    assert!(client.read_stream("diff", diff).await.contains("items"));

    administrator
        .expect_status(200, "POST", "branches/pr-1/promote", json!({}))
        .await;
    client.assert_every_operation_is_forbidden("main").await;
    assert!(!client.list_branch_names().await.contains(&main.name));
    assert_password_is_refused(&main, &copy).await;
    // These retries resolve to the promoted branch, whose URL is now that of main.
    client
        .expect_status(403, "POST", "branches", json!({"name": "pr-1"}))
        .await;
    client
        .expect_status(403, "PUT", "branches/pr-1/expiry", json!({}))
        .await;
}
