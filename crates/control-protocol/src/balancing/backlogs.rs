//! Takes a shard from an owner that cannot keep up with its log, once another node has shown that it can.
//!
//! The other node first becomes the standby, which changes nothing that is stored. It becomes the
//! owner only after it has ingested a position that the owner is far from. If the log nodes or the
//! object store are slow, no node gets there. A standby neither compacts nor uploads, so it can also
//! pass an owner that merely has more load than any node can take: such a shard moves once, and not
//! again until it has been without a backlog for `RECOVERY_DURATION`.

use super::{RECORD_AGE_MAX, plan::Reports};
use crate::{
    Environment,
    calls::call_while_up,
    clock::run_until_timeout,
    computes,
    placement::Topology,
    shards::{self, ShardChange},
};
use catalog::TenantRecord;
use futures::future::join_all;
use rpc::page::WarmStandby;
use std::{collections::BTreeMap, time::Duration};
use types::{Lsn, NodeAddress, ShardId, TenantId, coverage::IngestBacklog};

/// An owner is slow if it needs more than this many times the 5 s of its report to catch up.
const REMAINING_PERIODS_MAX: u64 = 2;
const RECOVERY_DURATION: Duration = Duration::from_secs(600);
const SHARDS_PER_ROUND_MAX: usize = 16;
/// Includes the second for which a standby waits before it reports whether it is warm.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);
const POSITION_TIMEOUT: Duration = Duration::from_secs(1);

type TenantShard = (TenantId, ShardId);

#[derive(Default)]
pub(super) struct BacklogMover {
    /// The shards that it has moved: the new owner, and when that last had a backlog.
    moved_shards: BTreeMap<TenantShard, (NodeAddress, Duration)>,
    /// The shards that it has examined, so that others come first if there are too many.
    examined_at: BTreeMap<TenantShard, Duration>,
}

#[derive(Debug, PartialEq, Eq)]
enum Step {
    AddStandby(NodeAddress),
    /// Promotes the standby if it ingests `target_lsn` in time.
    TestStandby(NodeAddress),
}

/// `backlog` is the owner's, and `target_lsn` is committed.
fn choose_step(
    topology: &Topology,
    reports: &Reports,
    tenant: &TenantRecord,
    backlog: &IngestBacklog,
    target_lsn: Lsn,
) -> Option<Step> {
    if target_lsn <= backlog.ingested_lsn + backlog.recent_bytes * REMAINING_PERIODS_MAX {
        return None;
    }
    let assignment = &tenant.page_shards[usize::from(backlog.shard.index)];
    if let Some(standby) = assignment
        .standby
        .as_ref()
        .filter(|it| !topology.is_down(it))
    {
        let accepts_work = topology.find_node(&standby.name)?.accepts_work();
        return accepts_work.then(|| Step::TestStandby(standby.clone()));
    }
    let mut candidates = topology.clone();
    candidates.nodes.retain(|view| {
        let report = reports.get(&view.record.node);
        view.accepts_work() && report.is_some_and(|it| it.backlogs.is_empty())
    });
    let target = candidates.choose_page_node(tenant.id, &tenant.page_shards);
    Some(Step::AddStandby(target.ok()?.record.node.clone()))
}

impl BacklogMover {
    /// Returns whether the shard has moved too recently to move again.
    fn is_recovering(&self, tenant: TenantId, shard: ShardId) -> bool {
        self.moved_shards.contains_key(&(tenant, shard))
    }

