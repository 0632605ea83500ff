use types::{BranchKey, Key, Lsn};

use crate::RunId;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Failures, classified by what the caller can do about them.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("LSN {lsn} is below the cleanup horizon {horizon} and is not a branch point")]
    BelowHorizon { lsn: Lsn, horizon: Lsn },
    /// `branch` may be an ancestor of the branch that was read.
    #[error("LSN {lsn} is past the ingested LSN {ingested_lsn} of branch {branch}")]
    NotIngested {
        branch: BranchKey,
        lsn: Lsn,
        ingested_lsn: Lsn,
    },
    /// The handle accepts no more writes.
    #[error("another owner has taken over branch {branch}")]
    Fenced { branch: BranchKey },
    /// The handle accepts no more writes.
    #[error("branch {branch} is closed")]
    Closed { branch: BranchKey },
    /// Pass `run` to [`crate::Branch::begin_rebuild`] of `branch`, which may be an ancestor.
    #[error("layer layers/{branch}/{run} is damaged: {reason}")]
    Damaged {
        branch: BranchKey,
        run: RunId,
        reason: String,
    },
    /// The object store or the local disk failed. A retry may succeed.
    #[error("{0}")]
    Unavailable(String),
    #[error("cannot materialize key {:#034x} at LSN {lsn}: {reason}", key.0)]
    Materialize { key: Key, lsn: Lsn, reason: String },
    /// An invalid argument or manifest. A retry cannot help.
    #[error("{0}")]
    Invalid(String),
}

impl From<object_client::Error> for Error {
    fn from(error: object_client::Error) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Unavailable(format!("spill file I/O failed: {error}"))
    }
}

impl From<tokio::task::JoinError> for Error {
    fn from(error: tokio::task::JoinError) -> Self {
        Self::Unavailable(format!("background task failed: {error}"))
    }
}

/// Why stored bytes cannot be decoded.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct FormatError(pub String);

impl From<postcard::Error> for FormatError {
    fn from(error: postcard::Error) -> Self {
        Self(error.to_string())
    }
}

impl From<&str> for FormatError {
    fn from(reason: &str) -> Self {
        Self(reason.to_owned())
    }
}
