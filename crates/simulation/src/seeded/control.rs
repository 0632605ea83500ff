//! A controller's operations, on the production catalog: restores, fencing and membership change.

use super::{
    compute::run_computes,
    disk_faults::destroy_disk,
    log_node::{LogNode, handle_request, upload_committed},
    session::Session,
    store::StoreClient,
    world::{FAULT_PHASE_END, HOST_COUNT, LOG_NODE_COUNT, World},
};
use crate::{
    Violation,
    fixture::{TENANT_NAME, build_address, build_members, build_new_branch},
    require,
};
use catalog::{BranchRecord, Catalog, Refusal, TenantRecord};
use log_protocol::{Command, Completion, Goal, LogPosition, Request, StopReason};
use std::{rc::Rc, sync::Arc, time::Duration};
use types::{BranchId, Incarnation, LogConfiguration, LogMember, LogPoint, LogSpec};

const BRANCH_COUNT_MAX: usize = 4;
const GOAL_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Controller {
    world: Rc<World>,
    host: usize,
    pub store: StoreClient,
    pub catalog: Arc<Catalog>,
}

impl Controller {
    pub fn new(world: &Rc<World>) -> Self {
        let store = StoreClient::new(world);
        Self {
            world: world.clone(),
            host: world.draw_index(LOG_NODE_COUNT..HOST_COUNT),
            catalog: Catalog::new(&store.objects),
            store,
        }
    }

    pub async fn get_record(&self) -> Arc<TenantRecord> {
        let read = self.catalog.get_tenant(TENANT_NAME, Duration::ZERO);
        self.store
            .run_operation(read)
            .await
            .expect("the tenant must exist")
    }

    /// Returns `None` if the change is refused.
    pub async fn update_record(
        &self,
        record: &TenantRecord,
        change: impl Fn(&mut TenantRecord) -> Result<(), Refusal> + Send + Sync + 'static,
    ) -> Option<Arc<TenantRecord>> {
        let result = self
            .store
            .run_operation(self.catalog.update_tenant(record, change))
            .await;
        let record = result.ok()?;
        for branch in record.iter_branches() {
            self.world
                .update_oracle(&record.build_log_spec(branch), |_| ());
        }
        Some(record)
    }

    pub async fn get_writer_spec(&self, id: BranchId) -> (LogSpec, u32) {
        let record = self.get_record().await;
        let branch = &record.branches[&id];
        (record.build_log_spec(branch), branch.writer_generation)
    }

    pub async fn move_compute(&self, id: BranchId) -> Option<Arc<TenantRecord>> {
        let record = self.get_record().await;
        let generation = record.branches[&id].writer_generation;
        let change =
            move |record: &mut TenantRecord| record.move_compute(id, generation, &build_address());
        self.update_record(&record, change).await
    }

    /// Starts a new writer generation if the goal requires one.
    async fn run_goal(&self, spec: &LogSpec, build_goal: fn(u32) -> Goal) -> Option<Completion> {
        loop {
            let (_, writer_generation) = self.get_writer_spec(spec.key.branch).await;
            let goal = build_goal(writer_generation);
            match Session::run_goal(&self.world, self.host, spec, goal, GOAL_TIMEOUT).await {
                Err(Some(StopReason::ElectionAbandoned { term })) => {
                    self.world
                        .record_event("abandoned election", (spec.key.branch, term));
                    self.move_compute(spec.key.branch).await?;
                }
                result => return result.ok(),
            }
        }
    }

    pub async fn confirm_members(&self, spec: &LogSpec) -> Option<Completion> {
        self.run_goal(spec, |writer_generation| Goal::ConfirmMembers {
            writer_generation,
        })
        .await
    }

    /// Performs random operations until the faults end.
    pub async fn run_operations(self) {
        let world = &self.world;
        let mut computes = Vec::new();
        loop {
            world.sleep_on_host(self.host, 0..600).await;
            if !world.is_fault_phase() {
                // The computes of the branches that this controller created keep running.
                return std::future::pending().await;
            }
            let record = self.get_record().await;
            let branch = world.draw_choice(&record.iter_branches().collect::<Vec<_>>());
            match world.draw_number(0..13) {
                0..5 => {
                    if let Some(id) = self.restore_branch(&record, branch).await {
                        computes.push(world.scheduler.spawn_task(run_computes(world.clone(), id)));
                    }
                }
                5 => drop(self.fence_writers(branch.id).await),
                6 if world.draw_fault(0.5) => {
                    let end = world.get_time() + world.draw_duration(0..1000);
                    destroy_disk(world, end.min(FAULT_PHASE_END));
                }
                6 | 7 => drop(self.confirm_members(&record.build_log_spec(branch)).await),
                _ => drop(self.change_members(&record, branch).await),
            }
        }
    }

    /// Returns the head once it is archived, or `None` if a fault prevents that.
    pub async fn archive_head(&self, spec: &LogSpec) -> Result<Option<LogPosition>, Violation> {
        let world = &self.world;
        let acknowledged_lsn = world.update_oracle(spec, |oracle| oracle.log.acknowledged_lsn);
        let Some(head) = self
            .run_goal(spec, |writer_generation| Goal::ReachHead {
                writer_generation,
            })
            .await
        else {
            return Ok(None);
        };
        require!(
            head.commit.lsn >= acknowledged_lsn,
            "{head:?} is below {acknowledged_lsn}"
        );
        world.record_event("head", (spec.key.branch, head.commit));
        let host = LogNode::get_host(world.draw_choice(&head.holders));
        upload_committed(world, &self.store, host, spec.key.branch).await?;
        let archived = world.log_nodes[host].borrow().get_archived(spec.key.branch);
        Ok(archived
            .filter(|archived| archived.lsn >= head.commit.lsn)
            .and(Some(head.commit)))
    }

