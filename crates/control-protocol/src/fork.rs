//! Creating a branch: at its source's head, or at a past instant.
//!
//! The steps are: reach the position, find the cut, archive through it, and publish. They use the
//! cached record; the compare-and-swap that publishes checks what they assumed about it.

use crate::{
    Environment,
    archived_positions::find_archived_bound,
    assignments,
    calls::call_while_up,
    clock::{RequestClock, run_until_timeout},
    cut_clocks::may_record_cut,
    cut_search::{find_bounded_cut, send_cut_request},
    deleted_logs::is_log_deleted,
    error::{Error, Result},
    fences, log_clocks, logs,
    records::{self, RECORD_AGE_MAX},
    window::refuse_time,
};
use catalog::{
    ArchivedHead, Authority, BranchRecord, ClientRequest, CutBound, FoundCut, NewBranch,
    OperationId, Preconditions, Refusal, TenantRecord,
};
use log_client::Head;
use outcomes::ErrorCode;
use rpc::page::{FindCut, ResolveLsn};
use std::{sync::Arc, time::Duration};
use types::{BranchId, CLOCK_SKEW_MAX, LogPoint, Lsn, Timestamp};

const FORK_TIMEOUT: Duration = Duration::from_secs(55);
const RETENTION_READ_TIMEOUT: Duration = Duration::from_secs(1);
const BOUND_CHECK_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(200);
const FAILOVER_RETRY_DELAY: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug)]
pub enum Target {
    Head,
    Time(Timestamp),
    Lsn(Lsn),
}

#[derive(Clone, Debug)]
pub struct ForkRequest {
    pub operation: OperationId,
    pub source: String,
    /// `None` derives a free name from the target time.
    pub name: Option<String>,
    pub target: Target,
    pub expires_at: Option<Timestamp>,
    pub clock: RequestClock,
    pub authority: Authority,
    pub expected: Preconditions,
}

/// Why one attempt failed.
enum Failure {
    /// A page node or the catalog did not serve, or the record changed. Another attempt may work.
    Transient(Error),
    /// Final, unless the attempt used an outdated record.
    Refused(Error),
    /// A refusal because the source's log is deleted, which usually shows that the record is outdated.
    DeletedLog(Error),
    /// The publication may have taken effect, or still may, so no refusal can follow.
    Unconfirmed(Error),
}

impl<E: Into<Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self::Refused(error.into())
    }
}

/// The branch whose own log holds the cut, and how far to search it.
pub struct SearchRange<'a> {
    pub branch: &'a BranchRecord,
    pub through_lsn: Lsn,
    /// Present if `through_lsn` may not be archived yet.
    head: Option<Head>,
    /// No longer log gives the target another cut.
    is_complete: bool,
}

impl SearchRange<'_> {
    fn describe_cut(&self, time: Timestamp, point: LogPoint) -> FoundCut {
        FoundCut {
            branch: self.branch.id,
            cut: CutBound {
                time,
                lsn: point.lsn,
                is_final: self.is_complete,
                searched_lsn: self.through_lsn,
            },
            used_bound: self.branch.find_cut_bound(time),
            used_last_bound: self.branch.cut_bounds.last().copied(),
            redundant_bound: None,
        }
    }
}

