//! Decides which replies of a session wait for a term verification, without I/O or clocks.
//!
//! A machine that is frozen together with its clock cannot tell that its read lease has ended. So a
//! reply needs evidence from another machine that its request was sent before any later writer
//! started: a verification, a commit, or the client's own clock.
//! `docs/internals/read-verification.md` gives the safety argument.

mod client_clock;
mod relay;
mod segments;
mod session;
#[cfg(test)]
mod tests;

pub use client_clock::{ClientClock, Lease};
pub use relay::{RelayDecoder, encode_relay_header};
pub use segments::{FilterState, SegmentAccount, TcpTimestamp};
pub use session::Session;
