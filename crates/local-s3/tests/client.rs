//! `ObjectClient` against the local store, over real sockets and with each injected fault.

use std::num::NonZeroUsize;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use local_s3::{AdminClient, FaultRule, Method, Options, Server};
use object_client::{CasOutcome, Error, ObjectClient, ObjectStoreOptions};
use rand::RngCore;
use tempfile::TempDir;
use tokio::task::JoinSet;

struct Store {
    directory: TempDir,
    options: ObjectStoreOptions,
    client: ObjectClient,
    admin: AdminClient,
    servers: JoinSet<anyhow::Result<()>>,
}

impl Store {
    fn start(partition_count: usize) -> Self {
        Self::start_in(TempDir::new().unwrap(), partition_count)
    }

    fn start_in(directory: TempDir, partition_count: usize) -> Self {
        let mut servers = JoinSet::new();
        let mut endpoints = Vec::new();
        for index in 0..partition_count {
            let server = bind_server(&directory.path().join(index.to_string()));
            endpoints.push(format!("http://{}", server.get_address().unwrap()));
            servers.spawn(server.serve_requests());
        }
        let options = ObjectStoreOptions::new(endpoints.clone(), "id", "secret");
        Self {
            directory,
            client: ObjectClient::new(&options).unwrap(),
            admin: AdminClient::new(endpoints, "secret").unwrap(),
            options,
            servers,
        }
    }

    async fn inject_fault(&self, configure: impl FnOnce(&mut FaultRule)) {
        let mut rule = FaultRule::default();
        configure(&mut rule);
        self.admin.inject_faults(&rule).await.unwrap();
    }

    async fn list_keys(&self, prefix: &str, start_after: Option<&str>) -> Vec<String> {
        let objects = self.client.list_page(prefix, start_after, usize::MAX).await;
        objects.unwrap().into_iter().map(|info| info.key).collect()
    }
}

fn bind_server(data_directory: &Path) -> Server {
    Server::bind(Options {
        listen: ([127, 0, 0, 1], 0).into(),
        data_directory: data_directory.to_owned(),
        bucket: "bunting".into(),
        access_key_id: "id".into(),
        secret_access_key: "secret".into(),
    })
    .unwrap()
}

fn generate_bytes(byte_count: usize) -> Bytes {
    let mut bytes = vec![0; byte_count];
    rand::rng().fill_bytes(&mut bytes);
    bytes.into()
}

