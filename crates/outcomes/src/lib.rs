//! What operations return, whichever transport carries it. `api` adds the REST API's own types.

mod compute;
mod diff;
mod error;
mod statistics;
mod undo;

pub use compute::Compute;
pub use diff::*;
pub use error::{ErrorCode, OperationError};
pub use statistics::*;
pub use undo::*;
