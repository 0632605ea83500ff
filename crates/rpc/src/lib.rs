//! Authenticated, multiplexed calls between nodes, and each service's messages.

pub mod compute;
pub mod controller;
mod error;
pub mod page;
mod request;

pub use error::{Error, ErrorKind, Result};
pub use request::Request;
