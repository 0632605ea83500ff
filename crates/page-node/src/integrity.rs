//! The handlers of `rpc::integrity`.

use crate::error::convert_error;
use crate::registry::BranchRegistry;
use crate::retention::{convert_report, rebuild_damaged_runs};
use futures::{StreamExt, TryStreamExt, stream};
use pg_ingest::{PostgresMaterializer, build_restart_checkpoint};
use rpc::integrity::{RestoreTemplate, RewindShard, RewoundShard, ScrubLayers, ScrubbedLayers};
use rpc::{ErrorKind, Result};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};
use types::{BranchSpec, Replica, ShardId, TenantId, Timestamp, envelope::Format};

const CURSOR_FORMAT: Format = Format {
    name: "cursor of a scrub",
    magic: *b"BLSC",
    version: 1,
};
const CONCURRENT_REWINDS_MAX: usize = 16;
/// The object store's times are rounded to seconds, and its clock is not the operator's.
const STORE_CLOCK_MARGIN: Duration = Duration::from_secs(2);

/// Describes the shard for a change of its stored manifest, which only its owner may make.
async fn describe_branch(
    registry: &BranchRegistry,
    spec: &BranchSpec,
    shard: ShardId,
) -> Result<layers::BranchOptions> {
    let (Replica::Owner, assignment_generation) = registry.check_assignment(spec, shard)? else {
        return Err(ErrorKind::InvalidRequest
            .with_message(format!("the standby of shard {shard} writes nothing")));
    };
    let template = registry.templates.load_template(spec.template).await?;
    Ok(layers::BranchOptions {
        key: spec.log.key,
        shard,
        start_lsn: spec.log.start.lsn,
        parent: None,
        assignment_generation,
        is_standby: false,
        materializer: Arc::new(PostgresMaterializer { template, shard }),
    })
}

pub(crate) async fn scrub_layers(
    registry: Arc<BranchRegistry>,
    request: ScrubLayers,
) -> Result<ScrubbedLayers> {
    let ScrubLayers {
        spec,
        shard,
        horizon_lsn,
        is_never_rewound,
        rewound_assignment,
        cursor,
        byte_count,
    } = request;
    let cursor = cursor.and_then(|bytes| CURSOR_FORMAT.decode(&bytes).ok());
    let mut repair_count = 0;
    if cursor.is_none() {
        let options = describe_branch(&registry, &spec, shard).await?;
        let rewound_assignment =
            (!is_never_rewound).then(|| rewound_assignment.unwrap_or(u32::MAX));
        let restore = registry
            .store
            .restore_manifest(options, horizon_lsn, rewound_assignment);
        if restore.await.map_err(convert_error)? {
            registry.close_shard(spec.log.key.tenant, shard).await;
            repair_count += 1;
        }
    }
    let branch = registry.open_branch(&spec, shard).await?;
    let scrub = || async {
        let step = branch.layers.scrub_runs(cursor, horizon_lsn, byte_count);
        step.await.map_err(convert_error)
    };
    let (mut report, mut next_cursor) = scrub().await?;
    if rebuild_damaged_runs(&branch, &report).await {
        repair_count += report.damaged_runs.len() as u64;
        (report, next_cursor) = scrub().await?;
        repair_count = repair_count.saturating_sub(report.damaged_runs.len() as u64);
    }
    Ok(ScrubbedLayers {
        report: convert_report(report),
        repair_count,
        cursor: next_cursor.map(|cursor| CURSOR_FORMAT.encode(&cursor).into()),
    })
}

pub(crate) async fn restore_template(
    registry: Arc<BranchRegistry>,
    RestoreTemplate(id): RestoreTemplate,
) -> Result<bool> {
    let Some(bytes) = registry.templates.read_local_object(id).await else {
        return Ok(false);
    };
    let key = id.get_object_key();
    tracing::warn!(key, "replacing a damaged object with a cached copy");
    let result = registry.node.objects.put_object(&key, bytes.into()).await;
    result.map_err(|error| ErrorKind::Unavailable.with_message(error))?;
    Ok(true)
}

/// Keeps a shard closed, so that no rewound child is ingested on top of a parent that is not.
struct RewindGuard<'a>(&'a BranchRegistry, (TenantId, ShardId));

impl Drop for RewindGuard<'_> {
    fn drop(&mut self) {
        self.0.rewound_shards.lock().remove(&self.1);
    }
}

pub(crate) async fn rewind_shard(
    registry: Arc<BranchRegistry>,
    RewindShard {
        branches,
        shard,
        since,
    }: RewindShard,
) -> Result<RewoundShard> {
    let Some((spec, _)) = branches.first() else {
        return Ok(RewoundShard::default());
    };
    let (tenant, (replica, _)) = (spec.log.key.tenant, registry.check_assignment(spec, shard)?);
    if !registry.rewound_shards.lock().insert((tenant, shard)) {
        let message = format!("another reingest is preparing shard {shard} of tenant {tenant}");
        return Err(ErrorKind::Unavailable.with_message(message));
    }
    let _guard = RewindGuard(&registry, (tenant, shard));
    registry.close_shard(tenant, shard).await;
    if replica == Replica::Standby {
        return Ok(RewoundShard::default());
    }
    let since =
        since.map(|time| UNIX_EPOCH + (time - STORE_CLOCK_MARGIN).duration_since(Timestamp::ZERO));
    let rewinds = Vec::from_iter(branches.iter().map(|(spec, horizon)| async {
        let options = describe_branch(&registry, spec, shard).await?;
        let horizon = build_restart_checkpoint(registry.node.format.get_version(), *horizon);
        let rewind = registry.store.rewind_branch(options, horizon, since);
        rewind.await.map_err(convert_error)
    }));
    let outcomes: Vec<_> = stream::iter(rewinds)
        .buffered(CONCURRENT_REWINDS_MAX)
        .try_collect()
        .await?;
    Ok(RewoundShard {
        lsns: outcomes.iter().map(|outcome| outcome.lsn).collect(),
        kept_layer_count: outcomes
            .iter()
            .map(|outcome| outcome.kept_suspect_count)
            .sum(),
    })
}
