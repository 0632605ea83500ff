//! The handlers of `ListPastSequences`, `ListPastNames`, `FindTransactionStart` and `GetSequenceExtrema`.

use crate::registry::BranchRegistry;
use rpc::lineage::{FindTransactionStart, GetSequenceExtrema, ListPastNames, ListPastSequences};
use std::{collections::BTreeSet, sync::Arc};
use types::Lsn;
use types::sequences::{NameVersion, SequenceCatalog, SequenceExtrema};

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
    branch.run_with_rebuild(list).await
}

pub(crate) async fn find_transaction_start(
    registry: Arc<BranchRegistry>,
    FindTransactionStart { range, full_xid }: FindTransactionStart,
) -> rpc::Result<Lsn> {
    let branch = registry.open_branch(&range.spec, range.shard).await?;
    branch.wait_until_readable(range.through_lsn).await?;
    let reader = &branch.reader;
    let find = || reader.find_transaction_start(full_xid, range.after, range.through_lsn);
    branch.run_with_rebuild(find).await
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
    branch.run_with_rebuild(read).await
}

pub(crate) async fn list_past_names(
    registry: Arc<BranchRegistry>,
    request: ListPastNames,
) -> rpc::Result<BTreeSet<NameVersion>> {
    let (range, files) = (&request.range, &request.catalog_files);
    let branch = registry.open_branch(&range.spec, range.shard).await?;
    branch.wait_until_readable(range.through_lsn).await?;
    let reader = &branch.reader;
    let list = || {
        reader.list_past_names(
            request.catalog,
            files,
            &request.objects,
            range.after,
            range.through_lsn,
        )
    };
    branch.run_with_rebuild(list).await
}