#[tokio::test(flavor = "multi_thread")]
async fn objects_and_versions_survive_a_restart() {
    let mut store = Store::start(1);
    let mut expected = Vec::new();
    for size in [0, 1, 300_000, 9_000_000] {
        let (key, bytes) = (format!("a/{size}"), generate_bytes(size));
        let outcome = store.client.compare_and_swap(&key, None, bytes.clone());
        let CasOutcome::Written(version) = outcome.await.unwrap() else {
            panic!("cannot create {key}");
        };
        expected.push((key, bytes, version));
    }
    store.servers.shutdown().await;
    // The directory lock is released when the last connection's task has ended.
    let lock = std::fs::File::open(store.directory.path().join("0/lock")).unwrap();
    lock.lock().unwrap();
    drop(lock);
    let store = Store::start_in(store.directory, 1);
    for (key, bytes, version) in expected {
        let object = store.client.get_object(&key).await.unwrap().unwrap();
        assert!(object.bytes == bytes && object.version == version);
        let (start, size) = (bytes.len() / 3, bytes.len() as u64);
        let range = store.client.get_range(&key, start as u64..size).await;
        assert!(range.unwrap() == bytes.slice(start..));
        let result = store.client.get_range(&key, size..size + 1).await;
        assert!(
            matches!(result, Err(Error::OutOfRange { .. })),
            "{result:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn listing_is_complete_and_ordered_across_pages_and_partitions() {
    let store = Store::start(3);
    let names = [
        "a",
        "a/b",
        "a-b",
        "a.object/c",
        "a0",
        "a/b/c/d",
        "x y+%&<z>",
        "é",
        "b/c/d",
    ];
    let mut keys: Vec<String> = names.iter().map(|name| format!("p/{name}")).collect();
    keys.extend((0..30).map(|index| format!("p/n/{index}")));
    keys.sort();
    let all_keys = keys.iter().map(String::as_str).chain(["p", "pq/outside"]);
    let puts = all_keys.map(|key| store.client.put_immutable(key, key.to_owned().into()));
    try_join_all(puts).await.unwrap();
    store
        .inject_fault(|rule| rule.list_page_size = NonZeroUsize::new(2))
        .await;
    assert_eq!(store.list_keys("p/", None).await, keys);
    assert_eq!(store.list_keys("p/a/b", None).await, ["p/a/b/c/d"]);
    for (index, key) in keys.iter().enumerate().take(7) {
        assert_eq!(store.list_keys("p", Some(key)).await, keys[index + 1..]);
    }
    assert_eq!(store.client.delete_prefix("p").await.unwrap(), keys.len());
    assert_eq!(store.list_keys("", None).await, ["p", "pq/outside"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn listing_and_deletion_go_past_1000_keys() {
    let store = Store::start(1);
    let keys: Vec<String> = (0..2100).map(|index| format!("p/{index:04}")).collect();
    let puts = keys
        .iter()
        .map(|key| store.client.put_object(key, Bytes::new()));
    try_join_all(puts).await.unwrap();
    assert_eq!(store.list_keys("p", None).await, keys);
    assert_eq!(store.client.delete_prefix("p").await.unwrap(), keys.len());
    assert_eq!(store.client.list_objects("").await.unwrap(), []);
}

/// Each writer appends its operation IDs to one object. Every `Written` must be in the final
/// content exactly once, and no `Conflict` may be.
#[tokio::test(flavor = "multi_thread")]
async fn compare_and_swap_outcomes_are_true_under_every_fault() {
    let store = Store::start(1);
    store
        .client
        .put_object("record", Bytes::new())
        .await
        .unwrap();
    let inject = store.inject_fault(|rule| {
        (rule.error_rate, rule.throttle_rate, rule.conflict_rate) = (0.1, 0.1, 0.1);
        (rule.lost_response_rate, rule.delayed_write_rate) = (0.2, 0.2);
        rule.write_delay_ms = Some(40);
    });
    inject.await;
    let client = &store.client;
    let writers = (0..4).map(|writer| async move {
        let mut outcomes = Vec::new();
        for index in 0..40 {
            let id = format!("<{writer}.{index}>");
            let object = client.get_object("record").await.unwrap().unwrap();
            let bytes = [&object.bytes, id.as_bytes()].concat().into();
            let outcome = client.compare_and_swap("record", Some(&object.version), bytes);
            outcomes.push((id, outcome.await.unwrap()));
        }
        outcomes
    });
    let outcomes = join_all(writers).await.concat();
    let content = client.get_object("record").await.unwrap().unwrap().bytes;
    let content = std::str::from_utf8(&content).unwrap();
    assert!(!content.is_empty());
    for (id, outcome) in outcomes {
        let expected_counts = match outcome {
            CasOutcome::Written(_) => 1..=1,
            CasOutcome::Conflict => 0..=0,
            CasOutcome::Indeterminate => 0..=1,
        };
        assert!(
            expected_counts.contains(&content.matches(&id).count()),
            "{id}: {outcome:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn own_write_with_a_lost_response_is_reported_as_written() {
    let store = Store::start(1);
    let inject = store
        .inject_fault(|rule| (rule.method, rule.lost_response_rate) = (Some(Method::Put), 0.7));
    inject.await;
    let client = &store.client;
    let creations = (0..30).map(|index| async move {
        let key = format!("key/{index}");
        client
            .compare_and_swap(&key, None, "x".into())
            .await
            .unwrap()
    });
    for outcome in join_all(creations).await {
        assert_ne!(outcome, CasOutcome::Conflict);
    }
    assert_eq!(store.list_keys("key", None).await.len(), 30);
}

#[tokio::test(flavor = "multi_thread")]
async fn status_409_is_retried_and_never_read_as_an_existing_key() {
    let store = Store::start(1);
    store.inject_fault(|rule| rule.conflict_rate = 0.6).await;
    let client = &store.client;
    let creations = (0..30).map(|index| async move {
        let key = format!("key/{index}");
        client
            .compare_and_swap(&key, None, "x".into())
            .await
            .unwrap()
    });
    for outcome in join_all(creations).await {
        assert!(matches!(outcome, CasOutcome::Written(_)), "{outcome:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn outage_is_selective_and_never_read_as_absence() {
    let store = Store::start(1);
    store
        .inject_fault(|rule| (rule.prefix, rule.outage) = (Some("log/".into()), true))
        .await;
    let client = store.client.with_timeout(Duration::from_millis(500));
    assert!(matches!(
        client.get_object("log/a").await,
        Err(Error::Unavailable { .. })
    ));
    assert!(matches!(
        client.head_object("log/a").await,
        Err(Error::Unavailable { .. })
    ));
    assert!(matches!(
        client.list_objects("log").await,
        Err(Error::Unavailable { .. })
    ));
    let outcome = client.compare_and_swap("log/a", None, "x".into()).await;
    assert_eq!(outcome.unwrap(), CasOutcome::Indeterminate);
    assert_eq!(store.client.get_object("layers/a").await.unwrap(), None);
    let statistics = store.admin.get_statistics().await.unwrap();
    assert!(statistics.sum_by(None, Some("log"), |counter| counter.fault_count) > 0);
    assert_eq!(
        statistics.sum_by(None, Some("layers"), |counter| counter.fault_count),
        0
    );
    store.admin.clear_faults().await.unwrap();
    store
        .client
        .put_immutable("log/b", "x".into())
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn transfer_is_no_faster_than_the_profile() {
    let store = Store::start(1);
    store.inject_fault(|rule| rule.latency_ms = Some(100)).await;
    let bytes = generate_bytes(20_000_000);
    let started_at = Instant::now();
    store.client.put_immutable("key", bytes).await.unwrap();
    assert!(started_at.elapsed() >= Duration::from_millis(300));
    let started_at = Instant::now();
    store.client.get_range("key", 0..2_000_000).await.unwrap();
    assert!(started_at.elapsed() >= Duration::from_millis(120));
}

#[tokio::test(flavor = "multi_thread")]
async fn status_404_without_no_such_key_is_not_absence() {
    let store = Store::start(1);
    store.client.put_object("key", "x".into()).await.unwrap();
    let version = store
        .client
        .get_object("key")
        .await
        .unwrap()
        .unwrap()
        .version;
    assert_eq!(store.client.head_object("absent").await.unwrap(), None);
    store.inject_fault(|rule| rule.misroute_rate = 1.0).await;
    let client = store.client.with_timeout(Duration::from_millis(500));
    let results = [
        client.get_object("key").await.map(drop),
        client.get_range("key", 0..1).await.map(drop),
        client.head_object("key").await.map(drop),
        client.list_objects("").await.map(drop),
        client.delete_object("key").await,
    ];
    for result in results {
        assert!(
            matches!(result, Err(Error::Unavailable { .. })),
            "{result:?}"
        );
    }
    let outcome = client.compare_and_swap("key", Some(&version), "y".into());
    assert_eq!(outcome.await.unwrap(), CasOutcome::Indeterminate);
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_credentials_and_bucket_are_rejected() {
    let store = Store::start(1);
    let mut variants = [(); 3].map(|()| store.options.clone());
    variants[0].access_key_id = "other".into();
    variants[1].secret_access_key = "other".into();
    variants[2].bucket = "other".into();
    for options in variants {
        let client = ObjectClient::new(&options).unwrap();
        assert!(matches!(
            client.get_object("key").await,
            Err(Error::Rejected { .. })
        ));
        assert!(matches!(
            client.put_object("key", "x".into()).await,
            Err(Error::Rejected { .. })
        ));
    }
    let admin = AdminClient::new(store.options.endpoints.clone(), "other").unwrap();
    assert!(admin.clear_faults().await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn store_that_ignores_preconditions_fails_the_check() {
    let store = Store::start(1);
    store.client.check_conditional_writes().await.unwrap();
    store
        .inject_fault(|rule| rule.ignore_preconditions = true)
        .await;
    let error = store.client.check_conditional_writes().await.unwrap_err();
    assert!(
        error
            .to_string()
            .contains("does not support conditional writes"),
        "{error}"
    );
    assert_eq!(store.client.list_objects("").await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn listing_of_a_large_directory_follows_later_writes() {
    let store = Store::start(1);
    store.inject_fault(|rule| rule.latency_ms = Some(0)).await;
    let mut keys = Vec::from_iter((0..2100).map(|index| format!("p/{index:04}")));
    let directory = store.directory.path().join("0");
    store
        .client
        .put_object(&keys[0], Bytes::new())
        .await
        .unwrap();
    for key in &keys {
        std::fs::write(local_s3::get_object_path(&directory, key), "").unwrap();
    }
    assert_eq!(store.list_keys("p", None).await, keys);
    store
        .client
        .delete_object(&keys.remove(1500))
        .await
        .unwrap();
    for key in ["p/1500a", "p/1500b/c"] {
        store.client.put_object(key, Bytes::new()).await.unwrap();
        keys.push(key.to_owned());
        keys.sort();
        assert_eq!(store.list_keys("p", Some("p/0999")).await, keys[1000..]);
    }
}
