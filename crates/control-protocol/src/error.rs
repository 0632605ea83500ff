//! The controller's failures, and their form in RPC.

use catalog::Refusal;
use outcomes::{ErrorCode, OperationError};

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Debug)]
pub struct Error(pub OperationError);

impl Error {
    pub fn new(code: ErrorCode, message: impl std::fmt::Display) -> Self {
        Self(code.with_message(message))
    }

    pub fn new_invalid_value(message: impl std::fmt::Display) -> Self {
        Self::new(ErrorCode::InvalidValue, message)
    }

    pub fn new_unavailable(message: impl std::fmt::Display) -> Self {
        Self::new(ErrorCode::Unavailable, message)
    }
}

impl std::fmt::Display for Error {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

impl From<OperationError> for Error {
    fn from(error: OperationError) -> Self {
        Self(error)
    }
}

impl From<Error> for OperationError {
    fn from(error: Error) -> Self {
        error.0
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        let code = match refusal {
            Refusal::UnknownTenant { .. }
            | Refusal::UnknownBranch { .. }
            | Refusal::RemovedResult { .. }
            | Refusal::UnknownDeletedBranch { .. } => ErrorCode::NotFound,
            Refusal::DuplicateTenant { .. } | Refusal::DuplicateBranch { .. } => {
                ErrorCode::AlreadyExists
            }
            Refusal::TooManyBranches { .. } | Refusal::TooManyTokens { .. } => {
                ErrorCode::LimitExceeded
            }
            Refusal::ForbiddenBranch { .. }
            | Refusal::ForbiddenSource { .. }
            | Refusal::HiddenHistory { .. }
            | Refusal::ExposedHistory { .. }
            | Refusal::ProtectedBranch { .. } => ErrorCode::Forbidden,
            Refusal::NoResetSource { .. } | Refusal::UnfinishedUpgrade => ErrorCode::InvalidValue,
            Refusal::RevokedToken => ErrorCode::Unauthorized,
            Refusal::BelowHorizon => ErrorCode::TimeOutOfRange,
            Refusal::OtherTenant { .. } | Refusal::OtherBranch { .. } => {
                ErrorCode::PreconditionFailed
            }
            Refusal::Outdated
            | Refusal::Overdue
            | Refusal::FailedFence { .. }
            | Refusal::FailedArchive { .. }
            | Refusal::UnreadableSlots { .. }
            | Refusal::DeletedDuringWrite => ErrorCode::Unavailable,
        };
        Self::new(code, refusal)
    }
}

impl From<catalog::Error> for Error {
    fn from(error: catalog::Error) -> Self {
        match error {
            catalog::Error::Refused(refusal) => refusal.into(),
            catalog::Error::Unavailable(_) => Self::new_unavailable(error),
            catalog::Error::Corrupt { .. } => Self::new(ErrorCode::Internal, error),
            catalog::Error::NeedsFormat(_) => Self::new_invalid_value(error),
        }
    }
}

impl From<types::ForbiddenAddress> for Error {
    fn from(error: types::ForbiddenAddress) -> Self {
        Self::new(ErrorCode::Forbidden, error)
    }
}

impl From<object_client::Error> for Error {
    fn from(error: object_client::Error) -> Self {
        Self::new_unavailable(error)
    }
}

impl From<log_archive::Error> for Error {
    fn from(error: log_archive::Error) -> Self {
        Self::new_unavailable(error)
    }
}

impl From<rpc::Error> for Error {
    fn from(error: rpc::Error) -> Self {
        use rpc::ErrorKind as Kind;
        let code = match error.kind {
            Kind::Unavailable | Kind::NotOpen | Kind::Superseded => ErrorCode::Unavailable,
            Kind::BelowHorizon => ErrorCode::TimeOutOfRange,
            Kind::NotFound => ErrorCode::NotFound,
            Kind::Forbidden => ErrorCode::Forbidden,
            Kind::LimitExceeded => ErrorCode::LimitExceeded,
            Kind::InvalidRequest => ErrorCode::InvalidValue,
            Kind::Corrupt | Kind::Internal => ErrorCode::Internal,
        };
        Self::new(code, error)
    }
}

impl From<Error> for rpc::Error {
    fn from(error: Error) -> Self {
        let kind = match error.0.code {
            ErrorCode::NotFound => rpc::ErrorKind::NotFound,
            ErrorCode::Forbidden => rpc::ErrorKind::Forbidden,
            ErrorCode::Unavailable => rpc::ErrorKind::Unavailable,
            _ => rpc::ErrorKind::Internal,
        };
        kind.with_message(error)
    }
}
