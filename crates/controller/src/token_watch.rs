//! Lets a long request notice the revocation of its token before that revocation returns.

use crate::{Controller, tokens::read_token_record};
use boot_clock::BootInstant;
use catalog::{Refusal, TokenHash};
use control_protocol::{error::Result, records::RECORD_AGE_MAX};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

/// Also bounds the age of the record at the start of a check.
const CHECK_INTERVAL: Duration = RECORD_AGE_MAX.checked_div(4).unwrap();
/// From the start of a check. With `CHECK_INTERVAL`, it is below the `RECORD_AGE_MAX` for which a revocation waits.
const CONFIRMATION_DURATION: Duration = RECORD_AGE_MAX.checked_div(2).unwrap();

pub struct TokenWatch {
    controller: Arc<Controller>,
    tenant_name: String,
    token_hash: TokenHash,
    confirmation: Confirmation,
}

/// When the last check that found the token valid has started. A pause can precede its end.
#[derive(Default)]
struct Confirmation(Mutex<Option<BootInstant>>);

impl Confirmation {
    fn is_current(&self) -> bool {
        (self.0.lock()).is_some_and(|time| time.elapsed() < CONFIRMATION_DURATION)
    }

    async fn record_check(&self, check: impl Future<Output = Result<bool>>) -> Result<bool> {
        let started_at = BootInstant::now();
        let is_valid = check.await?;
        *self.0.lock() = is_valid.then_some(started_at);
        Ok(is_valid)
    }
}

/// Returns whether a record that is younger than `age_max` has the token.
pub async fn is_token_valid(
    controller: &Controller,
    tenant_name: &str,
    token_hash: &TokenHash,
    age_max: Duration,
) -> Result<bool> {
    match read_token_record(controller, tenant_name, age_max).await {
        Err(catalog::Error::Refused(_)) => Ok(false),
        tenant => Ok(tenant?.tokens.contains_key(token_hash)),
    }
}

impl TokenWatch {
    pub fn new(controller: Arc<Controller>, tenant_name: String, token_hash: TokenHash) -> Self {
        Self {
            controller,
            tenant_name,
            token_hash,
            confirmation: Confirmation::default(),
        }
    }

    pub fn get_hash(&self) -> TokenHash {
        self.token_hash
    }

    async fn read_validity(&self) -> Result<bool> {
        let (name, hash) = (&self.tenant_name, &self.token_hash);
        let read = is_token_valid(&self.controller, name, hash, CHECK_INTERVAL);
        self.confirmation.record_check(read).await
    }

    /// Succeeds only if no revocation of the token had returned before the call.
    pub async fn check_token(&self) -> Result<()> {
        let is_valid = self.confirmation.is_current() || self.read_validity().await?;
        Ok(is_valid.then_some(()).ok_or(Refusal::RevokedToken)?)
    }

    pub async fn wait_for_revocation(&self) {
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            if matches!(self.read_validity().await, Ok(false)) {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn check_that_outlasts_a_revocation_confirms_no_later_call() {
        let confirmation = Confirmation::default();
        let paused_check = async {
            tokio::time::sleep(RECORD_AGE_MAX).await;
            Ok(true)
        };
        assert!(confirmation.record_check(paused_check).await.unwrap());
        assert!(!confirmation.is_current());
    }
}
