//! Builds the saved state from a compute that has stopped, and restores it into the next one.

use crate::compute::{ComputeFiles, retry_on_timeout};
use anyhow::{Context, ensure};
use block_cache::{BlockKey, FileHandle, FileName, Pin, SlotSnapshot, SlotStatus};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use pg_boot::{ControlFile, DataDirectory};
use rpc::compute::StoreStateCopy;
use rustix::{
    fs::{Mode, OFlags},
    io::Errno,
};
use saved_state::{SavedPage, SavedSegment, SavedState};
use std::{
    collections::{BTreeMap, HashMap},
    fs::File,
    io::Read,
    mem::discriminant,
    os::fd::OwnedFd,
    path::Path,
    sync::Arc,
    time::Duration,
};
use types::{FileId, Fork, PAGE_BYTES};
use written_pages::{Location, OverlayBlock};

const STATISTICS_PATH: &str = "pg_stat/pgstat.stat";
const STATEMENTS_PATH: &str = "pg_stat/pg_stat_statements.stat";
/// Below this, the file has no statement. Above it, reading it would delay a start.
const SAVED_STATEMENT_BYTES: std::ops::Range<usize> = 128..8 << 20;
const DATA_FILE_BYTES_MAX: u64 = 256 << 20;
/// Up to 4 MiB of pages are part of the state itself. Others are read from objects on demand.
const INLINE_PAGE_COUNT_MAX: usize = 512;
const OBJECT_PAGE_COUNT: usize = 1024;
const CONCURRENT_UPLOADS_MAX: usize = 8;
const OPEN_RETRY_DELAY: Duration = Duration::from_millis(500);

/// The cache must have the files of `SavedState::iter_file_sizes`, and no block yet.
pub async fn restore_state(
    state: SavedState,
    compute: &ComputeFiles,
    directory: &DataDirectory<'_>,
) -> anyhow::Result<()> {
    for (path, bytes) in &state.data_files {
        directory.write_file(path, bytes)?;
    }
    let objects: Vec<_> = state
        .object_keys
        .into_iter()
        .map(|key| compute.overlay.objects.refer_to_object(key, false))
        .collect();
    for SavedSegment { name, pages, .. } in state.segments {
        if pages.is_empty() {
            continue;
        }
        let file = retry_on_timeout(|| compute.cache.find_file(name)).await;
        let file = file.context("a saved segment is not in the file table")?;
        for (block, page) in pages {
            let key = BlockKey::new(file, block);
            match page {
                SavedPage::Inline(page) => {
                    let page = page[..].try_into()?;
                    retry_on_timeout(|| compute.cache.insert_only_copy(key, page)).await?;
                }
                SavedPage::Stored {
                    object_index,
                    page_index,
                    checksum,
                } => {
                    let block = OverlayBlock {
                        location: Location::Object {
                            object: objects[object_index as usize].clone(),
                            page_index,
                        },
                        checksum,
                        pin: Pin::Permanent,
                    };
                    compute.overlay.insert_block(key, block);
                }
            }
        }
    }
    Ok(())
}

async fn is_logged_relation(compute: &ComputeFiles, name: FileName) -> bool {
    matches!((name.file, name.transient_id), (FileId::Relation(..), None))
        && !retry_on_timeout(|| compute.cache.is_unlogged(name)).await
}

/// Of a logged relation's pages, selects sequences, and free-space maps that are not yet logged. Of a
/// visibility map, WAL omits only the empty pages, so its size suffices.
fn is_omitted_by_log(name: FileName, pin: Pin) -> bool {
    pin == Pin::Permanent && !matches!(name.file, FileId::Relation(_, Fork::VisibilityMap))
}

/// Whether a clean stop would save this version of the page.
pub async fn would_save_page(compute: &ComputeFiles, key: BlockKey, pin: Pin) -> bool {
    match compute.cache.get_file_name(key.get_file()) {
        Some(name) => is_omitted_by_log(name, pin) && is_logged_relation(compute, name).await,
        None => false,
    }
}

/// A page whose only copy ends with the compute.
enum LocalPage {
    Cached(SlotSnapshot),
    Spilled(OverlayBlock),
}

struct StateBuilder<'a> {
    compute: &'a ComputeFiles,
    files: HashMap<FileHandle, FileName>,
    pages: BTreeMap<BlockKey, SavedPage>,
    object_indexes: HashMap<String, u32>,
}

impl<'a> StateBuilder<'a> {
    async fn new(compute: &'a ComputeFiles) -> Self {
        let mut files = HashMap::new();
        for (file, name) in compute.cache.iter_files() {
            if is_logged_relation(compute, name).await {
                files.insert(file, name);
            }
        }
        Self {
            compute,
            files,
            pages: BTreeMap::new(),
            object_indexes: HashMap::new(),
        }
    }