/// Returns a published record that holds the branch created by `request.operation`.
pub async fn fork_branch(
    environment: &impl Environment,
    name: &str,
    request: &ForkRequest,
) -> Result<Arc<TenantRecord>> {
    let deadline = environment.get_monotonic_time() + FORK_TIMEOUT;
    let mut tenant = environment.get_tenant(name, Duration::MAX).await?;
    // Rereading meanwhile spares the compare-and-swap a conflict after another controller's write.
    environment.prefetch_tenant(name, RECORD_AGE_MAX);
    loop {
        let failure = match try_fork(environment, &tenant, request, deadline).await {
            Ok(tenant) => return Ok(tenant),
            Err(failure) => failure,
        };
        // A refusal of the time must also be given during an outage. Any other needs a current record.
        let current = match &failure {
            Failure::Refused(error)
                if ![ErrorCode::TimeOutOfRange, ErrorCode::Unavailable].contains(&error.0.code) =>
            {
                environment.get_current_tenant(name).await
            }
            Failure::DeletedLog(_) => environment.get_current_tenant(name).await,
            _ => records::get_available_tenant(environment, name, Duration::ZERO).await,
        };
        let current = current.map_err(|error| match &failure {
            Failure::Unconfirmed(cause) => cause.clone(),
            _ => error,
        })?;
        if current.find_created_branch(request.operation).is_some() {
            return Ok(current);
        }
        let has_time = environment.get_monotonic_time() + RETRY_DELAY < deadline;
        let topology = environment.get_topology();
        let can_fail_over = topology.is_down(&tenant.page_shards[0].node)
            && topology
                .iter_role(types::Role::PageNode)
                .any(|node| node.is_answering);
        match failure {
            Failure::Unconfirmed(error) => return Err(error),
            Failure::Transient(_) if has_time && can_fail_over => {
                environment.sleep_for(FAILOVER_RETRY_DELAY).await;
            }
            Failure::Transient(_) if has_time => environment.sleep_for(RETRY_DELAY).await,
            Failure::Refused(_) | Failure::DeletedLog(_)
                if has_time && differs_for(request, &tenant, &current) => {}
            Failure::Transient(error) | Failure::Refused(error) | Failure::DeletedLog(error) => {
                return Err(explain_failure(environment, &current, request, error));
            }
        }
        tenant = current;
    }
}

/// The cut of an instant, which a late commit can still change until [`record_instant`] succeeds.
pub struct InstantCut {
    pub point: LogPoint,
    found: FoundCut,
    head: Option<Head>,
}

impl InstantCut {
    /// Differs between branches that have diverged below the cut. URLs hold it, so it must not change.
    pub fn compute_hash(&self) -> u32 {
        let time = self.point.max_commit_time.0.to_string();
        crate::placement::compute_hash(self.point.lsn.0, &time) as u32
    }
}

/// Returns the cut at which a restore of `source` to `time` would start, and the branch whose own log
/// holds it. Refuses the same times, and publishes nothing.
pub async fn find_instant<'a>(
    environment: &impl Environment,
    tenant: &'a TenantRecord,
    source: &'a BranchRecord,
    time: Timestamp,
    clock: RequestClock,
) -> Result<(&'a BranchRecord, InstantCut)> {
    let request = ForkRequest {
        operation: OperationId(0),
        source: source.name.clone(),
        name: None,
        target: Target::Time(time),
        expires_at: None,
        clock,
        authority: Authority::Tenant,
        expected: Preconditions::default(),
    };
    let deadline = environment.get_monotonic_time() + FORK_TIMEOUT;
    let find = async {
        let range = get_target_range(environment, tenant, source, &request).await?;
        let point = find_start(environment, tenant, &range, request.target, deadline).await?;
        let (found, head) = (range.describe_cut(time, point), range.head);
        Ok((range.branch, InstantCut { point, found, head }))
    };
    find.await.map_err(|failure| match failure {
        Failure::Transient(error)
        | Failure::Refused(error)
        | Failure::DeletedLog(error)
        | Failure::Unconfirmed(error) => explain_failure(environment, tenant, &request, error),
    })
}

