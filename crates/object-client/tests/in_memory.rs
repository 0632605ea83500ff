//! The client's contract on an in-memory store. Tests with injected faults are in `local-s3`.

use bytes::Bytes;
use object_client::{CasOutcome, Error, ObjectClient};

#[tokio::test]
async fn large_object_is_reassembled_from_parts() {
    let client = ObjectClient::in_memory();
    let bytes: Bytes = (0..7_000_000).map(|_| rand::random::<u8>()).collect();
    // Spawning also proves that the futures are `Send`.
    tokio::spawn(async move {
        client.put_immutable("a/b", bytes.clone()).await.unwrap();
        assert_eq!(
            client.get_object("a/b").await.unwrap().unwrap().bytes,
            bytes
        );
        let range = client.get_range("a/b", 5..6_000_000).await.unwrap();
        assert_eq!(range, bytes.slice(5..6_000_000));
        for range in [6_999_999..7_000_001, 7_000_000..7_000_001] {
            let result = client.get_range("a/b", range).await;
            assert!(matches!(result, Err(Error::OutOfRange { .. })));
        }
        client.check_conditional_writes().await.unwrap();
        assert_eq!(client.delete_prefix("a").await.unwrap(), 1);
        assert_eq!(client.head_object("a/b").await.unwrap(), None);
        assert_eq!(client.get_object("a/b").await.unwrap(), None);
    })
    .await
    .unwrap();
}

#[tokio::test]
async fn immutable_object_accepts_only_its_own_content() {
    let client = ObjectClient::in_memory();
    client.put_immutable("key", "one".into()).await.unwrap();
    client.put_immutable("key", "one".into()).await.unwrap();
    let result = client.put_immutable("key", "two".into()).await;
    assert!(matches!(result, Err(Error::AlreadyExists { .. })));
    let outcome = client.compare_and_swap("key", None, "one".into()).await;
    assert_eq!(outcome.unwrap(), CasOutcome::Conflict);
}
