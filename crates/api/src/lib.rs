//! The JSON bodies of the REST API, which the controller serves and the CLI prints.

mod backup;
mod branch;
mod error;
mod history;
mod integrity;
mod node;
mod preconditions;
mod reports;
mod retention;
mod row_history;
mod tenant;
pub mod time;

pub use backup::*;
pub use branch::*;
pub use error::{ApiError, ErrorBody, get_http_status};
pub use history::*;
pub use integrity::*;
pub use node::*;
pub use outcomes::*;
pub use preconditions::*;
pub use reports::*;
pub use retention::*;
pub use row_history::*;
pub use tenant::*;
pub use types::names::DEFAULT_BRANCH;

/// Creating requests that repeat this header's value create nothing twice.
pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";
