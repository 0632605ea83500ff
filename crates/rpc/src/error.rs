//! Call errors, classified by what the caller does next.

use serde::{Deserialize, Serialize};

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorKind {
    /// A timeout, a lost connection or an overload. The call may have taken effect; retry it.
    Unavailable,
    /// The page node does not have the branch open. Send `OpenBranch`, then retry.
    NotOpen,
    /// The caller's spec is outdated. Get the current one from a controller.
    Superseded,
    /// The LSN or time is below the cleanup horizon.
    BelowHorizon,
    NotFound,
    /// A rate or size limit refused the request.
    LimitExceeded,
    InvalidRequest,
    /// Stored data is damaged or undecodable. Retrying does not help.
    Corrupt,
    /// The tenant does not allow the client's address.
    Forbidden,
    /// Also stands for a kind that only a later version knows.
    #[serde(other)]
    Internal,
}

impl From<types::ForbiddenAddress> for Error {
    fn from(error: types::ForbiddenAddress) -> Self {
        ErrorKind::Forbidden.with_message(error)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub kind: ErrorKind,
    pub message: String,
}

impl ErrorKind {
    /// Builds an error of this kind. An `anyhow` error contributes its whole chain of causes.
    pub fn with_message(self, message: impl std::fmt::Display) -> Error {
        Error {
            kind: self,
            message: format!("{message:#}"),
        }
    }
}
