//! The handlers of `rpc::compute`.

use crate::{host::Host, ingress, template::build_template, verifiers::OwnerVerifier};
use compute_storage::PreloadMode;
use rpc::{
    ErrorKind, Router,
    compute::{
        BuildTemplate, CompleteMove, DisplacedCompute, GetCompute, GetHostLoad, GetWorkingSet,
        HandOverCompute, HasUnsavedState, ListComputes, ListDisplacedComputes, PreloadCompute,
        PurgeBranches, ReleaseCompute, ReserveHost, RevokeCompute, StartCompute, StopCompute,
        StoreStateCopy, UpdateCompute,
    },
    ingress::{CancelQuery, GetSessionSocket},
};
use std::sync::Arc;
use tokio::task::block_in_place;

pub fn create_router(host: &Arc<Host>) -> Router {
    let stream_host = host.clone();
    crate::succession::create_router(host)
        .route_streams(move |incoming| {
            tokio::spawn(ingress::serve_stream(stream_host.clone(), incoming));
        })
        .add_route(host.clone(), |host, request: CancelQuery| async move {
            ingress::cancel_query(&host, request).await
        })
        .add_route(host.clone(), crate::snapshot::instants::prepare_compute)
        .add_route(host.clone(), crate::upgrade::write_upgrade)
        .add_route(host.clone(), crate::replicas::list_replicas)
        .add_route(host.clone(), crate::replicas::hold_horizon)
        .add_route(host.clone(), crate::replicas::await_visibility)
        .add_route(host.clone(), |host, _: GetSessionSocket| async move {
            Ok(host.session_socket_path.clone())
        })
        .add_route(host.clone(), |host, request: StartCompute| async move {
            Ok(host.start_compute(request.spec).await?.get_status().clone())
        })
        .add_route(host.clone(), |host, request: UpdateCompute| async move {
            let mut stored = Ok(());
            if request.is_rotation {
                let (host, spec) = (host.clone(), request.spec.clone());
                let store = tokio::task::spawn_blocking(move || {
                    host.verifiers
                        .store_verifier(spec.branch.log.key, &OwnerVerifier::from_spec(&spec))
                });
                stored = store.await.unwrap_or_else(|error| Err(error.into()));
            }
            // The catalog has the new password already, so a running compute needs it in any case.
            host.update_compute(&request.spec).await?;
            stored.map_err(|error| ErrorKind::Internal.with_message(error))
        })
        .add_route(host.clone(), |host, request: StopCompute| async move {
            host.stop_compute(request).await
        })
        .add_route(host.clone(), |host, request: RevokeCompute| async move {
            host.revoke_compute(request).await
        })
        .add_route(host.clone(), |host, request: PreloadCompute| async move {
            // `CompleteMove` must know the proxies.
            host.node
                .directory
                .get_recent_nodes(node::Role::Proxy)
                .await;
            host.preload_compute(request.spec, PreloadMode::Complete)
                .await
        })
        .add_route(host.clone(), |host, request: GetWorkingSet| async move {
            Ok(host.get_working_set(request.key).await)
        })
        .add_route(host.clone(), |host, request: HandOverCompute| async move {
            host.hand_over_compute(request).await
        })
        .add_route(host.clone(), |host, request: StoreStateCopy| async move {
            let result = host.storage.store_state_copy(request.key, &request.state);
            result.map_err(|error| ErrorKind::Unavailable.with_message(error))
        })
        .add_route(host.clone(), |host, request: CompleteMove| async move {
            host.complete_move(request).await
        })
        .add_route(host.clone(), |host, request: ReleaseCompute| async move {
            Ok(host.release_compute(&request))
        })
        .add_route(host.clone(), |host, request: HasUnsavedState| async move {
            Ok(host.storage.has_staged_state(|key| key == request.key))
        })
        .add_route(host.clone(), |host, request: GetCompute| async move {
            Ok(host
                .get_compute(request.key)
                .and_then(|compute| compute.get_status()))
        })
        .add_route(host.clone(), |host, _: ListComputes| async move {
            Ok(host
                .list_computes()
                .iter()
                .filter_map(|compute| compute.get_status())
                .collect())
        })
        .add_route(host.clone(), list_displaced_computes)
        .add_route(host.clone(), |host, _: GetHostLoad| async move {
            Ok(host.build_load_report())
        })
        .add_route(host.clone(), |host, request: ReserveHost| async move {
            Ok(host.load.apply_reservation(&request.reservation))
        })
        .add_route(host.clone(), |host, request: PurgeBranches| async move {
            host.poolers.end_pools(|key| request.covers_branch(key));
            let result = host
                .storage
                .purge_branches(|key| request.covers_branch(key));
            result
                .and_then(|()| block_in_place(|| host.verifiers.purge_verifiers(&request)))
                .map_err(|error| ErrorKind::Internal.with_message(error))
        })
        .add_route(host.clone(), |host, request: BuildTemplate| async move {
            build_template(&host, request.postgres_version)
                .await
                .map_err(|error| ErrorKind::Internal.with_message(error))
        })
}

async fn list_displaced_computes(
    host: Arc<Host>,
    request: ListDisplacedComputes,
) -> rpc::Result<Vec<DisplacedCompute>> {
    let computes = host.list_computes();
    let specs = computes.iter().map(|it| it.get_spec()).filter(|spec| {
        let shards = spec.branch.page_shards.iter();
        let mut owners = shards.filter_map(|shard| shard.displaced_owner.as_ref());
        owners.any(|node| request.node_names.contains(&node.name))
    });
    Ok(Vec::from_iter(specs.map(|spec| DisplacedCompute {
        key: spec.branch.log.key,
        tenant_name: spec.tenant_name.clone(),
        catalog_version: spec.branch.catalog_version,
    })))
}
