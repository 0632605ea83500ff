//! Checks a branch's newest saved state in the object store, and the pages that it refers to.

use crate::{SavedPage, SavedState, store::decode_state};
use bytes::Bytes;
use object_client::{ObjectClient, Result};
use rpc::page::VerifyReport;
use std::{collections::BTreeMap, time::Duration};
use tokio::task::block_in_place;
use types::{BranchKey, PAGE_BYTES, names::format_compute_prefix};

/// An obsolete state and its pages are deleted together, but in no particular order.
const DELETION_DELAY: Duration = Duration::from_secs(2);

/// `Err` means that the store failed. A compute that runs has loaded its state, so the absence of
/// that object is a problem only if `is_suspended`.
pub async fn verify_saved_state(
    objects: &ObjectClient,
    branch: BranchKey,
    is_suspended: bool,
) -> Result<VerifyReport> {
    let mut report = VerifyReport::default();
    let Some(key) = find_newest_state(objects, branch, is_suspended).await? else {
        return Ok(report);
    };
    if let Some(bytes) = read_object(objects, &key, &mut report).await? {
        match block_in_place(|| decode_state(&bytes)) {
            Ok(state) => verify_pages(objects, &state, &mut report).await?,
            Err(error) => report
                .problems
                .push(format!("object {key} is damaged: {error:#}")),
        }
    }
    if !report.problems.is_empty() {
        tokio::time::sleep(DELETION_DELAY).await;
        if find_newest_state(objects, branch, is_suspended).await? != Some(key) {
            report.problems.clear();
        }
    }
    Ok(report)
}

/// With `includes_missing`, a state also counts if only the marker of its upload exists.
async fn find_newest_state(
    objects: &ObjectClient,
    branch: BranchKey,
    includes_missing: bool,
) -> Result<Option<String>> {
    let listing = objects.list_objects(&format_compute_prefix(branch)).await?;
    let mut keys = listing.into_iter().rev().map(|object| object.key);
    Ok(keys.find_map(|key| match key.strip_suffix("-uploaded") {
        Some(prefix) => includes_missing.then(|| format!("{prefix}-state")),
        None => key.ends_with("-state").then_some(key),
    }))
}

async fn read_object(
    objects: &ObjectClient,
    key: &str,
    report: &mut VerifyReport,
) -> Result<Option<Bytes>> {
    let Some(object) = objects.get_object(key).await? else {
        report.problems.push(format!("object {key} is missing"));
        return Ok(None);
    };
    report.object_count += 1;
    report.byte_count += object.bytes.len() as u64;
    Ok(Some(object.bytes))
}

async fn verify_pages(
    objects: &ObjectClient,
    state: &SavedState,
    report: &mut VerifyReport,
) -> Result<()> {
    for (key, pages) in list_page_checksums(state) {
        let Some(bytes) = read_object(objects, &key, report).await? else {
            continue;
        };
        if let Some(index) = find_damaged_page(&bytes, &pages) {
            report
                .problems
                .push(format!("object {key} is damaged at page {index}"));
        }
    }
    Ok(())
}

/// The index and checksum of each page that a state uses, by object key.
type PageChecksums = BTreeMap<String, Vec<(usize, u32)>>;

pub fn list_page_checksums(state: &SavedState) -> PageChecksums {
    let mut pages_by_key = BTreeMap::<&str, Vec<_>>::new();
    for page in state
        .segments
        .iter()
        .flat_map(|segment| segment.pages.values())
    {
        if let SavedPage::Stored {
            object_index,
            page_index,
            checksum,
        } = *page
        {
            let pages = pages_by_key.entry(&state.object_keys[object_index as usize]);
            pages.or_default().push((page_index as usize, checksum));
        }
    }
    pages_by_key
        .into_iter()
        .map(|(key, pages)| (key.to_owned(), pages))
        .collect()
}

pub fn find_damaged_page(bytes: &[u8], pages: &[(usize, u32)]) -> Option<usize> {
    let compute_checksum = |index| {
        bytes
            .chunks(PAGE_BYTES)
            .nth(index)
            .map(crc_fast::crc32_iscsi)
    };
    let damaged = pages
        .iter()
        .find(|(index, checksum)| compute_checksum(*index) != Some(*checksum));
    damaged.map(|(index, _)| *index)
}
