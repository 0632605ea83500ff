//! The host's side of the commit path.
//!
//! A committing backend wakes a log thread through an eventfd. That thread copies the new WAL out of
//! shared memory, writes it to the log nodes' sockets, reads their acknowledgements and wakes the
//! backend through a futex. No other thread of the host takes part.

mod clock;
mod framing;
mod lease;
mod observer;
mod rate_limit;
mod sender;
mod shipping;
mod threads;
mod window;

pub use clock::StepDetector;
pub use lease::Lease;
pub use sender::LogSender;
pub use threads::{LogThreads, start_log_threads};
