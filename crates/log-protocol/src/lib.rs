//! The log's consensus protocol, as state machines without I/O, clocks or PostgreSQL knowledge.
//!
//! A log node runs one [`Acceptor`] per log, archives by an [`ArchiveSchedule`], and trims its
//! [`Journal`]. A compute host or a controller runs a [`Proposer`].
//! Messages may be lost, delayed, duplicated and reordered.
//! `docs/internals/log-protocol.md` gives the safety arguments.

mod acceptor;
mod archive_schedule;
mod clock_error;
mod confirmation;
mod designation;
mod drain;
mod early_grant;
mod inquiry;
mod lease;
mod message;
mod output;
mod poll;
mod progress;
mod proposer;
mod quorum;
mod reclaim;
mod removal;
mod replicator;
mod state;
mod term_map;

pub use acceptor::{Acceptor, Context, Outcome};
pub use archive_schedule::{
    ArchiveInput, ArchiveSchedule, ArchiveSettings, ArchiveStep, ObjectRange, Priority, Upload,
    UploadOutcome, get_uploader_rank,
};
pub use clock_error::ClockError;
pub use confirmation::{Confirmation, StatusVersion};
pub use designation::{Designations, EndedDesignations};
pub use drain::find_complete_copy;
pub use early_grant::EarlyGrants;
pub use inquiry::MissingConfirmation;
pub use lease::{GRANTED_LEASE_DURATION, LEASE_DURATION, LEASE_DURATION_MIN, Now};
pub use message::{Answer, Command, Rank, Rejection, Reply, Request, Status};
pub use output::{Output, Read};
pub use progress::{Progress, Threshold};
pub use proposer::{Completion, Goal, Proposer, StopReason, Urgency, WriterStart};
pub use reclaim::{Journal, LogExtent, ReclaimedSegment, StoredExtent, StoredLogs};
pub use removal::{DestroyedDisks, RemovalCheck, RemovalReport, build_missed_fence};
pub use state::{AcceptorState, InvariantViolation, Record};
pub use term_map::{LogPosition, TermMap};
