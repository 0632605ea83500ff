//! The API tokens that reach one tenant.

use crate::Controller;
use catalog::{OperationId, TokenHash, TokenScope};
use control_protocol::{Storage, error::Result, records::RECORD_AGE_MAX};

const TOKEN_SECRET_BYTES: usize = 20;

pub fn hash_token(token: &str) -> blake3::Hash {
    blake3::hash(token.as_bytes())
}

pub fn format_token_id(hash: TokenHash) -> String {
    blake3::Hash::from(hash).to_hex()[..16].to_owned()
}

/// The secret is derived from `operation`, so a repeated request returns the same token.
///
/// `caller_hash` is the hash of the caller's own token, or `None` for the operator.
pub async fn create_token(
    controller: &Controller,
    name: &str,
    scope: TokenScope,
    operation: OperationId,
    caller_hash: Option<TokenHash>,
) -> Result<String> {
    let tenant = controller.get_current_tenant(name).await?;
    let token = {
        let key = blake3::derive_key(
            "bunting tenant token",
            controller
                .options
                .node
                .cluster_secret
                .expose_value()
                .as_bytes(),
        );
        let input = format!(
            "{:?}",
            (tenant.id, tenant.token_generation, scope, operation)
        );
        format!(
            "{name}.{}",
            &blake3::keyed_hash(&key, input.as_bytes()).to_hex()[..2 * TOKEN_SECRET_BYTES]
        )
    };
    let (hash, generation) = (*hash_token(&token).as_bytes(), tenant.token_generation);
    let update = controller.catalog.update_tenant(&tenant, move |record| {
        record.add_token(hash, scope, generation, caller_hash)
    });
    update.await?;
    Ok(token)
}

/// Returns once no controller accepts any of the tenant's tokens.
pub async fn revoke_tokens(
    controller: &Controller,
    name: &str,
    operation: OperationId,
) -> Result<()> {
    let tenant = controller.get_current_tenant(name).await?;
    let update = controller.update_once(&tenant, operation, None, |record| {
        record.revoke_tokens();
        Ok(())
    });
    update.await?;
    tokio::time::sleep(RECORD_AGE_MAX).await;
    Ok(())
}