    fn is_page_saved(&self, key: BlockKey, pin: Pin) -> bool {
        let name = self.files.get(&key.get_file());
        name.is_some_and(|name| is_omitted_by_log(*name, pin))
            && !self.compute.cache.is_block_removed(key)
    }

    async fn collect_pages(&mut self) -> anyhow::Result<()> {
        let compute = self.compute;
        let mut stored = compute.overlay.take_blocks();
        let mut local_pages = Vec::new();
        for index in 1..=compute.cache.get_last_slot_index() {
            let inspected = retry_on_timeout(|| compute.cache.inspect_slot(index)).await;
            if let Some((slot, SlotStatus::Written(pin))) = inspected {
                stored.remove(&slot.key);
                if self.is_page_saved(slot.key, pin) {
                    local_pages.push((slot.key, LocalPage::Cached(slot)));
                }
            }
        }
        stored.retain(|key, block| self.is_page_saved(*key, block.pin));
        let spilled = stored.extract_if(.., |_, block| block.is_on_disk());
        local_pages.extend(spilled.map(|(key, block)| (key, LocalPage::Spilled(block))));
        local_pages.sort_by_key(|(key, _)| *key);
        let (inline, others) = local_pages.split_at(local_pages.len().min(INLINE_PAGE_COUNT_MAX));
        let pages = read_local_pages(compute, inline).await?;
        for ((key, _), page) in inline.iter().zip(pages.chunks(PAGE_BYTES)) {
            self.pages
                .insert(*key, SavedPage::Inline(pages.slice_ref(page)));
        }
        let uploads: Vec<_> = others
            .chunks(OBJECT_PAGE_COUNT)
            .map(|batch| store_pages(compute, batch))
            .collect();
        let uploads = futures::stream::iter(uploads).buffer_unordered(CONCURRENT_UPLOADS_MAX);
        let uploaded: Vec<_> = uploads.try_concat().await?;
        for (key, block) in stored.into_iter().chain(uploaded) {
            self.add_stored_page(key, &block);
        }
        Ok(())
    }

    fn add_stored_page(&mut self, key: BlockKey, block: &OverlayBlock) {
        let Location::Object { object, page_index } = &block.location else {
            unreachable!("a saved block must be in an object");
        };
        object.retain_object();
        let next_index = self.object_indexes.len() as u32;
        let entry = self.object_indexes.entry(object.key.clone());
        let page = SavedPage::Stored {
            object_index: *entry.or_insert(next_index),
            page_index: *page_index,
            checksum: block.checksum,
        };
        self.pages.insert(key, page);
    }

    /// Returns the object keys and the segments.
    fn into_parts(self) -> (Vec<String>, Vec<SavedSegment>) {
        let mut pages_by_file = HashMap::<_, BTreeMap<_, _>>::new();
        for (key, page) in self.pages {
            let pages = pages_by_file.entry(key.get_file()).or_default();
            pages.insert(key.get_block(), page);
        }
        // WAL omits trailing empty pages, and the file of a failed index build on an unlogged table.
        let segments = self.files.into_iter().map(|(file, name)| SavedSegment {
            name,
            block_count: self.compute.cache.get_block_count(file),
            pages: pages_by_file.remove(&file).unwrap_or_default(),
        });
        let mut object_keys: Vec<_> = self.object_indexes.into_iter().collect();
        object_keys.sort_unstable_by_key(|(_, index)| *index);
        let object_keys = object_keys.into_iter().map(|(key, _)| key);
        (object_keys.collect(), segments.collect())
    }
}

async fn read_local_pages(
    compute: &ComputeFiles,
    pages: &[(BlockKey, LocalPage)],
) -> anyhow::Result<Bytes> {
    let mut bytes = Vec::with_capacity(pages.len() * PAGE_BYTES);
    for run in pages.chunk_by(|(_, left), (_, right)| discriminant(left) == discriminant(right)) {
        let (mut slots, mut blocks) = (Vec::new(), Vec::new());
        for (_, page) in run {
            match page {
                LocalPage::Cached(slot) => slots.push((*slot, ())),
                LocalPage::Spilled(block) => blocks.push(block),
            }
        }
        if blocks.is_empty() {
            bytes.extend(compute.copy_slots(slots.into_iter()).await?.0);
        } else {
            bytes.extend_from_slice(&compute.overlay.read_blocks(&blocks).await?);
        }
    }
    ensure!(
        bytes.len() == pages.len() * PAGE_BYTES,
        "a slot changed after PostgreSQL had stopped"
    );
    Ok(bytes.into())
}

