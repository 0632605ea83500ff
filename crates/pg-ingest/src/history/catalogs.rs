//! Looks up rows of the system catalogs at past positions, directly in their pages.

use super::catalog_rows::{Catalog, CatalogRow};
use super::relation_versions::RelationVersions;
use super::summary::{CommitSummary, RowPosition};
use crate::changes::ChangeIndex;
use crate::databases::Databases;
use crate::slru::TransactionStatus;
use crate::{Error, Result, heap};
use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, try_join_all};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::hash::Hash;
use std::sync::{Arc, Mutex, MutexGuard};
use tokio::sync::{OnceCell, Semaphore};
use types::{FIRST_NORMAL_XID, FileId, Fork, Lsn, RelationId, Slru};

const XMAX_LOCK_ONLY: u16 = pg_abi::HEAP_XMAX_LOCK_ONLY as u16;
const XMIN_FROZEN: u16 = pg_abi::HEAP_XMIN_FROZEN as u16;
const XMAX_INVALID: u16 = pg_abi::HEAP_XMAX_INVALID as u16;
const XMAX_IS_MULTIXACT: u16 = pg_abi::HEAP_XMAX_IS_MULTI as u16;

const PAGES_PER_READ: u32 = 1024;
/// Bounds the memory of one query's searches at past positions, which is that of their pages.
const SEARCHED_PAGES_MAX: u32 = 2 * PAGES_PER_READ;
/// What a search of a small catalog or of the change index counts for.
pub(super) const PAGES_PER_SEARCH_MIN: u32 = SEARCHED_PAGES_MAX / 16;

/// Reads pages from any shard of the branch.
pub trait PageSource: Sync {
    /// Returns one page for each of `blocks`.
    fn read_blocks<'a>(
        &'a self,
        file: FileId,
        blocks: &'a [u32],
        lsn: Lsn,
    ) -> BoxFuture<'a, Result<Vec<Bytes>>>;
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum RowKey {
    Oid(u32),
    /// Only in `pg_class`.
    FileNumber(u32),
    /// The only key in `pg_attribute`: the relation's OID and the column's number.
    Column(u32, i16),
}

/// A catalog of one database.
type CatalogId = (u32, Catalog);

/// The visible rows of some blocks, each with its block number.
type Rows = FxHashMap<RowKey, (u32, Arc<CatalogRow>)>;

/// Computes each value once, however many lookups wait for it.
struct Memo<K, V>(Mutex<FxHashMap<K, Arc<OnceCell<Arc<V>>>>>);

impl<K: Hash + Eq, V> Memo<K, V> {
    fn new() -> Self {
        Self(Mutex::default())
    }

    fn contains_value(&self, key: &K) -> bool {
        let cells = self.0.lock().expect("no holder panics");
        cells.get(key).is_some_and(|cell| cell.initialized())
    }

    async fn get_or_load(&self, key: K, load: impl Future<Output = Result<V>>) -> Result<Arc<V>> {
        let cell = self
            .0
            .lock()
            .expect("no holder panics")
            .entry(key)
            .or_default()
            .clone();
        cell.get_or_try_init(|| async { load.await.map(Arc::new) })
            .await
            .cloned()
    }
}

/// The catalogs at the head of a branch, which one query shares among all of its commits.
pub(super) struct HeadCatalogs<'a> {
    pub index: ChangeIndex<'a>,
    pages: &'a dyn PageSource,
    snapshot: Snapshot,
    /// For a row and a block, the last position at which the block is known to have held it. The
    /// next hint after a lookup's position is right unless the row has moved in between, so this
    /// spares most scans. The blocks in `scans` are hints too, and are not repeated here.
    block_hints: Mutex<BTreeMap<(CatalogId, RowKey, u32), Lsn>>,
    scans: Memo<CatalogId, Rows>,
    relations: Mutex<RelationVersions>,
    pub scan_permits: Semaphore,
}

/// What has been read at one position.
pub(super) struct Snapshot {
    pub lsn: Lsn,
    databases: Memo<(), Databases>,
    /// The catalogs of which every row has a hint at or after `lsn`.
    hinted_catalogs: Memo<CatalogId, ()>,
    blocks: Memo<(CatalogId, u32), Rows>,
    status_pages: Memo<u32, Bytes>,
}

