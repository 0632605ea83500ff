//! The takeovers that successors have announced, which the catalog may not show yet.

use rpc::succession::AnnounceTakeover;
use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::watch;
use types::{BranchKey, ComputeSpec};

/// Exceeds the interval between announcements plus the age of a controller's cached record.
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(3);

/// By the previous writer's branch and generation, an expiry and the successor's spec.
type Announcements = HashMap<(BranchKey, u32), (Instant, Arc<ComputeSpec>)>;

#[derive(Clone, Default)]
pub struct Takeovers(watch::Sender<Announcements>);

impl Takeovers {
    pub async fn record_takeover(self, request: AnnounceTakeover) -> rpc::Result<()> {
        let (writer, now) = (
            (request.spec.branch.log.key, request.previous_generation),
            Instant::now(),
        );
        self.0.send_if_modified(|announcements| {
            announcements.retain(|_, (expiry, _)| now < *expiry);
            let announcement = (now + ANNOUNCEMENT_LIFETIME, Arc::new(request.spec));
            announcements.insert(writer, announcement).is_none()
        });
        Ok(())
    }

    pub fn find_successor(&self, spec: &ComputeSpec) -> Option<Arc<ComputeSpec>> {
        let announcements = self.0.borrow();
        let (expiry, successor) =
            announcements.get(&(spec.branch.log.key, spec.writer_generation))?;
        (Instant::now() < *expiry).then(|| successor.clone())
    }

    pub async fn wait_for_successor(&self, spec: &ComputeSpec) -> Arc<ComputeSpec> {
        let mut changes = self.0.subscribe();
        loop {
            if let Some(successor) = self.find_successor(spec) {
                return successor;
            }
            changes.changed().await.expect("self must hold the sender");
        }
    }
}