/// A failed upload returns no blocks.
async fn store_pages(
    compute: &ComputeFiles,
    pages: &[(BlockKey, LocalPage)],
) -> anyhow::Result<Vec<(BlockKey, OverlayBlock)>> {
    let (objects, bytes) = (
        &compute.overlay.objects,
        read_local_pages(compute, pages).await?,
    );
    let object = objects.upload_pages(bytes.clone()).await.ok();
    let blocks = object
        .iter()
        .flat_map(|object| OverlayBlock::list_in_object(object, &bytes));
    Ok(pages.iter().map(|(key, _)| *key).zip(blocks).collect())
}

/// Opens a file that PostgreSQL's user controls, without following a symbolic link.
fn open_data_file(data_directory: &Path, relative_path: &str) -> Result<OwnedFd, Errno> {
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NONBLOCK;
    let directory = rustix::fs::open(data_directory, flags, Mode::empty())?;
    relative_path
        .split('/')
        .try_fold(directory, |parent, name| {
            rustix::fs::openat(parent, name, flags | OFlags::NOFOLLOW, Mode::empty())
        })
}

/// Waits while the host has no descriptor or memory to open the file.
async fn read_data_file(data_directory: &Path, relative_path: &str) -> anyhow::Result<Bytes> {
    let file = loop {
        match open_data_file(data_directory, relative_path) {
            Err(error @ (Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::INTR)) => {
                tracing::warn!(%error, "cannot open {relative_path} yet");
                tokio::time::sleep(OPEN_RETRY_DELAY).await;
            }
            result => break result?,
        }
    };
    let mut bytes = Vec::new();
    let length = File::from(file)
        .take(DATA_FILE_BYTES_MAX)
        .read_to_end(&mut bytes)?;
    ensure!(
        (length as u64) < DATA_FILE_BYTES_MAX,
        "{relative_path} exceeds {DATA_FILE_BYTES_MAX} bytes"
    );
    Ok(bytes.into())
}

/// pg_stat_statements keeps the constants of `ALTER ROLE`. Each of its texts ends with a NUL byte.
fn erase_passwords(file: &[u8]) -> Bytes {
    const KEYWORD: &[u8] = b"password";
    let mut file = file.to_vec();
    for text in file.split_mut(|byte| *byte == 0) {
        let mut words = text.windows(KEYWORD.len());
        if let Some(index) = words.position(|word| word.eq_ignore_ascii_case(KEYWORD)) {
            let rest = &mut text[index..];
            let is_quote =
                |pair: &[u8]| pair[0] == b'\'' || pair[0] == b'$' && !pair[1].is_ascii_digit();
            if let Some(index) = rest.windows(2).position(is_quote) {
                rest[index..].fill(b'?');
            }
        }
    }
    file.into()
}

pub async fn save_state(compute: Arc<ComputeFiles>) -> anyhow::Result<()> {
    // With no process and no task left, every slot snapshot stays valid.
    compute.stop_tasks().await;
    let directory = &compute.data_directory;
    let control_file = read_data_file(directory, ControlFile::PATH)
        .await
        .context(ControlFile::PATH)?;
    let control_file = ControlFile::decode(&control_file)?;
    let stop_lsn = control_file
        .get_shutdown_lsn()
        .context("PostgreSQL did not stop cleanly")?;
    let statistics = read_data_file(directory, STATISTICS_PATH).await;
    let data_files = statistics
        .into_iter()
        .map(|bytes| (STATISTICS_PATH.to_owned(), bytes));
    let statements = read_data_file(directory, STATEMENTS_PATH).await.ok();
    let statements = statements.filter(|bytes| SAVED_STATEMENT_BYTES.contains(&bytes.len()));
    let data_files = data_files
        .chain(statements.map(|bytes| (STATEMENTS_PATH.to_owned(), erase_passwords(&bytes))));
    let mut builder = StateBuilder::new(&compute).await;
    let (store, branch) = (&compute.host.saved_store, compute.pages.key);
    builder.collect_pages().await?;
    let (object_keys, segments) = builder.into_parts();
    let state = SavedState {
        stop_lsn,
        unlogged_lsn: control_file.get_unlogged_lsn(),
        data_files: data_files.collect(),
        object_keys,
        segments,
    };
    let next_host = compute.next_host.lock().take();
    let send_copy = async |state| {
        let (address, request) = (next_host?.address, StoreStateCopy { key: branch, state });
        compute
            .host
            .client
            .send_request(&address, &request)
            .await
            .ok()
    };
    store.store_state(branch, state, send_copy).await
}
