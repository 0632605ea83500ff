//! Identifiers, log positions and descriptions that every role shares. No I/O.

mod addresses;
pub mod backup;
pub mod boot;
pub mod changes;
pub mod coverage;
pub mod encoding;
pub mod envelope;
mod format_version;
mod frame;
pub mod history;
pub mod host_load;
mod id;
mod kept_record;
mod latency;
mod log;
pub mod names;
mod node;
mod page;
mod positional_log;
mod rate;
pub mod reports;
pub mod sequences;
mod spec;
mod successor;
pub mod template;
mod time;
mod transactions;
pub mod upgrade;

pub use addresses::{AllowedAddresses, ForbiddenAddress};
pub use format_version::{ClusterFormat, FormatVersion};
pub use frame::{
    FRAME_HEADER_BYTES, FRAME_PAYLOAD_BYTES_MAX, Frame, FrameError, Payload, decompress_frames,
};
pub use id::{BranchId, BranchKey, DiskId, Incarnation, NodeAddress, TemplateId, TenantId};
pub use kept_record::KeptRecord;
pub use latency::PeakLatency;
pub use log::{LogBase, LogConfiguration, LogMember, LogPoint, LogSpec, Lsn, Term};
pub use node::{NodeRecord, Role};
pub use page::{
    BlockRange, FileId, Fork, Key, PAGE_BYTES, RelationId, STRIPE_BLOCK_COUNT, ShardId, Slru,
};
pub use pg_abi::MajorVersion;
pub use positional_log::PositionalLogSpec;
pub use provenance;
pub use rate::RateSchedule;
pub use spec::{
    Ancestor, BranchSpec, ComputeSettings, ComputeSpec, LostSlots, PageShard, Password,
    ReadVerification, Replica, TemplateInfo, UnloggedTables,
};
pub use successor::{Attestation, DesignationId, Successor};
pub use time::{CLOCK_SKEW_MAX, Clock, SystemClock, Timestamp, check_duration_units};
pub use transactions::{EndedTransactions, is_earlier_id};

pub const POSTGRES_MAJOR_VERSION: u32 = pg_abi::v15::PG_MAJORVERSION_NUM;
/// Lower transaction IDs are reserved, and skipped at wraparound.
pub const FIRST_NORMAL_XID: u32 = pg_abi::FirstNormalTransactionId;