    /// Returns the backlogs of the shards that may move, each with its node, least recently examined first.
    fn list_backlogs<'a>(
        &mut self,
        reports: &'a Reports,
        now: Duration,
    ) -> Vec<(&'a NodeAddress, &'a IngestBacklog)> {
        self.moved_shards.retain(|&(tenant, shard), (owner, time)| {
            if reports
                .get(owner)
                .is_some_and(|it| it.has_backlog(tenant, shard))
            {
                *time = now;
            }
            now - *time < RECOVERY_DURATION
        });
        self.examined_at
            .retain(|_, time| now - *time < RECOVERY_DURATION);
        let nodes = reports.iter();
        let mut backlogs = Vec::from_iter(
            nodes.flat_map(|(node, report)| report.backlogs.iter().map(move |it| (node, it))),
        );
        backlogs.retain(|(_, it)| !self.is_recovering(it.key.tenant, it.shard));
        backlogs.sort_by_key(|(_, it)| self.examined_at.get(&(it.key.tenant, it.shard)));
        backlogs
    }

    pub async fn run_round(&mut self, environment: &impl Environment, reports: &Reports) {
        let now = environment.get_monotonic_time();
        let mut backlogs = self.list_backlogs(reports, now);
        if backlogs.is_empty() {
            return;
        }
        backlogs.truncate(SHARDS_PER_ROUND_MAX);
        let running = computes::list_running_computes(environment).await;
        let names = BTreeMap::from_iter(running.iter().map(|it| (it.key.tenant, &it.tenant_name)));
        let mut examinations = Vec::new();
        for (node, backlog) in backlogs {
            let shard = (backlog.key.tenant, backlog.shard);
            self.examined_at.insert(shard, now);
            examinations.extend(names.get(&shard.0).map(|name| async move {
                let owner = examine_backlog(environment, reports, name, node, backlog).await?;
                Some((shard, (owner, now)))
            }));
        }
        self.moved_shards
            .extend(join_all(examinations).await.into_iter().flatten());
    }
}

/// Returns the shard's new owner, if it has moved the shard. The next round repeats what fails.
async fn examine_backlog(
    environment: &impl Environment,
    reports: &Reports,
    tenant_name: &str,
    node: &NodeAddress,
    backlog: &IngestBacklog,
) -> Option<NodeAddress> {
    let (shard, index) = (backlog.shard, usize::from(backlog.shard.index));
    let tenant = environment
        .get_tenant(tenant_name, RECORD_AGE_MAX)
        .await
        .ok()?;
    let branch = tenant.get_branch(backlog.key.branch).ok()?;
    if tenant.page_shards.len() != usize::from(shard.count)
        || tenant.page_shards[index].node != *node
    {
        return None;
    }
    let spec = tenant.build_branch_spec(branch);
    let archived = run_until_timeout(
        environment,
        POSITION_TIMEOUT,
        environment.get_archived(&spec.log),
    );
    let archived_lsn = archived.await.and_then(Result::ok).map(|it| it.lsn);
    let lsn = archived_lsn.unwrap_or_default().max(backlog.requested_lsn);
    let step = choose_step(&environment.get_topology(), reports, &tenant, backlog, lsn)?;
    let (change, new_owner) = match step {
        Step::AddStandby(standby) => (ShardChange::new(&tenant, index, node, Some(&standby)), None),
        Step::TestStandby(standby) => {
            let request = WarmStandby { spec, shard, lsn };
            let status = call_while_up(environment, &standby, &request, CATCH_UP_TIMEOUT).await;
            status.ok().filter(|it| it.is_warm)?;
            (
                ShardChange::new(&tenant, index, &standby, Some(node)),
                Some(standby),
            )
        }
    };
    let (tenant_name, node) = (&tenant.name, &node.name);
    tracing::warn!(tenant = tenant_name, %shard, node, ?new_owner, "a page node cannot keep up with the log");
    if let Err(error) = shards::apply_changes(environment, &tenant, vec![change]).await {
        tracing::warn!(tenant = tenant_name, %error, "cannot change a tenant's page nodes yet");
        let current = environment.get_cached_tenant(tenant_name)?;
        return new_owner.filter(|owner| {
            current
                .page_shards
                .get(index)
                .is_some_and(|it| it.node == *owner)
        });
    }
    new_owner
}
