//! Runs `pg_upgrade` on a branch's catalogs alone, and writes its result into the log of a child.
//!
//! **Invariant:** every fork of a table, an index and `pg_largeobject` comes from the parent. `pg_upgrade`
//! sees an empty file for each, and the log has nothing of the files that it links.

mod log;
mod new_directory;
mod old_directory;
mod programs;
mod repair;

pub use repair::{has_unrepaired_index, repair_upgrade};

use crate::{host::Host, postgres::DataDirectory};
use anyhow::{Context, ensure};
use new_directory::NewDirectory;
use programs::Programs;
use rpc::{
    ErrorKind,
    compute::{UPGRADE_TIMEOUT, WriteUpgrade},
};
use std::{sync::Arc, time::Instant};
use tokio::task::block_in_place;
use types::{Lsn, UnloggedTables};

const OLD_DIRECTORY: &str = "old";
const NEW_DIRECTORY: &str = "new";

/// Returns the end of the upgrade's commit, which is durable.
#[tracing::instrument(name = "upgrade", skip_all, fields(branch = %request.log.key))]
pub async fn write_upgrade(host: Arc<Host>, request: WriteUpgrade) -> rpc::Result<Lsn> {
    let result = tokio::time::timeout(UPGRADE_TIMEOUT, run_upgrade(&host, &request)).await;
    let result = result.unwrap_or_else(|error| Err(error.into()));
    result.map_err(|error| {
        let kind = error.downcast_ref::<rpc::Error>().map(|error| error.kind);
        kind.unwrap_or(ErrorKind::Unavailable).with_message(error)
    })
}

async fn run_upgrade(host: &Host, request: &WriteUpgrade) -> anyhow::Result<Lsn> {
    let (start_time, source) = (Instant::now(), &request.source);
    let lsn = request.upgrade.start_lsn;
    // `initdb` and `pg_upgrade` need a user with a name.
    let account = host.accounts.get_named_account();
    let directory = DataDirectory::create(&host.computes_directory, "upgrade", account)?;
    let pages = host.storage.create_fixed_reader(source, lsn);
    let state = pages.get_boot_state(lsn).await;
    let state = state.context("cannot get the boot state")?;
    ensure!(
        source.settings.unlogged_tables == UnloggedTables::Ephemeral
            || pg_boot::list_unlogged_relations(&state).is_empty(),
        ErrorKind::InvalidRequest.with_message(
            "its unlogged tables are not converted yet; run `bunting compute restart`, and repeat the upgrade"
        )
    );
    let fork_count = state.databases.iter().map(|it| it.forks.len()).sum();
    let programs = Programs::new(host, request, &directory, fork_count)?;
    let prepare_old_directory = async {
        old_directory::write_directory(&directory, &pages, &state, lsn).await?;
        programs.prepare_old_server().await
    };
    let (databases, ()) =
        tokio::try_join!(prepare_old_directory, programs.initialize_new_server())?;
    let preparation_time = start_time.elapsed();
    programs.run_upgrade().await?;
    programs.complete_databases(&databases).await?;
    let upgrade_time = start_time.elapsed();
    let new = block_in_place(|| NewDirectory::inspect_files(directory.get_path()))?;
    let end_lsn = log::write_log(host, request, &state, &new).await?;
    let (total_time, log_bytes) = (start_time.elapsed(), end_lsn.bytes_since(lsn));
    tracing::info!(
        ?preparation_time,
        ?upgrade_time,
        ?total_time,
        log_bytes,
        "upgraded"
    );
    Ok(end_lsn)
}
