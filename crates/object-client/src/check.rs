//! The start-up check that the store enforces preconditions.

use bytes::Bytes;

use crate::request::{Method, Request};
use crate::write::put_conditional;
use crate::{CasOutcome, Error, ObjectClient, Result, Version, parse_key};

/// A step with an unknown outcome proves nothing, so the check starts again with a new key.
const CHECK_ATTEMPTS_MAX: usize = 20;
/// On a store that ignores preconditions, a late duplicate would bring the deleted key back.
const IS_HEDGED: bool = false;

impl ObjectClient {
    /// Fails with [`Error::Configuration`] if the store ignores or mishandles `If-None-Match` or
    /// `If-Match`. On such a store, concurrent catalog and manifest writes would be lost silently.
    pub async fn check_conditional_writes(&self) -> Result<()> {
        for _ in 0..CHECK_ATTEMPTS_MAX {
            let key = format!("checks/{:032x}", rand::random::<u128>());
            // Gives an unreachable store or wrong credentials their own error.
            self.get_object(&key).await?;
            let verdict = self.probe_preconditions(&key).await;
            self.delete_object(&key).await?;
            match verdict {
                Ok(()) => return Ok(()),
                Err(Failure::Inconclusive) => continue,
                Err(Failure::Error(error)) => return Err(error),
            }
        }
        Err(Error::Configuration(format!(
            "the check of conditional writes was inconclusive {CHECK_ATTEMPTS_MAX} times"
        )))
    }

    async fn probe_preconditions(&self, key: &str) -> Result<(), Failure> {
        let first = self.expect_written(key, None, "first").await?;
        self.expect_written(key, Some(&first), "second").await?;
        // Both must finish, because a cancelled write could land after the key's deletion.
        let (creation, update) = tokio::join!(
            self.expect_refused(key, None, "If-None-Match: * on an existing key"),
            self.expect_refused(key, Some(&first), "If-Match with an outdated ETag"),
        );
        creation.and(update)?;
        match self.get_object(key).await? {
            Some(object) if object.bytes == "second" => Ok(()),
            _ => Err(report_defect("a refused write changed the object")),
        }
    }

    async fn expect_written(
        &self,
        key: &str,
        expected: Option<&Version>,
        body: &'static str,
    ) -> Result<Version, Failure> {
        match self
            .swap_object(key, expected, body.into(), IS_HEDGED, &|| true)
            .await?
        {
            CasOutcome::Written(version) => Ok(version),
            CasOutcome::Conflict => Err(report_defect("it refused a true precondition")),
            CasOutcome::Indeterminate => Err(Failure::Inconclusive),
        }
    }

    async fn expect_refused(
        &self,
        key: &str,
        expected: Option<&Version>,
        precondition: &'static str,
    ) -> Result<(), Failure> {
        let body = Bytes::from(precondition);
        let path = parse_key(key)?;
        let request = Request {
            is_hedged: IS_HEDGED,
            ..self.start_request(Method::Put, &path)
        };
        // A write without a response is an error here, because it shows no refusal.
        match put_conditional(request, &body, expected, &|| true).await? {
            Ok(_) => Err(report_defect(&format!("it accepted {precondition}"))),
            // The final read shows whether an earlier attempt took effect.
            Err(_) => Ok(()),
        }
    }
}

enum Failure {
    Inconclusive,
    Error(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Error(error)
    }
}

fn report_defect(defect: &str) -> Failure {
    Failure::Error(Error::Configuration(format!(
        "the store does not support conditional writes: {defect}"
    )))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ObjectStoreOptions;
    use std::{net::TcpListener, time::Duration};

    #[tokio::test]
    async fn write_without_a_response_is_no_refusal() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let client = ObjectClient::new(&ObjectStoreOptions::new(vec![endpoint], "id", "secret"));
        let client = client.unwrap().with_timeout(Duration::from_millis(50));
        assert!(matches!(
            client.expect_refused("key", None, "If-None-Match").await,
            Err(Failure::Error(Error::Unavailable { .. }))
        ));
    }
}
