//! A member discards its frames when it leaves a log, so it stays until the backup has them.

use crate::{
    Environment,
    error::{Error, Result},
    placement::Topology,
};
use futures::future::join_all;
use types::{BranchKey, LogConfiguration, LogMember, Lsn};

const BACKUP_LAGS: &str = "the backup lacks log that its members hold; see `bunting backup status`";

/// Returns the answers of those `members` that give one.
async fn ask_members(
    environment: &impl Environment,
    key: BranchKey,
    members: impl Iterator<Item = &LogMember>,
    end_lsn: Option<Lsn>,
) -> Vec<bool> {
    let calls = members.map(|member| environment.wait_for_backup(key, member, end_lsn));
    join_all(calls).await.into_iter().flatten().collect()
}

/// Succeeds if the log may lose all the members of `configuration`. `end_lsn` is its end, once it is sealed.
pub(crate) async fn check_parking(
    environment: &impl Environment,
    key: BranchKey,
    configuration: &LogConfiguration,
    end_lsn: Option<Lsn>,
) -> Result<()> {
    let topology = environment.get_topology();
    let members = configuration.members.iter();
    let members = members.filter(|member| !topology.is_down(&member.node));
    match ask_members(environment, key, members, end_lsn).await {
        answers if answers.is_empty() => Err(Error::new_unavailable(
            "no member that has the end of its log answers",
        )),
        answers if answers.contains(&false) => Err(Error::new_unavailable(BACKUP_LAGS)),
        _ => Ok(()),
    }
}

/// Succeeds if the members that `joint` removes may leave. A log that lacks a copy never waits.
pub(crate) async fn check_removal(
    environment: &impl Environment,
    topology: &Topology,
    key: BranchKey,
    joint: &LogConfiguration,
) -> Result<()> {
    let is_degraded = !(joint.members.iter()).all(|member| topology.is_member_available(member));
    let is_removed =
        |member: &&LogMember| !joint.next_members.iter().flatten().any(|it| it == *member);
    let removed = joint.members.iter().filter(is_removed);
    if is_degraded
        || !ask_members(environment, key, removed, None)
            .await
            .contains(&false)
    {
        return Ok(());
    }
    Err(Error::new_unavailable(BACKUP_LAGS))
}