    /// Branches at the head or at an earlier frame, which cleanup may have given up meanwhile.
    async fn restore_branch(
        &self,
        record: &TenantRecord,
        parent: &BranchRecord,
    ) -> Option<BranchId> {
        let (world, spec) = (&self.world, record.build_log_spec(parent));
        let result = self.archive_head(&spec).await;
        let head = result
            .map_err(|violation| world.check_result(Err(violation)))
            .ok()??;
        let distance = world.draw_choice(&[0, 0, 2, 5, 20]);
        let start = world.update_oracle(&spec, |oracle| {
            let frame = oracle.log.iter_frames(head).nth(distance)?;
            Some(LogPoint {
                lsn: frame.get_end_lsn(),
                last_record_lsn: frame.start_lsn,
                max_commit_time: frame.max_commit_time,
            })
        });
        let start = start.filter(|_| record.branches.len() < BRANCH_COUNT_MAX)?;
        let id = BranchId(world.draw_number(2..u64::MAX));
        let first_host = world.draw_index(0..LOG_NODE_COUNT);
        let hosts = (first_host..first_host + 3).map(|host| host % LOG_NODE_COUNT);
        let configuration = LogConfiguration {
            generation: 1,
            initial_incarnations: hosts
                .clone()
                .filter_map(|host| self.get_incarnation(host))
                .collect(),
            members: hosts.map(|host| self.get_member(host)).collect(),
            next_members: None,
        };
        let new = build_new_branch(id, Some(parent.id), start, configuration);
        let result = self
            .update_record(record, move |record| record.add_branch(new.clone()))
            .await;
        world.record_event(
            if result.is_some() {
                "branch"
            } else {
                "refused branch"
            },
            (id, start),
        );
        result.and(Some(id))
    }

    async fn fence_writers(&self, id: BranchId) -> Option<()> {
        let record = self.move_compute(id).await?;
        let branch = &record.branches[&id];
        let writer_generation = branch.writer_generation;
        self.run_goal(&record.build_log_spec(branch), |writer_generation| {
            Goal::Fence { writer_generation }
        })
        .await?;
        self.world.record_event("fence", (id, writer_generation));
        Some(())
    }

    fn get_member(&self, host: usize) -> LogMember {
        build_members(&[self.world.log_nodes[host].borrow().disk.0]).remove(0)
    }

    fn get_incarnation(&self, host: usize) -> Option<Incarnation> {
        let node = self.world.log_nodes[host].borrow();
        node.is_running().then(|| node.get_incarnation())
    }

    /// Starts, redirects or finishes a membership change.
    pub async fn change_members(&self, record: &TenantRecord, branch: &BranchRecord) -> Option<()> {
        let world = &self.world;
        let mut spec = record.build_log_spec(branch);
        let mut next_members = spec.configuration.next_members.iter().flatten();
        let is_blocked = next_members.any(|member| world.is_disk_lost(member.disk));
        if spec.configuration.next_members.is_none() || is_blocked || world.draw_fault(0.1) {
            let configuration = &mut spec.configuration;
            let members = self.choose_members(&configuration.members);
            let incarnations: Vec<_> = (members.iter())
                .filter(|member| configuration.iter_members().all(|other| other != *member))
                .filter_map(|member| self.get_incarnation(LogNode::get_host(member.disk)))
                .collect();
            configuration.initial_incarnations.extend(incarnations);
            configuration.next_members = Some(members);
            self.publish_configuration(record, &mut spec).await?;
        }
        self.run_goal(&spec, |writer_generation| Goal::SynchronizeMembers {
            writer_generation,
        })
        .await?;
        let joint = spec.configuration.clone();
        spec.configuration.members = spec.configuration.next_members.take()?;
        self.publish_configuration(record, &mut spec).await?;
        world.record_event(
            "membership change",
            (branch.id, spec.configuration.generation),
        );
        for member in joint.iter_members().filter(|_| !world.draw_fault(0.5)) {
            let request = Request::new(&spec, member.disk, Command::Query);
            let host = LogNode::get_host(member.disk);
            world.schedule_on_host(
                host,
                world.get_time() + world.draw_latency(20),
                move |world| {
                    handle_request(world, host, request, Box::new(|_, _| ()));
                },
            );
        }
        Some(())
    }

    /// Replaces a member whose disk is lost, and at least one member in all.
    fn choose_members(&self, members: &[LogMember]) -> Vec<LogMember> {
        let world = &self.world;
        let mut chosen = members.to_vec();
        chosen.retain(|member| !world.is_disk_lost(member.disk));
        while chosen.len() > world.draw_choice(&[1, 2, 2]) {
            chosen.remove(world.draw_index(0..chosen.len()));
        }
        while chosen.len() < members.len() {
            let candidate = self.get_member(world.draw_index(0..LOG_NODE_COUNT));
            if !chosen.contains(&candidate) {
                chosen.push(candidate);
            }
        }
        chosen
    }

    async fn publish_configuration(&self, record: &TenantRecord, spec: &mut LogSpec) -> Option<()> {
        spec.configuration.generation += 1;
        let (id, configuration) = (spec.key.branch, spec.configuration.clone());
        let change =
            move |record: &mut TenantRecord| record.set_log_configuration(id, &configuration);
        self.update_record(record, change).await.map(drop)
    }
}
