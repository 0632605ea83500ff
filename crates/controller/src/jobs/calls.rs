//! Answers the calls of a running job's worker.

use super::{JOBS, JobBranch};
use control_protocol::error::{Error, Result};
use control_protocol::{Storage, logs};
use rpc::{Router, lineage::ResolveChanges};
use undo_worker::messages::{
    BeginCommit, CloseDatabase, ConfirmRetention, Cut, EndCommit, FindFirstRecord, GetBranchSpec,
    JobCall, ListDivergedBlocks, OpenDatabase, ReadSequenceExtrema, ResolveHead, RouteChangeQuery,
};

fn add_call<R: rpc::Request, F>(
    router: Router,
    handler: impl Fn(JobBranch, R) -> F + Copy + Send + Sync + 'static,
) -> Router
where
    F: Future<Output = Result<R::Response>> + Send + 'static,
{
    router.add_route((), move |(), call: JobCall<R>| async move {
        let job = JOBS.lock().get(&call.job_id).cloned();
        let job = job.ok_or_else(|| Error::new_unavailable("the job has ended"))?;
        let response = handler(
            JobBranch {
                job,
                id: call.branch,
            },
            call.request,
        );
        Ok(response.await.map_err(|error| error.0))
    })
}

pub fn create_router() -> Router {
    let mut router = add_call(Router::new(), open_database);
    router = add_call(router, async |branch: JobBranch, request: CloseDatabase| {
        branch.job.databases.lock().remove(&request.id);
        Ok(())
    });
    router = add_call(router, async |branch: JobBranch, _: ResolveHead| {
        resolve_head(&branch).await
    });
    router = add_call(
        router,
        async |JobBranch { job, id }: JobBranch, _: GetBranchSpec| {
            // Below format version 4, an undo makes this call before its commit.
            if let Some(token) = &job.token {
                token.check_token().await?;
            }
            Ok(job
                .tenant
                .build_branch_spec(job.tenant.get_live_branch(id)?))
        },
    );
    router = add_call(router, begin_commit);
    router = add_call(router, end_commit);
    router = add_call(router, route_change_query);
    router = add_call(router, confirm_retention);
    router = add_call(
        router,
        async |branch: JobBranch, request: FindFirstRecord| {
            branch
                .find_transaction_start(request.full_xid, request.lsn)
                .await
        },
    );
    router = add_call(
        router,
        async |branch: JobBranch, request: ReadSequenceExtrema| {
            branch
                .read_sequence_extrema(request.files, request.lsns)
                .await
        },
    );
    add_call(
        router,
        async |JobBranch { job, id }: JobBranch, request: ListDivergedBlocks| {
            job.controller
                .list_diverged_blocks(&job.tenant, [id, request.other_branch], request.file)
                .await
        },
    )
}

async fn open_database(
    JobBranch { job, id }: JobBranch,
    OpenDatabase { lsn, mut setup }: OpenDatabase,
) -> Result<(u64, service_session::ServiceRoute)> {
    let (controller, tenant) = (&job.controller, &job.tenant);
    let database = match lsn {
        Some(lsn) => {
            controller
                .open_snapshot_database(tenant, id, lsn, &setup)
                .await?
        }
        None => {
            // The superuser's set-up would commit there too.
            if tenant.get_live_branch(id)?.protection == catalog::Protection::ReadOnly {
                setup.statements.clear();
            }
            controller
                .open_live_database(tenant, id, job.authority, &setup)
                .await?
        }
    };
    if job.is_write && lsn.is_none() && database.route.spec.is_read_only {
        let message = "the branch is read-only; run `bunting branch unprotect` first";
        return Err(Error::new(api::ErrorCode::Forbidden, message));
    }
    let (database_id, route) = (rand::random(), database.route.clone());
    job.databases.lock().insert(database_id, database);
    Ok((database_id, route))
}

async fn begin_commit(JobBranch { job, id }: JobBranch, _: BeginCommit) -> Result<()> {
    let Some(token) = &job.token else {
        return Ok(());
    };
    job.is_committing.send_replace(true);
    let (job_id, hash) = (job.id, token.get_hash());
    let update = (job.controller).update_tenant(&job.tenant, move |record| {
        record.begin_undo_commit(id, job_id, &hash)
    });
    Ok(update.await.map(drop)?)
}

async fn end_commit(JobBranch { job, id }: JobBranch, _: EndCommit) -> Result<()> {
    if job.is_committing.send_replace(false) {
        let job_id = job.id;
        // If the write fails, the next revocation removes the entry.
        (job.controller).update_tenant_in_background(&job.tenant, move |record| {
            record.end_undo_commit(id, job_id);
            Ok(())
        });
    }
    Ok(())
}

async fn resolve_head(JobBranch { job, id }: &JobBranch) -> Result<Cut> {
    let branch = job.tenant.get_live_branch(*id)?;
    let head = logs::resolve_head(job.controller.as_ref(), &job.tenant, branch).await?;
    Ok(Cut {
        lsn: head.position.lsn,
        time: head.position.max_commit_time,
    })
}

async fn route_change_query(
    branch: JobBranch,
    RouteChangeQuery { query }: RouteChangeQuery,
) -> Result<(types::NodeAddress, ResolveChanges)> {
    let tenant = &branch.job.tenant;
    if let (Some(lease), Some(since)) = (&branch.job.lease, query.selection.get_since()) {
        lease.check_time(tenant, since)?;
    }
    let request = ResolveChanges {
        spec: tenant.build_branch_spec(tenant.get_live_branch(branch.id)?),
        through_lsn: resolve_head(&branch).await?.lsn,
        query,
    };
    Ok((tenant.page_shards[0].node.clone(), request))
}

async fn confirm_retention(
    JobBranch { job, .. }: JobBranch,
    ConfirmRetention { time }: ConfirmRetention,
) -> Result<()> {
    let Some(lease) = &job.lease else {
        return Ok(());
    };
    lease.check_time(&job.tenant, time)?;
    lease.confirm_time(&job.controller, &job.tenant, time).await
}
