//! Tests a bucket against each behaviour of S3 that Bunting relies on.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};

use crate::{CasOutcome, Error, ObjectClient, Result};

const WRITER_COUNT: usize = 8;
const ROUND_COUNT: usize = 10;
/// More than one page of a listing, and more than one batch of deletions.
const LISTED_KEY_COUNT: usize = 1100;
const CONCURRENT_WRITES_MAX: usize = 64;
/// More than the largest object of the archive.
const LARGE_OBJECT_BYTES: usize = 20 << 20;
/// Beyond the rounding to seconds.
const CLOCK_ERROR_MAX: Duration = Duration::from_secs(2);

#[derive(Debug, serde::Serialize)]
pub struct AssumptionResult {
    pub assumption: &'static str,
    /// `None` if the assumption holds.
    pub failure: Option<String>,
}

fn require_condition(is_met: bool, failure: &str) -> Result<()> {
    let create_error = || Error::Configuration(failure.to_owned());
    is_met.then_some(()).ok_or_else(create_error)
}

impl ObjectClient {
    /// Writes only under `checks/`, and deletes what it has written. Fails if the bucket cannot be read.
    pub async fn check_assumptions(&self) -> Result<Vec<AssumptionResult>> {
        let client = self.with_hedging(false);
        // Three segments, so that all keys share a partition.
        let prefix = format!("checks/{:032x}/keys", rand::random::<u128>());
        client.get_object(&prefix).await?;
        let format_key = |name| format!("{prefix}/{name}");
        let results = [
            (
                "PUT enforces If-Match and If-None-Match",
                client.check_conditional_writes().await,
            ),
            (
                "Exactly one of concurrent conditional writes succeeds",
                client.check_races(&format_key("race")).await,
            ),
            (
                "GET, HEAD and LIST see a finished write or deletion",
                client.check_consistency(&format_key("visible")).await,
            ),
            (
                "A large object and its ranges read back",
                client.check_ranges(&format_key("large")).await,
            ),
            (
                "Listings are sorted, paged, and start after any key",
                client.check_listing(&format_key("listed")).await,
            ),
            (
                "Modification times follow this machine's clock",
                client.check_clock(&format_key("clock")).await,
            ),
            (
                "A batch of deletions removes every key",
                client.check_deletion(&prefix).await,
            ),
        ];
        Ok(Vec::from(results.map(|(assumption, result)| {
            AssumptionResult {
                assumption,
                failure: result.err().map(|error| error.to_string()),
            }
        })))
    }

    async fn check_races(&self, key: &str) -> Result<()> {
        let mut version = None;
        for round in 0..ROUND_COUNT {
            let bodies =
                Vec::from_iter((0..WRITER_COUNT).map(|it| Bytes::from(format!("{round}/{it}"))));
            let writes = bodies
                .iter()
                .map(|body| self.compare_and_swap(key, version.as_ref(), body.clone()));
            let outcomes = try_join_all(writes).await?;
            let stored = self.get_object(key).await?;
            let stored = stored.ok_or_else(|| Error::NotFound { key: key.into() })?;
            for (body, outcome) in bodies.iter().zip(outcomes) {
                let is_written = matches!(outcome, CasOutcome::Written(_));
                let is_correct =
                    is_written == (*body == stored.bytes) || outcome == CasOutcome::Indeterminate;
                require_condition(
                    is_correct,
                    "a write's response contradicts the stored object",
                )?;
            }
            require_condition(bodies.contains(&stored.bytes), "no write succeeded")?;
            version = Some(stored.version);
        }
        Ok(())
    }

    async fn check_consistency(&self, prefix: &str) -> Result<()> {
        let key = format!("{prefix}/object");
        for round in 0..3 * ROUND_COUNT {
            // A creation, a replacement and a deletion.
            let expected = (round % 3 != 2).then(|| Bytes::from(vec![0; round + 1]));
            match &expected {
                Some(body) => self.put_object(&key, body.clone()).await?,
                None => self.delete_object(&key).await?,
            }
            let (object, info, listing) = tokio::try_join!(
                self.get_object(&key),
                self.head_object(&key),
                self.list_objects(prefix)
            )?;
            let size = expected.as_ref().map(|body| body.len() as u64);
            require_condition(object.map(|it| it.bytes) == expected, "GET is stale")?;
            require_condition(info.map(|it| it.size) == size, "HEAD is stale")?;
            require_condition(listing.first().map(|it| it.size) == size, "LIST is stale")?;
        }
        Ok(())
    }

    async fn check_ranges(&self, key: &str) -> Result<()> {
        let mut body = vec![0; LARGE_OBJECT_BYTES];
        rand::fill(&mut body[..]);
        let body = Bytes::from(body);
        self.upload_immutable(key, body.clone()).await?;
        for range in [
            0..1,
            4095..70_000,
            body.len() - 1..body.len(),
            0..body.len(),
        ] {
            let bytes = self
                .get_range(key, range.start as u64..range.end as u64)
                .await?;
            require_condition(bytes == body[range], "a range has other bytes")?;
        }
        Ok(())
    }

    async fn check_listing(&self, prefix: &str) -> Result<()> {
        let keys =
            Vec::from_iter((0..LISTED_KEY_COUNT).map(|index| format!("{prefix}/{index:04x}-0")));
        let writes = Vec::from_iter(
            keys.iter()
                .rev()
                .map(|key| self.put_object(key, Bytes::new())),
        );
        stream::iter(writes)
            .buffer_unordered(CONCURRENT_WRITES_MAX)
            .try_collect::<()>()
            .await?;
        let listing = self.list_objects(prefix).await?;
        require_condition(
            listing.iter().map(|it| &it.key).eq(&keys),
            "the listing differs from the keys",
        )?;
        let page = self
            .list_page(prefix, Some(&format!("{}0", keys[9])), 5)
            .await?;
        require_condition(
            page.iter().map(|it| &it.key).eq(&keys[10..15]),
            "start-after is ignored",
        )
    }

    async fn check_clock(&self, key: &str) -> Result<()> {
        let start_time = SystemTime::now();
        self.put_object(key, Bytes::new()).await?;
        let expected = start_time - CLOCK_ERROR_MAX..SystemTime::now() + CLOCK_ERROR_MAX;
        let info = self.head_object(key).await?;
        require_condition(
            info.is_some_and(|it| expected.contains(&it.modified_at)),
            "the clocks differ by over 2 s",
        )
    }

    async fn check_deletion(&self, prefix: &str) -> Result<()> {
        self.delete_prefix(prefix).await?;
        self.delete_object(&format!("{prefix}/absent")).await?;
        require_condition(self.list_objects(prefix).await?.is_empty(), "keys remain")
    }
}
