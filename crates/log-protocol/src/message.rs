//! Messages to and from an acceptor. Each request has one reply.
//!
//! Names are part of the encoding, so those in every append and acknowledgement have one letter.

use crate::{LogPosition, StatusVersion, TermMap};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use types::{
    BranchKey, DiskId, Frame, Incarnation, LogConfiguration, LogSpec, Lsn, Term, Timestamp,
};

/// A log's last term and its end.
pub type Rank = (Term, Lsn);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Request {
    #[serde(rename = "k")]
    pub key: BranchKey,
    /// The disk identity of the member that is addressed.
    #[serde(rename = "d")]
    pub disk: DiskId,
    /// The generation of the sender's configuration.
    #[serde(rename = "g")]
    pub generation: u32,
    /// The reply repeats it.
    #[serde(rename = "r")]
    pub round: u32,
    /// Creates the log or installs a newer configuration. Omitted on the commit path.
    #[serde(rename = "s")]
    pub spec: Option<Box<LogSpec>>,
    #[serde(rename = "c")]
    pub command: Command,
}

impl Request {
    /// Builds a request that carries `spec`.
    pub fn new(spec: &LogSpec, disk: DiskId, command: Command) -> Self {
        Self {
            key: spec.key,
            disk,
            generation: spec.configuration.generation,
            round: 0,
            spec: Some(Box::new(spec.clone())),
            command,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Command {
    /// Returns the status and the term map.
    Query,
    /// Granted only if `term` exceeds the acceptor's, so each term has at most one winner.
    Vote { term: Term },
    /// Adopts the term map of an elected writer, and truncates the log where it differs.
    Synchronize {
        #[serde(rename = "history")]
        term_map: TermMap,
    },
    /// Appends consecutive frames, if any, and advances the two positions.
    #[serde(rename = "A")]
    Append {
        #[serde(rename = "t")]
        term: Term,
        #[serde(rename = "f")]
        frames: Vec<Frame>,
        #[serde(rename = "c")]
        commit: LogPosition,
        #[serde(rename = "a")]
        archived: LogPosition,
    },
    /// `requested_at` is the writer's monotonic time, which the reply repeats.
    RenewLease {
        term: Term,
        requested_at: Duration,
        duration: Duration,
    },
    /// The writer of `term` will never serve a read again.
    ReleaseLease { term: Term },
    /// Asks whether any writer may hold a lease.
    InspectLease,
    /// Returns the status on behalf of a restarted member. Any other member changes its status version.
    Inquire { incarnation: Incarnation },
    /// No vote or acknowledgement from before `incarnation` counts above `term` and `rank`.
    Confirm {
        incarnation: Incarnation,
        term: Term,
        rank: Rank,
    },
    /// Discards the log and leaves a tombstone.
    Delete,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(
    clippy::large_enum_variant,
    reason = "nearly every reply is the large one"
)]
pub enum Reply {
    #[serde(rename = "A")]
    Answered {
        #[serde(rename = "r")]
        round: u32,
        #[serde(rename = "s")]
        status: Status,
        /// The acceptor's configuration, if its generation exceeds the request's.
        #[serde(rename = "c")]
        configuration: Option<Box<LogConfiguration>>,
        #[serde(rename = "a")]
        answer: Answer,
    },
    /// The node's disk is not the addressed one, so the node is not that member.
    WrongDisk,
    /// The request had no spec, and the acceptor lacks the log or the request's configuration.
    SpecRequired,
    Deleted,
}

/// An acceptor's state after a request. Its term and its log, up to `end`, are durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Status {
    #[serde(rename = "g")]
    pub generation: u32,
    #[serde(rename = "p")]
    pub version: StatusVersion,
    /// False if the acceptor may have forgotten a vote or a frame.
    #[serde(rename = "f")]
    pub is_confirmed: bool,
    /// The acceptor accepts no frames from a lower term.
    #[serde(rename = "t")]
    pub term: Term,
    /// Whether the log is a prefix of the log of `term`'s writer.
    #[serde(rename = "s")]
    pub is_synchronized: bool,
    #[serde(rename = "l")]
    pub last_log_term: Term,
    #[serde(rename = "e")]
    pub end: LogPosition,
    #[serde(rename = "c")]
    pub commit: LogPosition,
    #[serde(rename = "a")]
    pub archived: LogPosition,
    /// How long a writer with a lower term may still hold this acceptor's lease.
    #[serde(default, skip_serializing_if = "Duration::is_zero")]
    pub prior_term_lease: Duration,
    /// How long a lease granted under a lower generation may still last.
    #[serde(default, skip_serializing_if = "Duration::is_zero")]
    pub prior_configuration_lease: Duration,
}

impl Status {
    /// The log with the highest rank in a quorum contains every committed frame.
    pub fn get_rank(&self) -> Rank {
        (self.last_log_term, self.end.lsn)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Answer {
    #[serde(rename = "A")]
    Accepted,
    /// Answers `Query`.
    #[serde(rename = "History")]
    TermMap(TermMap),
    VoteGranted(TermMap),
    LeaseGranted {
        requested_at: Duration,
        duration: Duration,
        /// The acceptor's wall clock.
        granted_at: Timestamp,
    },
    LeaseReleased,
    LeaseInspected {
        is_expired: bool,
    },
    Inquired(Incarnation),
    /// Answers `Confirm`. The status says whether the log has reached the rank.
    ConfirmationReceived,
    Rejected(Rejection),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Rejection {
    /// `Status::term` is too high for the request.
    StaleTerm,
    /// The sender's log lacks a committed position, so a later term has superseded it.
    #[serde(rename = "StaleHistory")]
    StaleTermMap,
    NotMember,
    /// `Synchronize` must come first.
    NotSynchronized,
    /// A frame does not continue the log at `Status::end`.
    Gap,
    DiskFull,
    /// A frame's commit time exceeds the acceptor's clock by more than `CLOCK_SKEW_MAX`.
    CommitTimeInFuture,
}