/// Makes `cut`, which was found with the current record `tenant`, that of every later session and
/// restore. Returns false if another request has decided the instant meanwhile.
pub async fn record_instant(
    environment: &impl Environment,
    tenant: &TenantRecord,
    InstantCut {
        mut found, head, ..
    }: InstantCut,
) -> Result<bool> {
    let branch = tenant.get_branch(found.branch)?;
    if found.used_bound.is_some()
        || !may_record_cut(environment, tenant, branch, found.cut.time).await
    {
        return Ok(true);
    }
    let archive = async {
        match head.filter(|head| head.archived.lsn < found.cut.lsn) {
            Some(head) => logs::archive_head(environment, &head).await.map(drop),
            None => Ok(()),
        }
    };
    let find_redundant_bound = async {
        let last = branch.cut_bounds.last();
        let last = last.filter(|it| !it.is_final && it.lsn < found.cut.lsn)?;
        let request = FindCut {
            spec: tenant.build_branch_spec(branch),
            time: last.time,
            through_lsn: found.cut.lsn,
            expects_boot: false,
        };
        // Without an answer the bound stays, which costs only space.
        let cut = send_cut_request(environment, tenant, request, BOUND_CHECK_TIMEOUT).await;
        cut.is_ok_and(|cut| cut.lsn == last.lsn).then_some(*last)
    };
    let (archived, redundant_bound) = futures::join!(archive, find_redundant_bound);
    archived?;
    found.redundant_bound = redundant_bound;
    let update = environment.update_tenant(tenant, move |record| record.record_cut(&found));
    match update.await {
        Ok(_) => Ok(true),
        Err(catalog::Error::Refused(Refusal::Outdated)) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

/// Adds the nearest reachable instant to a refusal that cleanup caused.
fn explain_failure(
    environment: &impl Environment,
    tenant: &TenantRecord,
    request: &ForkRequest,
    error: Error,
) -> Error {
    let is_bare = error.0.code == ErrorCode::TimeOutOfRange && error.0.nearest_reachable.is_none();
    match request.target {
        Target::Time(time) if is_bare => environment.get_retention().refuse_early_time(
            tenant,
            time,
            request.clock.get_current_time(environment),
        ),
        _ => error,
    }
}

async fn try_fork(
    environment: &impl Environment,
    tenant: &Arc<TenantRecord>,
    request: &ForkRequest,
    deadline: Duration,
) -> std::result::Result<Arc<TenantRecord>, Failure> {
    if tenant.find_created_branch(request.operation).is_some() {
        return Ok(tenant.clone());
    }
    let mut tenant = assignments::fail_over(environment, tenant.clone(), None).await?;
    if let Some(name) = &request.name {
        tenant = fences::release_name(environment, &tenant, name).await?;
        tenant.check_name_is_free(name)?;
    }
    let source = tenant.find_live_branch(&request.source)?;
    let range = get_target_range(environment, &tenant, source, request).await?;
    let archive = async {
        let Some(head) = &range.head else {
            return Ok(());
        };
        let Err(cause) = logs::archive_head(environment, head).await else {
            return Ok(());
        };
        get_archived_range(environment, &tenant, source, request, &cause).await?;
        // The archive has passed the target meanwhile, so the next attempt needs no upload.
        Err(Failure::Transient(cause))
    };
    let mut early_start = None;
    let prepare = async {
        let cut = find_start(environment, &tenant, &range, request.target, deadline).await;
        let cut = cut.map_err(|error| match error.0.code {
            ErrorCode::Unavailable => Failure::Transient(error),
            _ => Failure::Refused(error),
        })?;
        let new = plan_branch(
            environment,
            &tenant,
            request,
            source.id,
            range.branch.id,
            cut,
        )?;
        if let Target::Time(_) = request.target {
            early_start = Some(environment.start_early(build_draft(&tenant, &new)?, new.id));
        }
        Ok::<_, Failure>(new)
    };
    let outcome = match futures::try_join!(prepare, archive) {
        Ok((new, ())) => {
            let cut = match new.restored_time {
                Some(time) if may_record_cut(environment, &tenant, range.branch, time).await => {
                    Some(range.describe_cut(time, new.start))
                }
                _ => None,
            };
            publish_branch(environment, &tenant, source, request, new, cut).await
        }
        Err(failure) => Err(failure),
    };
    if let Some(early_start) = early_start {
        environment.finish_early_start(early_start);
    }
    outcome
}

async fn get_target_range<'a>(
    environment: &impl Environment,
    tenant: &'a TenantRecord,
    source: &'a BranchRecord,
    request: &ForkRequest,
) -> std::result::Result<SearchRange<'a>, Failure> {
    let start = tenant.find_copy_history_start(source, request.authority)?;
    if let Target::Time(time) = request.target
        && start.is_limited()
        && time < start.time
    {
        let now = request.clock.get_current_time(environment);
        let window_start = environment.get_retention().get_suggested_start(tenant, now);
        let reason = "is before the history that a restricted token and its copies can read";
        return Err(refuse_time(time, reason, start.time.max(window_start)).into());
    }
    if let Target::Time(time) = request.target
        && let Some(lost) = source.find_lost_interval(time)
    {
        let now = request.clock.get_current_time(environment);
        let earliest = environment.get_retention().get_suggested_start(tenant, now);
        let nearest = Some(lost.start).filter(|time| *time >= earliest.max(start.time));
        let after_loss = (lost.end + Duration::from_micros(1)).max(earliest);
        let reason = format!(
            "is in the interval from {} to {}, whose commits a recovery from the backup has lost",
            lost.start, lost.end
        );
        return Err(refuse_time(time, &reason, nearest.unwrap_or(after_loss)).into());
    }
    if let Target::Lsn(lsn) = request.target
        && lsn < source.start.lsn
        && let Some(branch) = tenant.iter_continued(source).find(|it| it.start.lsn <= lsn)
    {
        return Ok(SearchRange {
            branch,
            through_lsn: lsn,
            head: None,
            is_complete: true,
        });
    }
    let confirm_time = async || {
        // Without a quorum of disks, only the archive answers, and that needs no clock.
        if matches!(request.target, Target::Time(_))
            && !logs::is_quorum_destroyed(environment, source)
        {
            log_clocks::confirm_request_time(environment, source, request.clock).await?;
        }
        Ok::<_, Error>(())
    };
    // The publication checks that the source still has this configuration.
    let resolve_head = async || {
        confirm_time().await?;
        logs::resolve_recorded_head(environment, tenant, source).await
    };
    let get_head_range = async || match resolve_head().await {
        Ok(head) => Ok(SearchRange {
            branch: source,
            through_lsn: head.position.lsn,
            is_complete: matches!(request.target, Target::Time(time) if time < head.position.max_commit_time),
            head: Some(head),
        }),
        Err(cause) => get_archived_range(environment, tenant, source, request, &cause).await,
    };
    let Target::Time(time) = request.target else {
        return get_head_range().await;
    };
    let is_early = || {
        time < environment
            .get_retention()
            .get_start(tenant, request.clock.received_at)
    };
    if is_early() {
        // Another controller may have lengthened the window. In an outage the cached one stands.
        let _ = run_until_timeout(
            environment,
            RETENTION_READ_TIMEOUT,
            environment.read_retention(),
        )
        .await;
    }
    if is_early() {
        let retention = environment.get_retention();
        if logs::is_quorum_destroyed(environment, source) {
            // The last state of a branch stays restorable, however long it has been idle.
            let end = logs::get_archived_end(environment, tenant, source).await;
            let (through_lsn, latest) = end.map_err(Failure::Transient)?;
            if time == latest {
                return Ok(SearchRange {
                    branch: source,
                    through_lsn,
                    head: None,
                    is_complete: false,
                });
            }
            let now = request.clock.get_current_time(environment);
            if latest < retention.get_suggested_start(tenant, now) {
                let reason = format!(
                    "is outside the retention window of {retention}, and most log disks of {:?} are lost",
                    source.name
                );
                return Err(refuse_time(time, &reason, latest).into());
            }
        }
        let now = request.clock.get_current_time(environment);
        return Err(retention.refuse_early_time(tenant, time, now).into());
    }
    if time > request.clock.received_at {
        let archive = async {
            confirm_time().await?;
            let head = logs::resolve_head(environment, tenant, source).await?;
            logs::archive_head(environment, &head).await?;
            // Keeps the suggested instant restorable if the log quorum or the uploads fail next.
            let archived = ArchivedHead {
                time: request.clock.received_at,
                lsn: head.position.lsn,
            };
            let key = tenant.get_key(source);
            environment
                .store_archived_head(key, archived, archived.time + FORK_TIMEOUT)
                .await
        };
        return match archive.await {
            Ok(()) => Err(refuse_time(time, "is in the future", request.clock.received_at).into()),
            Err(cause) => get_archived_range(environment, tenant, source, request, &cause).await,
        };
    }
    let segment = tenant.find_segment(source, time);
    let through_lsn = match segment.end {
        Some(end) => end,
        None => match find_archived_bound(environment, tenant, source, time).await {
            Some(archived_lsn) => archived_lsn,
            None => return get_head_range().await,
        },
    };
    Ok(SearchRange {
        branch: segment.branch,
        through_lsn,
        head: None,
        is_complete: true,
    })
}

