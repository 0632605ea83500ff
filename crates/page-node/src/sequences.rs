//! The handlers of `ListPastSequences` and `GetSequenceExtrema`.

use crate::registry::BranchRegistry;
use rpc::lineage::{GetSequenceExtrema, ListPastSequences};
use std::sync::Arc;
use types::sequences::{SequenceCatalog, SequenceExtrema};

pub(crate) async fn list_past_sequences(
    registry: Arc<BranchRegistry>,
    range: ListPastSequences,
) -> rpc::Result<SequenceCatalog> {
    let branch = registry.open_branch(&range.spec, range.shard).await?;
    branch.wait_until_readable(range.through_lsn).await?;
    let list = || {
        branch
            .reader
            .list_past_sequences(range.after, range.through_lsn)
    };
    branch.run_with_repair(list).await
}

pub(crate) async fn get_sequence_extrema(
    registry: Arc<BranchRegistry>,
    GetSequenceExtrema { range, files }: GetSequenceExtrema,
) -> rpc::Result<Vec<SequenceExtrema>> {
    let branch = registry.open_branch(&range.spec, range.shard).await?;
    branch.wait_until_readable(range.through_lsn).await?;
    let read = || {
        branch
            .reader
            .read_sequence_extrema(&files, range.after, range.through_lsn)
    };
    branch.run_with_repair(read).await
}
