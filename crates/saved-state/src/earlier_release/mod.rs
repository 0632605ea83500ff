//! Finds the unlogged rows that an earlier release saved, for the start that converts them.
//!
//! Such a state is valid while only failed starts follow its stop. A conversion advances the log, so
//! it first stores a *marker*, which names the state and the conversion's term. Each frame of the log
//! carries its term, so the log's last frame selects the marker (journal/one-durability-path.md).
//!
//! **Invariant:** no client is served in a marked term before the conversion has committed, and no
//! object of the state is deleted before that.

mod stops;
mod uploads;

pub use uploads::StagedUploads;

use crate::{SavedState, SavedStore, store::format_state_key};
use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use futures::future::join_all;
use page_reader::PageReader;
use rpc::compute::HasUnsavedState;
use std::time::{Duration, Instant};
use types::names::{CONVERSION_MARKER_STEM, format_compute_key, format_compute_prefix};
use types::{BranchKey, ClusterFormat, FormatVersion, LogSpec, Lsn, Term, boot::BootState};

/// After this, the start fails, and the next connection repeats it.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(20);
/// The format version rises within about 2 s of the last node's upgrade.
const FORMAT_TIMEOUT: Duration = Duration::from_secs(5);
const FORMAT_POLL_INTERVAL: Duration = Duration::from_millis(50);
const DELETION_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const UPLOAD_MARKER_SUFFIX: &str = "uploaded";
const DISCARD_HINT: &str =
    "To start without the rows, run `bunting tenant set --unlogged-tables ephemeral`";
const LOSS_METRIC: &str = "bunting_compute_saved_state_losses_total";

#[derive(Clone, Copy)]
pub struct Terms {
    /// The term of the log's last frame.
    pub previous: Term,
    /// The term of the compute that starts.
    pub current: Term,
}

/// Where the rows may be: in the object store, or on the disk of a compute host.
pub struct ConversionSource {
    pub store: SavedStore,
    pub client: rpc::Client,
    pub nodes: node::NodeDirectory,
    pub format: ClusterFormat,
    /// This compute host's.
    pub host_name: String,
}

fn format_marker_suffix(term: Term) -> String {
    format!("{CONVERSION_MARKER_STEM}{:016x}", term.0)
}

/// The keys of a branch's objects, without their common prefix.
struct Listing(Vec<String>);

impl Listing {
    async fn read_keys(source: &ConversionSource, branch: BranchKey) -> anyhow::Result<Self> {
        let prefix = format_compute_prefix(branch);
        let objects = source
            .store
            .objects
            .list_objects(&prefix)
            .await?
            .into_iter();
        let names = objects.filter_map(|it| Some(it.key.strip_prefix(&prefix)?.to_owned()));
        Ok(Self(names.collect()))
    }

    /// Returns the LSN of each key that ends with `suffix`.
    fn iter_lsns(&self, suffix: &str) -> impl Iterator<Item = Lsn> {
        self.0.iter().filter_map(move |name| {
            let (lsn, _) = name.split_once('-').filter(|(_, rest)| *rest == suffix)?;
            u64::from_str_radix(lsn, 16).ok().map(Lsn)
        })
    }
}

impl ConversionSource {
    /// Returns the state whose unlogged rows the compute must convert, and marks `terms.current`.
    /// `None` means that the rows were lost in a crash. `boot_state` is that of the log's end.
    pub async fn load_convertible_state(
        &self,
        pages: &PageReader,
        log: &LogSpec,
        boot_state: &BootState,
        terms: Terms,
    ) -> anyhow::Result<Option<SavedState>> {
        let load = async {
            let (branch, listing) = (log.key, Listing::read_keys(self, log.key).await?);
            let marked_lsn = listing
                .iter_lsns(&format_marker_suffix(terms.previous))
                .next();
            let stop_lsn = match marked_lsn {
                // The upload of a failed start's state deletes the marked one, whose rows it has too.
                Some(lsn) => listing.iter_lsns("state").fold(lsn, Lsn::max),
                None => {
                    let stop_lsns = stops::list_stop_lsns(self, pages, log, boot_state).await?;
                    let Some(lsn) = wait_for_upload(self, branch, listing, &stop_lsns).await?
                    else {
                        return Ok(None);
                    };
                    lsn
                }
            };
            wait_for_upgraded_cluster(&self.format).await?;
            let mut state = read_uploaded_state(self, branch, stop_lsn).await?;
            if marked_lsn.is_some() {
                // The interrupted start may have changed everything else.
                let relations = pg_boot::list_unlogged_relations(boot_state);
                state.retain_relations(|relation| relations.contains(&relation));
                state.data_files.clear();
            }
            let key = format_compute_key(branch, stop_lsn, &format_marker_suffix(terms.current));
            self.store.objects.put_immutable(&key, Bytes::new()).await?;
            anyhow::Ok(Some(state))
        };
        load.await
            .context("cannot load the rows of the unlogged tables")
    }

