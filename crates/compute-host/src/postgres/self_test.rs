//! Has the shim check the layouts of a `postgres` binary that no compute has used yet.

use super::{
    DataDirectory,
    admin::{FALLBACK_DATABASE, connect_as_admin},
};
use commit_channel::{OPERATOR_SOCKET_DIRECTORY, SELF_TEST_PASSED, SELF_TEST_SCRIPT};
use rpc::ErrorKind;
use std::path::Path;
use tokio_postgres::SimpleQueryMessage;
use types::names::DEFAULT_DATABASE;

/// As for the owner's password, the default database comes first, although its owner's settings
/// can make the test fail there.
pub async fn run_self_test(directory: &DataDirectory) -> rpc::Result<()> {
    let socket_directory = directory.get_short_path().join(OPERATOR_SOCKET_DIRECTORY);
    let attempt = |database| read_result(&socket_directory, database);
    if attempt(DEFAULT_DATABASE)
        .await
        .is_ok_and(|result| result == SELF_TEST_PASSED)
    {
        return Ok(());
    }
    match attempt(FALLBACK_DATABASE).await {
        Ok(result) if result == SELF_TEST_PASSED => Ok(()),
        Ok(condition) => Err(ErrorKind::Internal.with_message(format!(
            "this build of PostgreSQL is not supported: its structures differ from those of \
             its major version's headers. The self-test expected {condition}"
        ))),
        Err(error) => Err(ErrorKind::Unavailable.with_message(
            anyhow::Error::new(error).context("the self-test of PostgreSQL did not finish"),
        )),
    }
}

async fn read_result(
    socket_directory: &Path,
    database: &str,
) -> Result<String, tokio_postgres::Error> {
    let client = connect_as_admin(socket_directory, database).await?;
    let messages = client.simple_query(SELF_TEST_SCRIPT).await?;
    let result = messages.iter().find_map(|message| match message {
        SimpleQueryMessage::Row(row) => row.get(0),
        _ => None,
    });
    Ok(result.unwrap_or_default().to_owned())
}
