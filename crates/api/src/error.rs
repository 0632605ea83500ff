//! The body and the status of every failed response.

use outcomes::{ErrorCode, OperationError};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What a client decodes from a failed response.
pub type ApiError = OperationError;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    pub error: OperationError,
}

pub fn get_http_status(code: ErrorCode) -> u16 {
    match code {
        ErrorCode::InvalidValue => 400,
        ErrorCode::Unauthorized => 401,
        ErrorCode::Forbidden => 403,
        ErrorCode::NotFound => 404,
        ErrorCode::AlreadyExists | ErrorCode::Conflict => 409,
        ErrorCode::PreconditionFailed => 412,
        ErrorCode::TimeOutOfRange | ErrorCode::Irreversible => 422,
        ErrorCode::LimitExceeded => 429,
        ErrorCode::VerificationFailed | ErrorCode::Internal => 500,
        ErrorCode::Unavailable => 503,
    }
}
