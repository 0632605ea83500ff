//! The metrics of a local or a remote cluster's nodes, through its API.

use api_client::Service;
use futures::future::join_all;

/// Returns each selected node that is up and answers, with its metrics in the Prometheus text format.
pub(crate) async fn read_node_metrics(
    service: &Service,
    is_selected: impl Fn(&api::Node) -> bool,
) -> anyhow::Result<Vec<(api::Node, String)>> {
    let api::NodeList { mut nodes, .. } = service.get_resource(&["nodes"]).await?;
    nodes.retain(|node| node.state != api::NodeState::Down && is_selected(node));
    let reads = nodes.into_iter().map(async |node| {
        let path = ["nodes", &node.name, "metrics"];
        let metrics: api::NodeMetrics = service.get_resource(&path).await.ok()?;
        Some((node, metrics.text))
    });
    Ok(join_all(reads).await.into_iter().flatten().collect())
}

/// Returns the value of the label `name` in a line's `series`.
pub(crate) fn find_label<'a>(series: &'a str, name: &str) -> Option<&'a str> {
    let (_, rest) = series.split_once(&format!("{name}=\""))?;
    Some(rest.split_once('"')?.0)
}
