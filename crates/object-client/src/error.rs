use std::time::Duration;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Failures, classified by what the caller can do about them.
#[derive(Debug, Clone, thiserror::Error)]
pub enum Error {
    /// No definite response arrived in time. A write may have taken effect, or may do so later.
    #[error("object store is unavailable: {method} {key} failed for {timeout:?}: {last_error}")]
    Unavailable {
        method: &'static str,
        key: String,
        timeout: Duration,
        last_error: String,
    },
    #[error("object {key} does not exist")]
    NotFound { key: String },
    #[error("object {key} already exists with different content")]
    AlreadyExists { key: String },
    #[error("range {start}..{end} exceeds the {size} bytes of object {key}")]
    OutOfRange {
        key: String,
        start: u64,
        end: u64,
        size: u64,
    },
    /// A retry cannot help: wrong credentials, a missing bucket or an invalid key.
    #[error("object store rejected the request for {key}: {message}")]
    Rejected { key: String, message: String },
    #[error("invalid object store configuration: {0}")]
    Configuration(String),
}
