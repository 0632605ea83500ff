//! A tenant's API tokens and its branches' owner passwords. No I/O.
//!
//! A branch's password is a keyed hash of its seed, so it reveals no other branch's, and a rotation
//! replaces them all by replacing the key.

use crate::{BranchRecord, BranchState, Refusal, TenantRecord};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use types::{BranchId, FormatVersion, Password};

pub(crate) const TOKEN_COUNT_MAX: usize = 100;
const PASSWORD_HEX_DIGIT_COUNT: usize = 32;

pub type TokenHash = [u8; 32];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TokenScope {
    Tenant,
    /// The token creates branches, and manages only those.
    Branches,
    /// Like `Branches`, but it copies only `source` from `start` on, and its own branches.
    CopiesOf {
        source: BranchId,
        start: crate::HistoryStart,
        /// The state at `start` has passed the check for former values. Set from format version 4 on.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_checked: bool,
    },
}

/// Stores the tokens as pairs, because `Format::decode_named` accepts no array as a map's key.
pub(crate) mod token_list {
    use super::{TokenHash, TokenScope};
    use serde::{Deserialize, Deserializer, Serializer};

    type Tokens = std::collections::BTreeMap<TokenHash, TokenScope>;

    pub fn serialize<S: Serializer>(tokens: &Tokens, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(tokens)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Tokens, D::Error> {
        Vec::deserialize(deserializer).map(Tokens::from_iter)
    }
}

/// The branches of one tenant that a request may manage, and whose passwords it may read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Authority {
    Tenant,
    /// The branches whose `manager` is this token of [`TokenScope::Branches`].
    Token(TokenHash),
}

impl Authority {
    pub fn check_branch(self, branch: &BranchRecord) -> Result<&BranchRecord, Refusal> {
        if self != Self::Tenant && self != branch.manager {
            let branch = branch.name.clone();
            return Err(Refusal::ForbiddenBranch { branch });
        }
        Ok(branch)
    }
}

/// Selects a branch's password. It is secret, because clients know the key of a tenant that has not
/// been rotated since format version 1.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PasswordSeed(pub u128);

impl PasswordSeed {
    pub fn generate() -> Self {
        Self(rand::random())
    }
}

impl std::fmt::Debug for PasswordSeed {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("<secret>")
    }
}

impl TenantRecord {
    /// This derivation is part of the stored format: a change would invalidate every issued URL.
    pub fn derive_password(&self, branch: &BranchRecord) -> Password {
        let Some(PasswordSeed(seed)) = branch.password_seed else {
            return self.password_key.clone();
        };
        let key = blake3::derive_key("bunting owner password", self.password_key.0.as_bytes());
        let hash = blake3::keyed_hash(&key, &seed.to_le_bytes());
        Password(hash.to_hex()[..PASSWORD_HEX_DIGIT_COUNT].to_owned())
    }

    pub fn rotate_passwords(&mut self, password_key: &Password, format_version: FormatVersion) {
        self.password_key = password_key.clone();
        for branch in self.branches.values_mut().map(Arc::make_mut) {
            // No client learns the new key, so this seed need not be secret.
            let seed = PasswordSeed(branch.id.0.into());
            branch.password_seed.get_or_insert(seed);
        }
        self.mark_credentials(format_version);
    }

    /// Marks the log of each live branch, so that a writer can tell a spec from before this write.
    /// A deleted branch needs no mark, because such a spec has a revoked writer generation.
    pub fn mark_credentials(&mut self, format_version: FormatVersion) {
        for branch in self.branches.values_mut() {
            if branch.state == BranchState::Live {
                let configuration = &mut Arc::make_mut(branch).log_configuration;
                configuration.raise_credentials_version(self.version + 1, format_version);
            }
        }
    }

    pub fn find_managed_branch(
        &self,
        name: &str,
        authority: Authority,
    ) -> Result<&BranchRecord, Refusal> {
        authority.check_branch(self.find_live_branch(name)?)
    }

    /// A change calls this inside its compare-and-swap, because a promotion can end `authority`.
    pub fn check_authority(&self, id: BranchId, authority: Authority) -> Result<(), Refusal> {
        authority.check_branch(self.get_branch(id)?).map(drop)
    }

    /// Returns `None` unless `hash` is that of a valid token.
    pub fn find_authority(&self, hash: TokenHash) -> Option<Authority> {
        self.tokens.get(&hash).map(|scope| match scope {
            TokenScope::Tenant => Authority::Tenant,
            TokenScope::Branches | TokenScope::CopiesOf { .. } => Authority::Token(hash),
        })
    }

    /// Adds a token that was derived in token generation `generation`.
    pub fn add_token(
        &mut self,
        hash: TokenHash,
        scope: TokenScope,
        generation: u32,
    ) -> Result<(), Refusal> {
        if generation != self.token_generation {
            return Err(Refusal::Outdated);
        }
        if !self.tokens.contains_key(&hash) && self.tokens.len() >= TOKEN_COUNT_MAX {
            let tenant = self.name.clone();
            return Err(Refusal::TooManyTokens { tenant });
        }
        self.tokens.entry(hash).or_insert(scope);
        Ok(())
    }

    /// Also marks the log of each live branch, with a configuration that has the same members.
    pub fn revoke_tokens(&mut self, format_version: FormatVersion) {
        if !self.tokens.is_empty() {
            self.token_generation += 1;
            self.tokens.clear();
            for branch in self.branches.values_mut() {
                if branch.state == BranchState::Live {
                    Arc::make_mut(branch)
                        .log_configuration
                        .increment_generation(format_version);
                }
            }
        }
    }
}