/// Reaches the target through the archive alone, after `cause` has kept the head from it.
async fn get_archived_range<'a>(
    environment: &impl Environment,
    tenant: &TenantRecord,
    source: &'a BranchRecord,
    request: &ForkRequest,
    cause: &Error,
) -> std::result::Result<SearchRange<'a>, Failure> {
    let name = &source.name;
    let unavailable =
        Error::new_unavailable(format!("cannot archive the head of {name:?}: {cause}"));
    let Target::Time(time) = request.target else {
        return Err(unavailable.into());
    };
    // An archive that cannot be read may hold `time`.
    let (range, head) = futures::join!(
        logs::get_archived_end(environment, tenant, source),
        environment.get_archived_head(tenant.get_key(source))
    );
    let (mut through_lsn, archive_end_time) =
        range.map_err(|_| Failure::Transient(unavailable.clone()))?;
    let mut latest = archive_end_time;
    let now = request.clock.get_current_time(environment);
    if let Some(head) = head.filter(|head| head.time <= now + CLOCK_SKEW_MAX) {
        (through_lsn, latest) = (through_lsn.max(head.lsn), latest.max(head.time));
    }
    latest = latest.min(request.clock.received_at);
    if time <= latest {
        return Ok(SearchRange {
            branch: source,
            through_lsn,
            head: None,
            is_complete: time < archive_end_time,
        });
    }
    if latest < environment.get_retention().get_suggested_start(tenant, now) {
        if !logs::is_quorum_destroyed(environment, source) {
            return Err(unavailable.into());
        }
        // No other instant is restorable outside the window.
        latest = archive_end_time;
    }
    let reason = format!("is past the last archived point of {name:?} ({cause})");
    let refusal = refuse_time(time, &reason, latest);
    if is_log_deleted(cause) {
        return Err(Failure::DeletedLog(refusal));
    }
    Err(refusal.into())
}

