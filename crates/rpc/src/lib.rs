//! Authenticated, multiplexed calls between nodes, and each service's messages.
//!
//! A connection carries either calls or one raw byte stream. Both ends prove that they know the
//! cluster secret, and every connection that leaves the loopback interface is encrypted.

pub mod backup;
mod client;
pub mod compression;
pub mod compute;
pub mod controller;
mod credentials;
pub mod encoding;
mod error;
mod handshake;
pub mod ingress;
pub mod instants;
pub mod integrity;
pub mod lineage;
pub mod log;
pub mod log_stream;
pub mod page;
pub mod peer;
mod receive_window;
pub mod recovery;
pub mod replicas;
mod request;
mod response_memory;
mod server;
pub mod statistics;
pub mod succession;
pub mod tcp_options;
pub mod traces;
pub mod traffic;
mod wire;

pub use client::Client;
pub use credentials::{CredentialKeys, Credentials};
pub use error::{Error, ErrorKind, Result};
pub use handshake::{IncomingStream, Stream};
pub use request::Request;
pub use response_memory::reserve_response_memory;
pub use server::Router;
