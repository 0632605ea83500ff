//! Runs `control_protocol::shedding` and `control_protocol::evacuation` on one of the controllers.

use crate::{Controller, balancing::wait_for_round};
use control_protocol::{evacuation::Evacuator, shedding::Shedder};
use node::Role;
use std::sync::Arc;

pub async fn shed_computes(controller: Arc<Controller>) {
    loop {
        let mut shedder = Shedder::new(controller.options.balancing.shedding_delay);
        while wait_for_round(&controller, Role::ComputeHost).await {
            shedder.run_round(controller.as_ref()).await;
        }
    }
}

pub async fn evacuate_hosts(controller: Arc<Controller>) {
    let has_usable_disk = |host: &types::NodeAddress| {
        let status = controller.health.get_status(&host.name)?;
        Some(!status.condition.is_disk_unusable)
    };
    loop {
        let mut evacuator = Evacuator::default();
        while wait_for_round(&controller, Role::ComputeHost).await {
            evacuator
                .run_round(controller.as_ref(), has_usable_disk)
                .await;
        }
    }
}
