//! A controller's environment on a simulated host. The decisions are those of `control_protocol`.

mod backup;
mod logs;
mod network;
mod operations;
mod parking;
mod promotions;
mod restores;
mod revocations;
mod storage;
mod view;

pub use backup::back_up_logs;
pub use operations::{create_tenant, run_operations};
pub use parking::park_logs;
pub use view::get_host;

use super::{
    store::StoreClient,
    world::{HOST_COUNT, LOG_NODE_COUNT, World},
};
use crate::fixture::TENANT_NAME;
use catalog::{Catalog, PasswordSeed, TenantRecord};
use control_protocol::{BranchFactory, Clock, Storage};
use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
    time::Duration,
};
use types::{BranchId, DiskId, LogSpec, Timestamp};

pub struct Controller {
    world: Rc<World>,
    host: usize,
    view: RefCell<view::View>,
    /// The open branches of the page node that this controller reaches, if there is one.
    pub page_branches: RefCell<BTreeMap<BranchId, layers::Branch>>,
    background_tasks: RefCell<Vec<super::scheduler::Task>>,
    /// The members that have answered, in the current attempt, that the backup lacks their frames.
    backup_holds: RefCell<BTreeSet<(BranchId, DiskId)>>,
    pub store: Rc<StoreClient>,
    catalog: Arc<Catalog>,
}

impl Controller {
    pub fn new(world: &Rc<World>) -> Self {
        let store = Rc::new(StoreClient::new(world));
        Self {
            world: world.clone(),
            host: world.draw_index(LOG_NODE_COUNT..HOST_COUNT),
            view: RefCell::new(view::View::new(world)),
            page_branches: RefCell::default(),
            background_tasks: RefCell::default(),
            backup_holds: RefCell::default(),
            catalog: Catalog::new(&store.objects),
            store,
        }
    }

    pub async fn get_record(&self) -> Arc<TenantRecord> {
        let record = self.get_current_tenant(TENANT_NAME).await;
        record.expect("the tenant must exist")
    }

    pub async fn get_writer_spec(&self, id: BranchId) -> (LogSpec, u32) {
        let record = self.get_record().await;
        let branch = &record.branches[&id];
        (record.build_log_spec(branch), branch.writer_generation)
    }
}

impl Clock for Controller {
    fn get_monotonic_time(&self) -> Duration {
        self.world.get_time()
    }

    fn get_wall_time(&self) -> Timestamp {
        self.world.read_clocks(self.host).wall
    }

    fn get_trusted_time(&self) -> Option<Timestamp> {
        Some(self.world.get_true_wall_time())
    }

    /// The trusted time is the true one here, so no host needs to contradict it.
    fn list_host_clocks(&self) -> std::collections::BTreeMap<String, Timestamp> {
        Default::default()
    }

    async fn sleep_for(&self, duration: Duration) {
        self.world.scheduler.sleep(duration).await;
    }
}

impl BranchFactory for Controller {
    /// A simulated compute starts only after its branch is published.
    type EarlyStart = ();

    fn generate_branch_identity(&self) -> (BranchId, PasswordSeed) {
        (
            BranchId(self.world.draw_number(2..u64::MAX)),
            PasswordSeed(0),
        )
    }

    fn start_early(&self, _: TenantRecord, _: BranchId) {}

    fn finish_early_start(&self, (): ()) {}
}
