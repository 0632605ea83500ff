//! What operations return, whichever transport carries it. `api` adds the REST API's own types.

mod compute;
mod error;

pub use compute::Compute;
pub use error::{ErrorCode, OperationError};
