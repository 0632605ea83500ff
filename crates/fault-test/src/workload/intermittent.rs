//! A tenant that is suspended between its requests, for about as long as parking its log takes.

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use futures::future::try_join_all;
use tokio_util::sync::CancellationToken;

use super::tenants::TenantFactory;
use super::{ATTEMPT_TIMEOUT, Branch, Context};
use crate::record::*;
use crate::wait::{RECOVERY_TIMEOUT, retry_until_success};

const TENANT_COUNT: usize = 4;
const IDLE_MILLISECONDS_MAX: u64 = 1200;

pub struct IntermittentTenant {
    pub main: Arc<Branch>,
}

impl IntermittentTenant {
    pub async fn create_tenants(context: &Arc<Context>) -> anyhow::Result<Vec<Self>> {
        let factory = TenantFactory::new(context).await?;
        try_join_all((0..TENANT_COUNT).map(async |_| {
            let main = factory.create_tenant(None).await?;
            Ok(Self { main })
        }))
        .await
    }

    /// Every request must succeed once the faults have ended.
    pub async fn alternate_until(&self, stop: &CancellationToken) -> anyhow::Result<()> {
        while !stop.is_cancelled() {
            self.main.commit_and_suspend().await?;
            let idle_time = rand::random_range(0..IDLE_MILLISECONDS_MAX);
            tokio::time::sleep(Duration::from_millis(idle_time)).await;
            if rand::random() {
                self.main.check_restore(get_time()).await?;
            } else {
                self.main.read_with_retries(ReadKind::Ordinary).await?;
            }
        }
        Ok(())
    }

    /// Opens a session, and runs `park`, which pauses its host. Then commits through the session, and
    /// through the next writer.
    pub async fn commit_across<T>(
        &self,
        park: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<()> {
        let session = self.main.connect_with_retries().await?;
        session.extend_chain(SINGLE_COMMIT_CHAIN_INDEX).await?;
        drop(park.await?);
        // The checks judge whatever this session is told.
        let late_commit = session.extend_chain(SINGLE_COMMIT_CHAIN_INDEX);
        let _ = tokio::time::timeout(ATTEMPT_TIMEOUT, late_commit).await;
        self.main.commit_with_retries().await
    }

    pub async fn wait_until_parked(&self) -> anyhow::Result<()> {
        let description = format!("parking {}", self.main.id);
        retry_until_success(&description, RECOVERY_TIMEOUT, || async {
            let details = self.main.fetch_details().await?;
            ensure!(details["is_parked"] == true, "{details}");
            Ok(())
        })
        .await
    }

    pub async fn read_and_verify(&self) -> anyhow::Result<()> {
        self.main.check_restore(get_time()).await?;
        self.main.commit_with_retries().await?;
        self.main.read_after_restart(ReadKind::Ordinary).await?;
        let service = &self.main.context.service;
        service.run_command(&["verify", &self.main.tenant]).await?;
        Ok(())
    }
}
