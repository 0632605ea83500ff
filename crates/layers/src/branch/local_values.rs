//! Reads of single keys from the local caches, and the branch's [`ValueTable`].

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use types::{Key, Lsn};

use super::{Branch, BranchCore};
use crate::cache::{Miss, ReadMode};
use crate::point_read::{PointReader, may_have_changed};
use crate::run::Access;
use crate::value_table::{LocalValue, ValueTable};
use crate::view::View;

impl Branch {
    /// Returns the value of `key` at `lsn` from the local caches. Without `may_block`, it only starts
    /// the reads from the disk that it needs, all at once, and returns `None`. With it, `None` means
    /// that only [`Self::read_values`] can return the value, or the reason why there is none.
    pub fn read_local_value(&self, key: Key, lsn: Lsn, may_block: bool) -> Option<LocalValue> {
        let core = &self.core;
        let mode = if may_block {
            ReadMode::Blocking
        } else {
            ReadMode::NonBlocking
        };
        match core.read_table(key, lsn, mode) {
            Err(Miss::Unavailable) => {}
            outcome => return outcome.ok(),
        }
        let _runtime_guard = core.store.runtime.enter();
        let view = core.get_shared_view(lsn)?;
        let branch = core.clone();
        let value = PointReader { view, branch, lsn }
            .read_layers(&[key], mode)
            .remove(0);
        Some(LocalValue {
            value: value.ok()?,
            stored_image: None,
        })
    }
}

impl BranchCore {
    /// A compute's processes read at one LSN, and building a view for each page would make them
    /// contend for the reference counts of every layer. A view stays right for its LSN, but keeps its
    /// layers alive, so each rebalancing of the caches drops it.
    fn get_shared_view(self: &Arc<Self>, lsn: Lsn) -> Option<Arc<View>> {
        if let Some((_, view)) = self.shared_view.read().as_ref().filter(|it| it.0 == lsn) {
            return Some(view.clone());
        }
        let build = self.build_read_view(lsn, Access::CacheOnly);
        let view = Arc::new(build.now_or_never()?.ok()?);
        let _previous = self.shared_view.write().replace((lsn, view.clone()));
        Some(view)
    }

    pub fn drop_shared_view(&self) {
        let _previous = self.shared_view.write().take();
    }

    pub fn read_table(&self, key: Key, lsn: Lsn, mode: ReadMode) -> Result<LocalValue, Miss> {
        let table = self.values.get().filter(|_| lsn >= self.start_lsn);
        table.ok_or(Miss::Unavailable)?.read_value(key, lsn, mode)
    }

    /// Returns the parent, and the LSN at which a read at `lsn` sees it.
    pub fn find_parent(&self, lsn: Lsn) -> Option<(&Self, Lsn)> {
        Some((&self.parent.as_ref()?.core, lsn.min(self.start_lsn)))
    }

    /// `value` is that of `key` from its version at `version_lsn` up to `read_lsn`.
    pub fn insert_value(
        self: &Arc<Self>,
        key: Key,
        version_lsn: Lsn,
        read_lsn: Lsn,
        value: &Bytes,
    ) {
        if read_lsn >= self.start_lsn
            && self.store.value_budget.is_enabled()
            && self.materializer.is_cacheable(key)
            && !self.is_closed()
            && let Some(table) = self.get_or_create_table()
        {
            let is_current = || self.is_unchanged_since(key, read_lsn);
            table.insert_value((key, version_lsn), value, is_current);
        }
    }

    /// Returns `None` until the manifest, which moves the ingested LSN without an append, is loaded.
    fn get_or_create_table(&self) -> Option<&Arc<ValueTable>> {
        if self.values.get().is_none() && self.generation.initialized() {
            let (_append_guard, store) = (self.append_lock.try_lock()?, &self.store);
            let (ingested_lsn, budget) =
                (self.state.lock().ingested.lsn, store.value_budget.clone());
            let table = ValueTable::new(
                (&store.directory, store.cache.disk.writeback.clone()),
                ingested_lsn,
                budget,
                self.materializer.clone(),
            );
            let _ = self.values.set(Arc::new(table));
        }
        self.values.get()
    }

    /// Returns true only if the ingested log has no version and no tombstone of `key` above `lsn`.
    fn is_unchanged_since(&self, key: Key, lsn: Lsn) -> bool {
        let mut view = self.create_view();
        let manifest = {
            let state = self.state.lock();
            self.add_unpublished_sources(&mut view, &state, lsn, state.ingested.lsn);
            state.manifest.clone()
        };
        let history = manifest.current.history.iter();
        self.add_runs(
            &mut view,
            history.filter(|run| run.lsns.ceiling > lsn),
            Lsn::MAX,
        );
        // A summary omits a key that was deleted within it.
        lsn >= manifest.current.start_lsn
            && !view
                .sources
                .iter()
                .any(|source| may_have_changed(source, key, lsn))
    }
}
