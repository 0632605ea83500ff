//! Applies deltas, for reads and for compaction.

use crate::key::{self, Kind};
use crate::{TemplateState, directory, history, slru, transaction_buckets};
use anyhow::{Context, Result, bail};
use bytes::Bytes;
use layers::{Delta, Materializer};
use pg_redo::Page;
use std::{ops::RangeInclusive, sync::Arc};
use types::{Key, PAGE_BYTES, ShardId};

pub struct PostgresMaterializer {
    pub template: Arc<TemplateState>,
    pub shard: ShardId,
}

impl Materializer for PostgresMaterializer {
    fn materialize(&self, key: Key, base: Option<&[u8]>, deltas: &[Delta<'_>]) -> Result<Bytes> {
        let base = base.unwrap_or_default();
        let values = deltas.iter().map(|delta| delta.value);
        let image = match Kind::from_key(key) {
            Some(Kind::RelationPage) => fold_page(base, deltas, |page, delta| {
                Ok(pg_redo::apply_delta(
                    page,
                    key.0 as u32,
                    delta.lsn,
                    delta.value,
                )?)
            })?,
            Some(Kind::SlruPage) => fold_page(base, deltas, |page, delta| {
                slru::apply_delta(page, delta.value)
            })?,
            _ if key == key::SLOTS => crate::slot_table::apply_deltas(base, values)?,
            _ if key == key::RUNNING_STATE => crate::running_state::apply_deltas(base, values)?,
            Some(Kind::Directory) => directory::apply_deltas(base, values)?,
            Some(Kind::Activity) => history::merge_activity([base].into_iter().chain(values))?,
            Some(Kind::TransactionBucket) => {
                transaction_buckets::merge_buckets([base].into_iter().chain(values))?
            }
            Some(Kind::History | Kind::ChangeIndex) => history::merge_history(
                key,
                Vec::from_iter([base].into_iter().chain(values)).concat(),
            )?,
            Some(Kind::CommitIndex) => Vec::from_iter([base].into_iter().chain(values)).concat(),
            Some(Kind::Databases | Kind::RecordIndex) | None => bail!("the key has no deltas"),
        };
        #[cfg(debug_assertions)]
        let image = apply_planted_bug(image);
        Ok(image.into())
    }

    fn read_template(&self, key: Key) -> Option<Bytes> {
        self.template.get_value(key).cloned()
    }

    fn overlaps_template(&self, keys: RangeInclusive<Key>) -> bool {
        self.template.has_any_value(keys)
    }

    fn is_cacheable(&self, key: Key) -> bool {
        self.is_page(key)
    }

    fn is_page(&self, key: Key) -> bool {
        matches!(
            Kind::from_key(key),
            Some(Kind::RelationPage | Kind::SlruPage)
        )
    }

    fn retains_key(&self, key: Key) -> bool {
        key::is_owned(key, self.shard)
    }
}

/// Makes a debug build act as a release with a redo bug, which zeroes the text in
/// `BUNTING_PLANTED_REDO_BUG` wherever a replayed page has it.
#[cfg(debug_assertions)]
fn apply_planted_bug(mut image: Vec<u8>) -> Vec<u8> {
    static TEXT: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("BUNTING_PLANTED_REDO_BUG").unwrap_or_default());
    while !TEXT.is_empty()
        && let Some(offset) = image
            .windows(TEXT.len())
            .position(|it| it == TEXT.as_bytes())
    {
        image[offset..][..TEXT.len()].fill(0);
    }
    image
}

/// An empty `base` is a page of zeros.
fn fold_page(
    base: &[u8],
    deltas: &[Delta<'_>],
    apply_delta: impl Fn(&mut Page, &Delta<'_>) -> Result<()>,
) -> Result<Vec<u8>> {
    let mut image = if base.is_empty() {
        vec![0; PAGE_BYTES]
    } else {
        base.to_vec()
    };
    let page = image
        .as_mut_array()
        .with_context(|| format!("a page has {} bytes", base.len()))?;
    for delta in deltas {
        apply_delta(page, delta).with_context(|| format!("the delta at {}", delta.lsn))?;
    }
    Ok(image)
}