impl Snapshot {
    pub fn new(lsn: Lsn) -> Self {
        Self {
            lsn,
            databases: Memo::new(),
            hinted_catalogs: Memo::new(),
            blocks: Memo::new(),
            status_pages: Memo::new(),
        }
    }
}

impl<'a> HeadCatalogs<'a> {
    pub fn new(index: ChangeIndex<'a>, pages: &'a dyn PageSource) -> Self {
        Self {
            index,
            pages,
            snapshot: Snapshot::new(index.head_lsn),
            block_hints: Mutex::default(),
            scans: Memo::new(),
            relations: Mutex::default(),
            scan_permits: Semaphore::new(SEARCHED_PAGES_MAX as usize),
        }
    }

    pub fn lock_relations(&self) -> MutexGuard<'_, RelationVersions> {
        self.relations.lock().expect("no holder panics")
    }

    /// Returns the current row if the object still exists, and otherwise its row in `snapshot`.
    pub async fn find_latest_row(
        &self,
        snapshot: &Snapshot,
        id: CatalogId,
        oid: u32,
    ) -> Result<Option<Arc<CatalogRow>>> {
        match self.scan_head(id).await?.get(&RowKey::Oid(oid)) {
            Some((_, row)) => Ok(Some(row.clone())),
            None => self.find_row(snapshot, id, RowKey::Oid(oid)).await,
        }
    }

    /// Returns the row that is committed in `snapshot`.
    pub async fn find_row(
        &self,
        snapshot: &Snapshot,
        id: CatalogId,
        key: RowKey,
    ) -> Result<Option<Arc<CatalogRow>>> {
        let head_rows = self.scan_head(id).await?;
        let head_row = head_rows.get(&key).map(|(_, row)| row);
        if snapshot.lsn == self.snapshot.lsn {
            return Ok(head_row.cloned());
        }
        let head = head_row.map(|row| (self.snapshot.lsn, row));
        if let (database, Catalog::Class) = id
            && let Some(row) = self
                .lock_relations()
                .find_row(database, key, snapshot.lsn, head)
        {
            return Ok(Some(row));
        }
        // Boxed, because each commit in flight has room for several lookups.
        Box::pin(self.read_past_row(snapshot, id, key, &head_rows)).await
    }

    async fn read_past_row(
        &self,
        snapshot: &Snapshot,
        id: CatalogId,
        key: RowKey,
        head_rows: &Rows,
    ) -> Result<Option<Arc<CatalogRow>>> {
        let Some(file) = self.find_file(snapshot, id).await? else {
            return Ok(None);
        };
        let find_head_block = |key: &RowKey| head_rows.get(key).map(|(block, _)| *block);
        let read_hinted_row = async |hint_count_max| {
            let mut blocks = self.list_hints(id, key, snapshot.lsn);
            if let Some(head_block) = find_head_block(&key) {
                blocks.retain(|block| *block != head_block);
                blocks.push(head_block);
            }
            for block in blocks.into_iter().take(hint_count_max) {
                let load = async { self.read_visible_rows(snapshot, id, file, &[block]).await };
                let rows = snapshot.blocks.get_or_load((id, block), load).await?;
                if let Some((_, row)) = rows.get(&key) {
                    return Result::Ok(Some(row.clone()));
                }
            }
            Ok(None)
        };
        if let Some(row) = read_hinted_row(1).await? {
            return Ok(Some(row));
        }
        if !snapshot.hinted_catalogs.contains_value(&id) {
            let block_count = (self.index.reader.read_block_count(file, snapshot.lsn)).await?;
            let page_count = block_count.clamp(PAGES_PER_SEARCH_MIN, PAGES_PER_READ);
            let _permit = self.scan_permits.acquire_many(page_count).await;
            // A scan that ended meanwhile may have found the row.
            if let Some(row) = read_hinted_row(1).await? {
                return Ok(Some(row));
            }
            // Each commit has a snapshot, and all may need a scan, so the rows are not kept.
            let scan = self.scan_file(snapshot, id, (file, block_count), |rows| {
                let blocks = rows.into_iter().map(|(key, (block, _))| (key, block));
                let moved = blocks.filter(|(key, block)| find_head_block(key) != Some(*block));
                self.add_hints(id, moved, snapshot.lsn);
            });
            snapshot.hinted_catalogs.get_or_load(id, scan).await?;
        }
        read_hinted_row(usize::MAX).await
    }

    /// Returns the blocks that held the row at or after `lsn`, the likeliest first.
    fn list_hints(&self, id: CatalogId, key: RowKey, lsn: Lsn) -> Vec<u32> {
        let hints = self.block_hints.lock().expect("no holder panics");
        let mut later = Vec::from_iter(hints.range((id, key, 0)..=(id, key, u32::MAX)));
        later.retain(|(_, hint_lsn)| **hint_lsn >= lsn);
        later.sort_by_key(|(_, hint_lsn)| **hint_lsn);
        later.into_iter().map(|((.., block), _)| *block).collect()
    }

    fn add_hints(&self, id: CatalogId, blocks: impl Iterator<Item = (RowKey, u32)>, lsn: Lsn) {
        let mut hints = self.block_hints.lock().expect("no holder panics");
        for (key, block) in blocks {
            let hint_lsn = hints.entry((id, key, block)).or_insert(lsn);
            *hint_lsn = lsn.max(*hint_lsn);
        }
    }

    /// Notes that `position` held this row of `pg_class` until the commit of `summary`.
    pub fn add_removed_relation(
        &self,
        position: RowPosition,
        row: &Arc<CatalogRow>,
        summary: &CommitSummary,
    ) {
        let (id, lsn) = (
            (position.relation.database, Catalog::Class),
            summary.start_lsn,
        );
        let keys = [
            RowKey::Oid(row.get_oid()),
            RowKey::FileNumber(row.get_file_number()),
        ];
        // In an incomplete summary, `row` can be a version that was never committed.
        for key in keys.into_iter().filter(|_| !summary.has_other_changes) {
            self.lock_relations().add_row(id.0, key, lsn, row);
        }
        let blocks = keys.map(|key| (key, position.block_number));
        self.add_hints(id, blocks.into_iter(), lsn);
    }

    /// Returns the version at each of the summary's positions, committed or not, if it is retained.
    pub async fn read_versions(&self, summary: &CommitSummary) -> Result<Vec<Option<CatalogRow>>> {
        let reads = summary
            .catalog_rows
            .chunk_by(|left, right| left.position.relation == right.position.relation)
            .map(async |rows| {
                if let Some(lsn) = rows[0].file_end_lsn
                    && let Err(Error::Layers(layers::Error::BelowHorizon { .. })) =
                        self.index.reader.read_databases(lsn).await
                {
                    return Ok(vec![None; rows.len()]);
                }
                let positions = Vec::from_iter(rows.iter().map(|row| row.position));
                let lsn = rows[0].file_end_lsn.unwrap_or(summary.start_lsn);
                self.read_positions(&positions, lsn).await
            });
        Ok(try_join_all(reads.collect::<Vec<_>>()).await?.concat())
    }

    /// Returns the version at each of `positions`, which are in one file, committed or not.
    pub async fn read_positions(
        &self,
        positions: &[RowPosition],
        lsn: Lsn,
    ) -> Result<Vec<Option<CatalogRow>>> {
        let Some(first) = positions.first() else {
            return Ok(Vec::new());
        };
        let mut blocks = Vec::from_iter(positions.iter().map(|position| position.block_number));
        blocks.sort_unstable();
        blocks.dedup();
        let file = FileId::Relation(first.relation, Fork::Main);
        let pages = self.pages.read_blocks(file, &blocks, lsn).await?;
        let read_version = |position: &RowPosition| {
            let page = &pages[blocks.binary_search(&position.block_number).ok()?];
            let data = heap::get_tuple_data(heap::find_tuple(page, position.item_number)?)?;
            Some(CatalogRow::new(self.index.reader.template.version, data))
        };
        Ok(positions.iter().map(read_version).collect())
    }

    /// Returns `None` if the database does not exist in `snapshot`.
    pub fn find_file<'b>(
        &'b self,
        snapshot: &'b Snapshot,
        (database, catalog): CatalogId,
    ) -> BoxFuture<'b, Result<Option<RelationId>>> {
        let find = async move {
            let file_number = if Catalog::TRACKED.contains(&catalog) || catalog == Catalog::Type {
                let databases = snapshot
                    .databases
                    .get_or_load((), self.index.reader.read_databases(snapshot.lsn))
                    .await?;
                databases
                    .maps
                    .get(&database)
                    .and_then(|map| map.find_file_number(catalog.get_oid()))
            } else {
                let row = self
                    .find_row(
                        snapshot,
                        (database, Catalog::Class),
                        RowKey::Oid(catalog.get_oid()),
                    )
                    .await?;
                row.map(|row| row.get_file_number())
            };
            Ok(file_number.map(|file_number| RelationId {
                database,
                file_number,
            }))
        };
        find.boxed()
    }

    async fn scan_head(&self, id: CatalogId) -> Result<Arc<Rows>> {
        let load = async { Box::pin(self.read_head_rows(id)).await };
        self.scans.get_or_load(id, load).await
    }

    async fn read_head_rows(&self, id: CatalogId) -> Result<Rows> {
        let (snapshot, lsn, mut rows) = (&self.snapshot, self.snapshot.lsn, Rows::default());
        let Some(file) = self.find_file(snapshot, id).await? else {
            return Ok(rows);
        };
        let block_count = self.index.reader.read_block_count(file, lsn).await?;
        self.scan_file(snapshot, id, (file, block_count), |part| rows.extend(part))
            .await?;
        Ok(rows)
    }

    /// Passes the visible rows to `take_rows` in parts.
    async fn scan_file(
        &self,
        snapshot: &Snapshot,
        id: CatalogId,
        (file, block_count): (RelationId, u32),
        mut take_rows: impl FnMut(Rows),
    ) -> Result<()> {
        for first in (0..block_count).step_by(PAGES_PER_READ as usize) {
            let blocks: Vec<u32> = (first..block_count.min(first + PAGES_PER_READ)).collect();
            take_rows(self.read_visible_rows(snapshot, id, file, &blocks).await?);
        }
        Ok(())
    }

    async fn read_visible_rows(
        &self,
        snapshot: &Snapshot,
        (_, catalog): CatalogId,
        file: RelationId,
        blocks: &[u32],
    ) -> Result<Rows> {
        let pages = self
            .pages
            .read_blocks(FileId::Relation(file, Fork::Main), blocks, snapshot.lsn)
            .await?;
        let mut rows = Rows::default();
        for (block, page) in blocks.iter().zip(&pages) {
            for item_number in 1..=heap::count_items(page) {
                let Some(tuple) = heap::find_tuple(page, item_number) else {
                    continue;
                };
                if let Some(data) = heap::get_tuple_data(tuple)
                    && self.is_visible(snapshot, tuple).await?
                {
                    let row = Arc::new(CatalogRow::new(self.index.reader.template.version, data));
                    if catalog == Catalog::Class {
                        rows.insert(
                            RowKey::FileNumber(row.get_file_number()),
                            (*block, row.clone()),
                        );
                    }
                    let key = match catalog {
                        Catalog::Attribute => {
                            RowKey::Column(row.get_oid(), row.get_column_number())
                        }
                        _ => RowKey::Oid(row.get_oid()),
                    };
                    rows.insert(key, (*block, row));
                }
            }
        }
        Ok(rows)
    }

    /// `tuple` has a complete header. The log sets no hint bits, so the status pages decide.
    async fn is_visible(&self, snapshot: &Snapshot, tuple: &[u8]) -> Result<bool> {
        let read_xid =
            |offset: usize| u32::from_le_bytes(std::array::from_fn(|index| tuple[offset + index]));
        let (xmin, xmax, flags) = (
            read_xid(0),
            read_xid(4),
            u16::from_le_bytes([tuple[20], tuple[21]]),
        );
        if flags & XMIN_FROZEN != XMIN_FROZEN && !self.is_committed(snapshot, xmin).await? {
            return Ok(false);
        }
        // A multixact's updater is not looked up. The newer version then overrides this one.
        let is_kept = xmax == 0 || flags & (XMAX_INVALID | XMAX_LOCK_ONLY | XMAX_IS_MULTIXACT) != 0;
        Ok(is_kept || !self.is_committed(snapshot, xmax).await?)
    }

    async fn is_committed(&self, snapshot: &Snapshot, xid: u32) -> Result<bool> {
        if xid < FIRST_NORMAL_XID {
            return Ok(xid != 0);
        }
        let slru = Slru::TransactionStatus;
        let (page_number, index) = slru.locate_entry(xid);
        let read = self
            .index
            .reader
            .read_value(crate::key::build_slru_key(slru, page_number), snapshot.lsn);
        let page = snapshot.status_pages.get_or_load(page_number, read).await?;
        Ok(TransactionStatus::read_entry(&page, index) == Some(TransactionStatus::Committed))
    }
}
