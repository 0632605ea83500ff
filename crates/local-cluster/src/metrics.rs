//! Reads a node's `/metrics`.

use crate::LocalCluster;

impl LocalCluster {
    /// Returns the node's metrics in the Prometheus text format.
    pub async fn read_metrics(&self, name: &str) -> anyhow::Result<String> {
        let url = self.get_node_status(self.get_node(name)?).metrics_url;
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        let response = http.build()?.get(url).send().await?;
        Ok(response.error_for_status()?.text().await?)
    }

    /// Sums the series of `metric` over all labels. A metric that was never recorded is zero.
    pub async fn read_metric(&self, name: &str, metric: &str) -> anyhow::Result<f64> {
        let text = self.read_metrics(name).await?;
        let series = text.lines().filter_map(|line| line.strip_prefix(metric));
        series
            .filter(|rest| rest.starts_with([' ', '{']))
            .map(|rest| Ok(rest.rsplit(' ').next().unwrap_or_default().parse::<f64>()?))
            .sum()
    }
}
