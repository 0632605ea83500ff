//! The API tokens that reach one tenant.

use crate::Controller;
use catalog::{ClientRequest, Refusal, TokenHash, TokenScope};
use control_protocol::{error::Result, records::RECORD_AGE_MAX};

const TOKEN_SECRET_BYTES: usize = 20;

pub fn hash_token(token: &str) -> blake3::Hash {
    blake3::hash(token.as_bytes())
}

pub fn format_token_id(hash: TokenHash) -> String {
    blake3::Hash::from(hash).to_hex()[..16].to_owned()
}

/// The secret is derived from `request.operation`, so a repeated request returns the same token.
pub async fn create_token(
    controller: &Controller,
    name: &str,
    scope: TokenScope,
    request: ClientRequest,
) -> Result<String> {
    let tenant = controller.read_expected_tenant(name, &request).await?;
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
            (tenant.id, tenant.token_generation, scope, request.operation)
        );
        format!(
            "{name}.{}",
            &blake3::keyed_hash(&key, input.as_bytes()).to_hex()[..2 * TOKEN_SECRET_BYTES]
        )
    };
    let (hash, generation) = (*hash_token(&token).as_bytes(), tenant.token_generation);
    let update = controller.update_once(&tenant, request, None, move |record| {
        record.add_token(hash, scope, generation)
    });
    if !update.await?.tokens.contains_key(&hash) {
        return Err(Refusal::RemovedResult { subject: "token" }.into());
    }
    Ok(token)
}

/// Returns once no controller accepts any of the tenant's tokens.
pub async fn revoke_tokens(
    controller: &Controller,
    name: &str,
    request: ClientRequest,
) -> Result<()> {
    let tenant = controller.read_expected_tenant(name, &request).await?;
    let update = controller.update_once(&tenant, request, None, |record| {
        record.revoke_tokens();
        Ok(())
    });
    update.await?;
    tokio::time::sleep(RECORD_AGE_MAX).await;
    Ok(())
}