    /// Follows the commit of the conversion in `term`. After a failure, the next clean stop deletes the markers.
    pub async fn delete_markers(&self, branch: BranchKey, term: Term) {
        let delete = async {
            let (prefix, last_suffix) = (format_compute_prefix(branch), format_marker_suffix(term));
            let mut names = Listing::read_keys(self, branch).await?.0;
            names.retain(|name| {
                name.split_once('-').is_some_and(|(_, suffix)| {
                    suffix.starts_with(CONVERSION_MARKER_STEM) && *suffix <= *last_suffix
                })
            });
            let keys = Vec::from_iter(names.iter().map(|name| format!("{prefix}{name}")));
            anyhow::Ok(self.store.objects.delete_batch(&keys).await?)
        };
        let result = tokio::time::timeout(DELETION_TIMEOUT, delete).await;
        if !matches!(result, Ok(Ok(()))) {
            tracing::warn!(%branch, ?result, "cannot delete the markers of a conversion");
        }
    }
}

/// A compute host of format version 2 takes an interrupted conversion for a crash, and empties the
/// tables. From version 3 on, no such host runs or can start.
async fn wait_for_upgraded_cluster(format: &ClusterFormat) -> anyhow::Result<()> {
    let deadline = Instant::now() + FORMAT_TIMEOUT;
    while !format.supports(FormatVersion::V3) {
        ensure!(
            Instant::now() < deadline,
            "upgrade every node first: a compute host of release c1fd502 could still start, and \
             would empty the tables after a crash during their conversion. The rows are intact. \
             `bunting node list` names the nodes to upgrade or remove"
        );
        tokio::time::sleep(FORMAT_POLL_INTERVAL).await;
    }
    Ok(())
}

async fn read_uploaded_state(
    source: &ConversionSource,
    branch: BranchKey,
    stop_lsn: Lsn,
) -> anyhow::Result<SavedState> {
    let state = source.store.read_state(branch, stop_lsn, UPLOAD_TIMEOUT);
    let state = state.await.and_then(|state| {
        let key = format_state_key(branch, stop_lsn);
        state.with_context(|| format!("object {key} was uploaded, and is missing; restore it"))
    });
    state.map_err(|error| {
        if error.is::<object_client::Error>() {
            return error;
        }
        metrics::counter!(LOSS_METRIC).increment(1);
        anyhow!("{error:#}. {DISCARD_HINT}")
    })
}

/// Returns the first of `stop_lsns` whose state was uploaded, or `None` if every compute host denies
/// having one. A host that is down may have the only copy on its disk.
async fn wait_for_upload(
    source: &ConversionSource,
    branch: BranchKey,
    mut listing: Listing,
    stop_lsns: &[Lsn],
) -> anyhow::Result<Option<Lsn>> {
    let deadline = Instant::now() + UPLOAD_TIMEOUT;
    let mut is_denied = stop_lsns.is_empty();
    loop {
        let is_uploaded = |lsn: &Lsn| {
            let markers = listing.iter_lsns(UPLOAD_MARKER_SUFFIX);
            listing
                .iter_lsns("state")
                .chain(markers)
                .any(|it| it == *lsn)
        };
        let uploaded_lsn = stop_lsns.iter().copied().find(is_uploaded);
        if uploaded_lsn.is_some() || is_denied {
            if uploaded_lsn.is_none() && !stop_lsns.is_empty() {
                metrics::counter!(LOSS_METRIC).increment(1);
                tracing::warn!(%branch, "the last stop saved no state, so the unlogged tables are empty");
            }
            return Ok(uploaded_lsn);
        }
        match find_possible_holder(source, branch).await? {
            None => is_denied = true,
            Some(reason) if Instant::now() >= deadline => bail!("{reason}. {DISCARD_HINT}"),
            Some(_) => tokio::time::sleep(POLL_INTERVAL).await,
        }
        // Follows the hosts' responses, so that an upload in between is not taken for a loss.
        listing = Listing::read_keys(source, branch).await?;
    }
}

/// Describes a compute host that has, or may have, a state of `key` that is not uploaded.
async fn find_possible_holder(
    source: &ConversionSource,
    key: BranchKey,
) -> anyhow::Result<Option<String>> {
    source.nodes.discover_node(&source.host_name).await?;
    let peers = source.nodes.get_recent_nodes(node::Role::ComputeHost).await;
    let ask_peer = async |peer: node::NodeRecord| {
        let (request, name) = (HasUnsavedState { key }, peer.node.name);
        let (client, address) = (&source.client, &peer.node.address);
        match client
            .call_with_timeout(address, &request, POLL_INTERVAL)
            .await
        {
            Ok(false) => None,
            Ok(true) => Some(format!(
                "{name} has not uploaded them yet; its log names the cause"
            )),
            Err(error) => Some(format!(
                "{name} may have them on its disk; start it, or run `bunting node remove {name}` if \
                 it is lost: {error}"
            )),
        }
    };
    let reasons = join_all(peers.into_iter().map(ask_peer)).await;
    Ok(reasons.into_iter().flatten().next())
}
