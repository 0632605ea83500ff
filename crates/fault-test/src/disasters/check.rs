//! Compares a recovered cluster with the record of its clients.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use serde_json::Value;

use super::clients::{BranchHistory, BranchName, Clients, STEADY_TENANTS, get_url, read_commits};
use crate::record::{Time, format_time, parse_time};
use crate::service::Service;

/// `ids` must be a prefix of `history` with every commit that was acknowledged by `complete_until`,
/// and none that was sent after `sent_until`.
fn check_prefix(
    history: &BranchHistory,
    ids: &[i64],
    [complete_until, sent_until]: [Time; 2],
) -> anyhow::Result<()> {
    let expected = history.commits.iter().map(|(id, _)| id).take(ids.len());
    ensure!(expected.eq(ids), "its commits are no prefix of the record");
    let (held, absent) = history.commits.split_at(ids.len());
    if let Some((id, request)) = absent.first() {
        ensure!(
            !request.is_acknowledged_by(complete_until),
            "it lacks commit {id}: {request:?}, and must be complete until {complete_until}"
        );
    }
    if let Some((id, request)) = held.last() {
        ensure!(
            request.sent_at <= sent_until,
            "it holds commit {id}, which was sent after {sent_until}: {request:?}"
        );
    }
    Ok(())
}

fn get_lost_start(branch: &Value) -> Option<Time> {
    parse_time(&branch["lost_intervals"][0]["start"])
}

async fn list_branches(service: &Service) -> anyhow::Result<BTreeMap<BranchName, Value>> {
    let get_text = |value: &Value| value.as_str().map(str::to_owned).context("no name");
    let mut branches = BTreeMap::new();
    let tenants = service.run_command(&["tenant", "list"]).await?;
    for tenant in tenants["tenants"].as_array().context("no tenants")? {
        let name = get_text(tenant).or_else(|_| get_text(&tenant["tenant"]))?;
        let listing = service.run_command(&["branch", "list", &name]).await?;
        for branch in listing["branches"].as_array().context("no branches")? {
            branches.insert((name.clone(), get_text(&branch["branch"])?), branch.clone());
        }
    }
    Ok(branches)
}

/// `backup_time` is `None` if nothing may be lost.
pub async fn check_branches(clients: &Clients, backup_time: Option<Time>) -> anyhow::Result<()> {
    let listed = list_branches(&clients.service).await?;
    let histories = clients.histories.lock().clone();
    let checks = histories.iter().map(async |(name, history)| {
        let check = check_branch(clients, name, history, listed.get(name), backup_time);
        check.await.with_context(|| format!("branch {name:?}"))
    });
    futures::future::try_join_all(checks).await?;
    let mut tenants = Vec::from_iter(listed.keys().map(|(tenant, _)| tenant));
    tenants.dedup();
    for tenant in tenants {
        clients.service.run_command(&["verify", tenant]).await?;
    }
    Ok(())
}

async fn check_branch(
    clients: &Clients,
    name: &BranchName,
    history: &BranchHistory,
    branch: Option<&Value>,
    backup_time: Option<Time>,
) -> anyhow::Result<()> {
    let catalog_time = backup_time.unwrap_or(Time::MAX);
    let Some(branch) = branch else {
        let is_expected = history.creation.is_acknowledged_by(catalog_time);
        ensure!(!is_expected || history.removal.is_some(), "it is absent");
        return Ok(());
    };
    let is_removed = (history.removal).is_some_and(|it| it.is_acknowledged_by(catalog_time));
    ensure!(!is_removed, "it has returned");
    let lost_start = get_lost_start(branch);
    ensure!(
        lost_start.is_some() == backup_time.is_some() && lost_start >= backup_time,
        "its lost interval starts at {lost_start:?}, and the backup is from {backup_time:?}"
    );
    let url = history.url.clone().map_or_else(|| get_url(branch), Ok)?;
    let ids = read_commits(&url).await?;
    let complete_until = lost_start.unwrap_or(Time::MAX);
    check_prefix(history, &ids, [complete_until, Time::MAX])?;
    if STEADY_TENANTS.contains(&&*name.0) {
        check_restores(&clients.service, name, history, lost_start).await?;
    }

    let mut continued = history.clone();
    continued.commits.truncate(ids.len());
    continued.url = Some(url.clone());
    clients.histories.lock().insert(name.clone(), continued);
    clients.write_commits(name, 1).await?;
    let later_ids = read_commits(&url).await?;
    ensure!(
        later_ids.split_last().is_some_and(|(_, rest)| rest == ids),
        "a commit after the recovery has changed the earlier ones"
    );
    Ok(())
}

async fn check_restores(
    service: &Service,
    (tenant, branch): &BranchName,
    history: &BranchHistory,
    lost_start: Option<Time>,
) -> anyhow::Result<()> {
    let restore = async |time| {
        let arguments = ["restore", tenant, "--at", &format_time(time)];
        service.run_command(&arguments).await
    };
    let shown = service
        .run_command(&["branch", "show", tenant, branch])
        .await?;
    let earliest = parse_time(&shown["earliest_restorable"]).context("no earliest instant")?;
    let last_commit = history.commits.last().context("no commit")?.1;
    let latest = lost_start.unwrap_or(last_commit.sent_at);
    if latest < earliest {
        return Ok(());
    }
    if let Some(start) = lost_start {
        let refusal = restore(start + 1).await.err();
        let refusal = refusal.context("a restore into the lost interval has succeeded")?;
        let nearest = parse_time(&refusal.body["nearest_reachable"]);
        ensure!(
            refusal.exit_code == Some(3) && nearest == Some(start),
            refusal
        );
    }
    for time in [earliest, rand::random_range(earliest..=latest), latest] {
        let ids = read_commits(&get_url(&restore(time).await?)?).await?;
        check_prefix(history, &ids, [time; 2]).with_context(|| format!("its copy at {time}"))?;
    }
    Ok(())
}
