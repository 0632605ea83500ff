//! A bounded client session of PostgreSQL, a temporary file for its rows, and a stream of JSON lines for results.

pub mod output;
pub mod session;
pub mod spool;

pub use output::Output;
pub use session::Session;
pub use tokio_postgres::Config;

pub type Result<T> = std::result::Result<T, outcomes::OperationError>;
