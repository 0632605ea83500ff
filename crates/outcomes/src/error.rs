//! Why an operation has failed.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = ApiError)]
pub struct OperationError {
    pub code: ErrorCode,
    pub message: String,
    /// With `time_out_of_range`: the closest instant that can be restored.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub nearest_reachable: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidValue,
    Unauthorized,
    Forbidden,
    NotFound,
    AlreadyExists,
    /// An undo would overwrite a later change, and has changed nothing.
    Conflict,
    /// An undo cannot reverse a schema change of the commits, and has changed nothing.
    Irreversible,
    /// A name or state is no longer the one that the request was meant for. Nothing has changed.
    PreconditionFailed,
    TimeOutOfRange,
    LimitExceeded,
    /// The request may have taken effect, and is safe to repeat.
    Unavailable,
    VerificationFailed,
    Internal,
}

impl ErrorCode {
    pub fn with_message(self, message: impl std::fmt::Display) -> OperationError {
        OperationError {
            code: self,
            message: format!("{message:#}"),
            nearest_reachable: None,
        }
    }
}

impl std::fmt::Display for OperationError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl std::error::Error for OperationError {}
