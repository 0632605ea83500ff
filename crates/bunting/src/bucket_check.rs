//! `bunting object-store check`.

use object_client::{ObjectClient, ObjectStoreOptions};

use crate::output::Output;

pub async fn check_bucket(options: &ObjectStoreOptions, output: Output) -> anyhow::Result<()> {
    let results = ObjectClient::new(options)?.check_assumptions().await?;
    let lines = results.iter().map(|result| match &result.failure {
        Some(failure) => format!("FAILED  {}: {failure}", result.assumption),
        None => format!("ok      {}", result.assumption),
    });
    let text = Vec::from_iter(lines).join("\n");
    let is_usable = results.iter().all(|result| result.failure.is_none());
    anyhow::ensure!(is_usable, "Bunting cannot use this bucket:\n{text}");
    output.print_result(&serde_json::json!({ "checks": results }), || text.clone())
}
