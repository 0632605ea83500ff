//! Tells when an `xmin` of a branch may belong to another transaction than it seems, after a wraparound.

use crate::table::Side;
use crate::{Branches, Comparison};
use std::collections::HashSet;
use undo_facts::recurring_xids::{list_recurring_versions, read_running_xids};
use undo_plan::Result;
use undo_plan::transaction_ids::XIDS_PER_EPOCH;

pub(crate) struct Wraparound {
    /// Those values of `xmin` where the branches diverged that a later transaction may have had again.
    pub recurring_versions: HashSet<String>,
    /// Two commits since the branches diverged may have the same 32 bits.
    pub has_repeated_xids: bool,
}

impl Wraparound {
    /// `versions` are values of `xmin` where the branches diverged.
    pub async fn load(
        comparison: &Comparison<impl Branches>,
        side: Side,
        versions: &[&String],
    ) -> Result<Self> {
        let bound = read_running_xids(comparison.get_session(side)).await?.end;
        let mut wraparound = Self {
            recurring_versions: HashSet::new(),
            has_repeated_xids: bound >= XIDS_PER_EPOCH,
        };
        if wraparound.has_repeated_xids
            && let Some(ancestor) = comparison.get_ancestor_session().await?
        {
            wraparound.recurring_versions =
                list_recurring_versions(ancestor, versions, bound).await?;
            // PostgreSQL assigns no ID that is 2^31 ahead of a running transaction.
            let next_xid = read_running_xids(ancestor).await?.end;
            wraparound.has_repeated_xids = bound >= next_xid + XIDS_PER_EPOCH / 2;
        }
        Ok(wraparound)
    }
}
