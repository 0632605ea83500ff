//! Adds to events the session that committed them, and filters them by it.

use super::row_events::LOOKUPS_IN_FLIGHT;
use crate::Result;
use crate::changes::ChangeIndex;
use futures::future::try_join_all;
use std::collections::HashMap;
use types::Lsn;
use types::changes::Provenance;
use types::history::{Event, EventFilter};

/// The commits in such a range of the log share their reads.
const GROUP_WAL_BYTES: u64 = 1 << 20;

/// The provenance of the commits that a listing has read so far.
#[derive(Default)]
pub(super) struct Sessions(pub HashMap<Lsn, Provenance>);

impl Sessions {
    /// `lsns` are the ends of commit records.
    pub async fn read_commits(&mut self, index: ChangeIndex<'_>, mut lsns: Vec<Lsn>) -> Result<()> {
        lsns.sort_unstable();
        lsns.dedup();
        let groups = Vec::from_iter(
            lsns.chunk_by(|left, right| left.0 / GROUP_WAL_BYTES == right.0 / GROUP_WAL_BYTES),
        );
        for groups in groups.chunks(LOOKUPS_IN_FLIGHT) {
            let reads = Vec::from_iter(groups.iter().map(|lsns| index.read_provenance(lsns)));
            self.0
                .extend(try_join_all(reads).await?.into_iter().flatten());
        }
        Ok(())
    }

    /// Sets the session of `event`, whose commit must have been read. Returns whether `filter` selects it.
    pub fn select_event(&self, event: &mut Event, filter: &EventFilter) -> bool {
        if let Some(commit) = self.0.get(&event.lsn) {
            event.role = Some(commit.session.role.clone());
            event.application_name = Some(commit.session.application_name.clone());
        }
        (filter.role.is_none() || filter.role == event.role)
            && (filter.application_name.is_none()
                || filter.application_name == event.application_name)
    }
}
