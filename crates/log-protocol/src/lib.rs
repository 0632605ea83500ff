//! The log's consensus protocol, as state machines without I/O, clocks or PostgreSQL knowledge.
//!
//! A log node runs one [`Acceptor`] per log. Messages may be lost, delayed, duplicated and
//! reordered. `docs/internals/log-protocol.md` gives the safety arguments.

mod acceptor;
mod history;
mod lease;
mod message;
mod state;

pub use acceptor::{Acceptor, Context, Outcome};
pub use history::{LogPosition, TermHistory};
pub use lease::{GRANTED_LEASE_DURATION, LEASE_DURATION, Now};
pub use message::{Answer, Command, Rejection, Reply, Request, Status};
pub use state::{AcceptorState, Record};
