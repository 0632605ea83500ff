//! The control state in the object store: one record per tenant, one for the cluster, and the
//! schedule of maintenance work. No lock or object is shared by all tenants.

mod access;
mod activity;
mod archived_head;
mod changes;
mod cluster;
mod cluster_requests;
mod cut_bounds;
mod encoding;
mod final_operations;
mod holds;
mod kept_records;
mod missed_fences;
mod newest_versions;
mod parking;
mod protection;
mod purged_creations;
mod record;
mod recovery;
mod requests;
mod retention;
mod schedule;
mod store;
mod stored;
mod successors;
mod update;
mod upgrades;
mod version_1;
mod version_2;

pub use access::{Authority, PasswordSeed, TokenHash, TokenScope};
pub use activity::Activation;
pub use archived_head::ArchivedHead;
pub use changes::{NewBranch, Refusal};
pub use cluster::{ClusterRecord, PassState, RepairPass};
pub use cut_bounds::{CutBound, FoundCut};
pub use holds::CleanupHold;
pub use kept_records::RecordKeeper;
pub use missed_fences::MissedFence;
pub use protection::{HistoryStart, Protection};
pub use record::{BranchRecord, BranchState, Horizon, LineageSegment, OperationId, TenantRecord};
pub use recovery::{LostInterval, RecoveredEnd, Recovery};
pub use requests::{ClientRequest, Preconditions};
pub use retention::RetentionRecord;
pub use schedule::MaintenanceJob;
pub use store::{Catalog, DeletedTenant, Error};