async fn find_start(
    environment: &impl Environment,
    tenant: &TenantRecord,
    range: &SearchRange<'_>,
    target: Target,
    deadline: Duration,
) -> Result<LogPoint> {
    let (branch, through_lsn) = (range.branch, range.through_lsn);
    let timeout = deadline.saturating_sub(environment.get_monotonic_time());
    match target {
        Target::Head => {
            find_cut(
                environment,
                tenant,
                branch,
                Timestamp::MAX,
                through_lsn,
                timeout,
            )
            .await
        }
        Target::Time(time) => {
            let earlier_cut = tenant.find_restored_cut(branch.id, time);
            let request = FindCut {
                spec: tenant.build_branch_spec(branch),
                time,
                through_lsn: earlier_cut.unwrap_or(through_lsn),
                expects_boot: true,
            };
            match earlier_cut {
                Some(_) => send_cut_request(environment, tenant, request, timeout).await,
                None => find_bounded_cut(environment, tenant, branch, request, timeout).await,
            }
        }
        Target::Lsn(lsn) if (branch.start.lsn..=through_lsn).contains(&lsn) => {
            let request = ResolveLsn {
                spec: tenant.build_branch_spec(branch),
                lsn,
            };
            Ok(call_while_up(environment, &tenant.page_shards[0].node, &request, timeout).await?)
        }
        Target::Lsn(lsn) => Err(Error::new_invalid_value(format!(
            "LSN {lsn} is outside the branch's own log, {} to {through_lsn}",
            branch.start.lsn
        ))),
    }
}

/// Returns the cut for `time` in `branch`'s own log up to the committed `through_lsn`.
pub async fn find_cut(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    time: Timestamp,
    through_lsn: Lsn,
    timeout: Duration,
) -> Result<LogPoint> {
    let request = FindCut {
        spec: tenant.build_branch_spec(branch),
        time,
        through_lsn,
        expects_boot: false,
    };
    find_bounded_cut(environment, tenant, branch, request, timeout).await
}

/// Each attempt takes a new ID, because an earlier one may have used its ID with another start.
fn plan_branch(
    environment: &impl Environment,
    tenant: &TenantRecord,
    request: &ForkRequest,
    source: BranchId,
    parent: BranchId,
    start: LogPoint,
) -> Result<NewBranch> {
    let topology = environment
        .get_topology()
        .require_version(tenant.get_postgres_version_at(tenant.get_branch(parent)?, start.lsn))?
        .avoid_silent_hosts()
        .restrict_to_home_zone(tenant.id);
    let (id, password_seed) = environment.generate_branch_identity();
    let default_name = || {
        let time = match request.target {
            Target::Time(time) => time,
            _ => request.clock.received_at,
        };
        format!("restore-{}", format_compact_time(time))
    };
    Ok(NewBranch {
        id,
        operation: request.operation,
        name: request.name.clone().unwrap_or_else(default_name),
        created_at: request.clock.get_current_time(environment) + request.clock.lag,
        expires_at: request.expires_at,
        source: Some(source),
        parent: Some(parent),
        password_seed,
        manager: request.authority,
        start,
        restored_time: match request.target {
            Target::Time(time) => Some(time),
            _ => None,
        },
        log_configuration: topology.choose_log_configuration(id)?,
        compute_host: topology.choose_compute_host(id)?.record.node.clone(),
    })
}

