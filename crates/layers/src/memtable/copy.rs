//! A copy of many keys, whose values are read only when a read or the flush needs them.
//!
//! Invariant: `source_lsn` stays readable. It is at or above the durable LSN until the flush is
//! published, and the horizon never passes the durable LSN.

use std::sync::Weak;

use futures::future::BoxFuture;
use types::{Key, Lsn};

use crate::branch::BranchCore;
use crate::chain::{Chain, encode_version};
use crate::key_ranges::KeySet;
use crate::run::Access;
use crate::{Error, Result, VersionKind};

#[derive(Clone, Debug)]
pub(crate) struct KeyMapping {
    pub targets: KeySet,
    /// A target minus its source, with wraparound.
    pub offset: u128,
}

/// At `lsn`, each target has the value that its source has at `source_lsn`.
pub(crate) struct DeferredCopy {
    pub branch: Weak<BranchCore>,
    pub mapping: KeyMapping,
    pub source_lsn: Lsn,
    pub lsn: Lsn,
}

impl DeferredCopy {
    /// Returns an image for each target among `keys` whose source has a value.
    pub fn read_images(
        &self,
        keys: impl Iterator<Item = Key>,
        access: Access,
    ) -> BoxFuture<'_, Result<Vec<Chain>>> {
        let KeyMapping { targets, offset } = &self.mapping;
        let targets: Vec<Key> = keys.filter(|key| targets.contains_key(*key)).collect();
        let sources = Vec::from_iter(targets.iter().map(|key| Key(key.0.wrapping_sub(*offset))));
        Box::pin(async move {
            if targets.is_empty() {
                return Ok(Vec::new());
            }
            let branch = self.branch.upgrade();
            let branch =
                branch.ok_or_else(|| Error::Unavailable("the branch was dropped".into()))?;
            let view = branch.build_internal_view(self.source_lsn).await?;
            let values = view.read_values(&sources, access).await?;
            let mut chains = Vec::with_capacity(targets.len());
            for (key, value) in targets.into_iter().zip(values) {
                if let Some(value) = value? {
                    let mut bytes = Vec::new();
                    encode_version(&mut bytes, 0, &value);
                    chains.push(Chain {
                        key,
                        first_lsn: self.lsn,
                        kind: VersionKind::Image,
                        bytes: bytes.into(),
                        stored_block: None,
                    });
                }
            }
            Ok(chains)
        })
    }
}
