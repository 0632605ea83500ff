//! Lets a long request notice the revocation of its token before that revocation returns.

use crate::{Controller, tokens::read_token_record};
use boot_clock::BootInstant;
use catalog::{Refusal, TokenHash};
use control_protocol::{error::Result, records::RECORD_AGE_MAX};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

/// Bounds the age of the record, and then that of the confirmation. A revocation waits for `RECORD_AGE_MAX`,
/// which leaves half of that for the step that follows a check.
const CHECK_INTERVAL: Duration = RECORD_AGE_MAX.checked_div(4).unwrap();

pub struct TokenWatch {
    controller: Arc<Controller>,
    tenant_name: String,
    token_hash: TokenHash,
    confirmed_at: Mutex<Option<BootInstant>>,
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
            confirmed_at: Mutex::default(),
        }
    }

    async fn is_valid(&self) -> Result<bool> {
        let confirmed_at = *self.confirmed_at.lock();
        if confirmed_at.is_some_and(|time| time.elapsed() < CHECK_INTERVAL) {
            return Ok(true);
        }
        let (name, hash) = (&self.tenant_name, &self.token_hash);
        let is_valid = is_token_valid(&self.controller, name, hash, CHECK_INTERVAL).await?;
        *self.confirmed_at.lock() = is_valid.then(BootInstant::now);
        Ok(is_valid)
    }

    /// Fails if the token is revoked, or if nothing confirms it.
    pub async fn check_token(&self) -> Result<()> {
        let is_valid = self.is_valid().await?;
        Ok(is_valid.then_some(()).ok_or(Refusal::RevokedToken)?)
    }

    pub async fn wait_for_revocation(&self) {
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            if matches!(self.is_valid().await, Ok(false)) {
                return;
            }
        }
    }
}
