//! Failures of ingest and of reads.

use types::{Lsn, Timestamp};

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Layers(#[from] layers::Error),
    /// Ingest cannot pass `boundary`. Every position up to it stays readable.
    #[error("cannot ingest the WAL record after {boundary}: {reason}")]
    InvalidRecord { boundary: Lsn, reason: String },
    #[error("the stored {name} is undecodable: {reason}")]
    InvalidValue { name: &'static str, reason: String },
    #[error("{0}")]
    InvalidRequest(String),
    #[error("time {0} is older than the commit-time index")]
    TimeExpired(Timestamp),
    #[error("transaction {0} started before the retention window")]
    TransactionExpired(u64),
    #[error("{0}")]
    LimitExceeded(String),
}

impl Error {
    pub(crate) fn for_value(name: &'static str, reason: impl std::fmt::Display) -> Self {
        let reason = reason.to_string();
        Self::InvalidValue { name, reason }
    }
}