async fn publish_branch(
    environment: &impl Environment,
    tenant: &TenantRecord,
    source: &BranchRecord,
    request: &ForkRequest,
    new: NewBranch,
    cut: Option<FoundCut>,
) -> std::result::Result<Arc<TenantRecord>, Failure> {
    let (source, has_default_name) = (source.clone(), request.name.is_none());
    let expected = request.expected;
    let reads_purges = tenant.may_have_forgotten_operations();
    let is_purged = reads_purges
        && environment
            .is_creation_purged(tenant.id, new.operation)
            .await?;
    let update = environment.update_tenant(tenant, move |record| {
        if record.find_created_branch(new.operation).is_some() {
            return Ok(());
        }
        record.check_preconditions(new.operation, &expected)?;
        if is_purged || record.is_applied(new.operation) {
            return Err(Refusal::RemovedResult { subject: "branch" });
        }
        if record.may_have_forgotten_operations() && !reads_purges {
            return Err(Refusal::Outdated);
        }
        let current =
            record.find_expected_branch(&source.name, expected.branch, Authority::Tenant)?;
        // The head was read from this configuration, so it must have been current throughout.
        if !is_same_source(current, &source) {
            return Err(Refusal::Outdated);
        }
        let mut new = new.clone();
        if has_default_name {
            new.name = record.choose_free_name(&new.name);
        }
        // The request's entry outlasts the branch's purge.
        let request = ClientRequest {
            operation: new.operation,
            authority: new.manager,
            expected: Preconditions::default(),
        };
        record.apply_once(&request, Some(new.id), |record| {
            cut.iter().try_for_each(|cut| record.check_cut(cut))?;
            record.add_branch(new)?;
            cut.iter().try_for_each(|cut| record.record_cut(cut))
        })
    });
    update.await.map_err(|error| match error {
        catalog::Error::Refused(Refusal::Outdated) => Failure::Transient(error.into()),
        catalog::Error::Refused(Refusal::DeletedDuringWrite) | catalog::Error::Unavailable(_) => {
            Failure::Unconfirmed(error.into())
        }
        error => Failure::Refused(error.into()),
    })
}

/// Returns `tenant` as it would be with `new` published.
fn build_draft(tenant: &TenantRecord, new: &NewBranch) -> Result<TenantRecord> {
    let mut draft = tenant.clone();
    let name = draft.choose_free_name(&new.name);
    draft.add_branch(NewBranch {
        name,
        ..new.clone()
    })?;
    Ok(draft)
}

fn is_same_source(left: &BranchRecord, right: &BranchRecord) -> bool {
    left.id == right.id && left.log_configuration == right.log_configuration
}

/// Returns whether `current` differs from `used` in anything that can change the outcome.
fn differs_for(request: &ForkRequest, used: &TenantRecord, current: &TenantRecord) -> bool {
    let is_name_free = |tenant: &TenantRecord| {
        request
            .name
            .as_ref()
            .is_none_or(|name| tenant.find_live_branch(name).is_err())
    };
    let sources = (
        used.find_live_branch(&request.source),
        current.find_live_branch(&request.source),
    );
    let has_same_source = match sources {
        (Ok(left), Ok(right)) => is_same_source(left, right),
        (left, right) => left.is_ok() == right.is_ok(),
    };
    !has_same_source || is_name_free(used) != is_name_free(current)
}

/// Formats `time` for a branch name: `20270106T130509Z`.
pub fn format_compact_time(time: Timestamp) -> String {
    let text = time.to_string();
    let seconds = text.split('.').next().unwrap_or_default();
    format!("{}Z", seconds.replace(['-', ':', ' '], ""))
}
