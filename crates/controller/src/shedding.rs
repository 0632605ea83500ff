//! Runs `control_protocol::shedding` on one of the controllers.

use crate::{Controller, balancing::wait_for_round};
use control_protocol::shedding::Shedder;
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
