//! How a compute host moves a pooled client's session between backends. No I/O.
//!
//! The host and the shim add messages of one private type to PostgreSQL's protocol. Before each
//! `ReadyForQuery` outside a transaction, the backend sends [`Report`]s of what the client has changed in
//! its session. The host stores them, and returns them in a [`Command`] to the session's next backend.
//! So the host interprets neither SQL nor the outcome of a request.
//!
//! A host embeds its shim, so both sides are always of one release.

mod messages;

pub use messages::{Header, Item, MessageReader, put_message};

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// PostgreSQL has no message of this type. The host refuses it from a client.
pub const CONTROL_TYPE: u8 = b'~';
/// A session whose settings, or one of whose statements, have a longer encoding keeps its backend.
pub const VALUE_BYTES_MAX: usize = 1 << 20;

/// Replaces the backend's session. Valid only after a [`Report::Idle`] that covers every request.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command {
    /// For `inet_client_addr`.
    pub client_address: std::net::SocketAddr,
    pub session: SessionState,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionState {
    /// Starts a session with the names and values of a startup message, and the current stored settings.
    Start { parameters: Vec<(Bytes, Bytes)> },
    /// The backend requests an omitted definition on its handoff socket, with a control message that
    /// has the statement's name. The reply is a control message with the definition.
    Resume {
        settings: Bytes,
        statements: Vec<(Bytes, Option<Bytes>)>,
    },
}

/// Only the shim decodes settings and definitions.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Report {
    Settings(Bytes),
    /// The unnamed statement has the empty name. A dropped statement has no definition.
    Statement {
        name: Bytes,
        definition: Option<Bytes>,
    },
    NamedStatementsDropped,
    /// Directly precedes `ReadyForQuery`.
    Idle {
        /// The number of messages with [`Header::is_request`] that the backend has read since its login.
        request_count: u64,
        disposition: Disposition,
    },
}

/// What may happen to an idle backend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Disposition {
    Reusable,
    /// The session can move, but the backend must serve no other.
    Retired,
    /// The session has state that no report describes.
    Pinned,
}

pub fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("encoding to memory must succeed")
}

pub fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> std::io::Result<T> {
    postcard::from_bytes(bytes).map_err(std::io::Error::other)
}

pub fn put_control_message(output: &mut BytesMut, value: &impl Serialize) {
    put_message(output, CONTROL_TYPE, &[&encode_value(value)]);
}
