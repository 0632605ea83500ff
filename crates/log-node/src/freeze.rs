//! The fence of `bunting recover`: a frozen node takes no part in any log, and only serves what it holds.

use crate::shared::Shared;
use log_protocol::Reply;
use rpc::{
    ErrorKind,
    recovery::{FreezeLogs, InspectFrozenLog},
};
use std::{path::Path, sync::Arc};

const FILE_NAME: &str = "frozen";

pub fn is_frozen(data_directory: &Path) -> std::io::Result<bool> {
    let is_frozen = data_directory.join(FILE_NAME).try_exists()?;
    if is_frozen {
        report_freeze();
    }
    Ok(is_frozen)
}

fn report_freeze() {
    tracing::error!(
        "`bunting recover` has frozen this node, so it accepts no log; once that command has \
         finished, start the node with the recovered bucket and an empty data directory"
    );
}

pub async fn freeze_logs(shared: Arc<Shared>, _: FreezeLogs) -> rpc::Result<()> {
    if !shared.store.lock().is_frozen {
        let path = shared.settings.data_directory.join(FILE_NAME);
        let write = node::replace_file(path, Vec::new()).await;
        write.map_err(|error| ErrorKind::Unavailable.with_message(format!("{error:#}")))?;
        shared.store.lock().is_frozen = true;
        report_freeze();
    }
    Ok(())
}

pub async fn inspect_log(
    shared: Arc<Shared>,
    InspectFrozenLog(request): InspectFrozenLog,
) -> rpc::Result<Reply> {
    freeze_logs(shared.clone(), FreezeLogs).await?;
    Ok(shared.update_store(|store| store.preview_request(request, shared.get_now())))
}
