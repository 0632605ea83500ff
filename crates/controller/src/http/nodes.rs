//! `/v1/nodes`, for the operator.

use super::{
    Routes, State,
    error::{HttpError, HttpResult},
    extract::{NodePath, Operator, Parameters},
    preconditions::PreconditionHeaders,
};
use crate::{format_version, nodes, rebalancing, repair_status};
use axum::Json;
use types::FormatVersion;
use utoipa_axum::routes;

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_nodes))
        .routes(routes!(get_node_metrics))
        .routes(routes!(remove_node))
        .routes(routes!(drain_node, undrain_node))
        .routes(routes!(rebalance_nodes))
}

/// List the nodes and their states
#[utoipa::path(get, path = "/v1/nodes", responses((status = OK, body = api::NodeList)))]
async fn list_nodes(controller: State, _: Operator) -> Json<api::NodeList> {
    let is_repair_pending = repair_status::check_repair_pending(&controller).await;
    Json(api::NodeList {
        nodes: nodes::list_nodes(&controller),
        is_repair_pending,
        format_version: Some(controller.node.format.get_version().0),
        outdated_nodes: format_version::list_outdated_nodes(&controller, FormatVersion::NEWEST),
    })
}

/// Read a node's metrics
#[utoipa::path(get, path = "/v1/nodes/{node}/metrics", params(NodePath), responses((status = OK, body = api::NodeMetrics)))]
async fn get_node_metrics(controller: State, path: NodePath) -> HttpResult<Json<api::NodeMetrics>> {
    nodes::read_metrics(&controller, &path.node)
        .await
        .map(Json)
        .map_err(HttpError)
}

/// Start moving all work off a node
#[utoipa::path(put, path = "/v1/nodes/{node}/drain", params(NodePath, api::Preconditions), responses((status = OK, body = api::Node)))]
async fn drain_node(
    controller: State,
    path: NodePath,
    headers: PreconditionHeaders,
) -> HttpResult<Json<api::Node>> {
    nodes::set_draining(&controller, &path.node, true, headers.cluster_version)
        .await
        .map(Json)
        .map_err(HttpError)
}

/// Let a drained node take work again
#[utoipa::path(delete, path = "/v1/nodes/{node}/drain", params(NodePath, api::Preconditions), responses((status = OK, body = api::Node)))]
async fn undrain_node(
    controller: State,
    path: NodePath,
    headers: PreconditionHeaders,
) -> HttpResult<Json<api::Node>> {
    nodes::set_draining(&controller, &path.node, false, headers.cluster_version)
        .await
        .map(Json)
        .map_err(HttpError)
}

/// Forget a stopped node, and declare its disk destroyed
#[utoipa::path(delete, path = "/v1/nodes/{node}", params(NodePath, api::RemoveNode, api::Preconditions), responses((status = OK, body = api::Node)))]
async fn remove_node(
    controller: State,
    path: NodePath,
    headers: PreconditionHeaders,
    Parameters(query): Parameters<api::RemoveNode>,
) -> HttpResult<Json<api::Node>> {
    nodes::remove_node(
        &controller,
        &path.node,
        query.confirm,
        headers.cluster_version,
    )
    .await
    .map(Json)
    .map_err(HttpError)
}

/// Spread logs, page shards and suspended computes evenly over the nodes
#[utoipa::path(post, path = "/v1/rebalance", responses((status = OK, body = api::Rebalancing)))]
async fn rebalance_nodes(controller: State, _: Operator) -> HttpResult<Json<api::Rebalancing>> {
    rebalancing::rebalance_tenants(&controller)
        .await
        .map(Json)
        .map_err(HttpError)
}
