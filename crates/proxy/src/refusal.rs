//! Errors that the proxy reports to a client in PostgreSQL's protocol.

use bytes::BufMut;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    sql_state: &'static str,
    pub message: String,
}

impl Refusal {
    fn new(sql_state: &'static str, message: impl Into<String>) -> Self {
        let message = message.into();
        Self { sql_state, message }
    }

    pub fn protocol_violation(message: impl Into<String>) -> Self {
        Self::new("08P01", message)
    }

    pub fn new_rejection(message: impl Into<String>) -> Self {
        Self::new("08004", message)
    }

    pub fn over_limit(message: impl Into<String>) -> Self {
        Self::new("53300", message)
    }

    /// Encodes an `ErrorResponse` of severity FATAL.
    pub fn encode(&self) -> Vec<u8> {
        let message = self.message.replace('\0', " ");
        let fields = format!("SFATAL\0VFATAL\0C{}\0M{message}\0\0", self.sql_state);
        let mut output = vec![b'E'];
        output.put_u32(fields.len() as u32 + 4);
        output.put_slice(fields.as_bytes());
        output
    }
}

impl From<rpc::Error> for Refusal {
    fn from(error: rpc::Error) -> Self {
        match error.kind {
            rpc::ErrorKind::NotFound => Self::new("3D000", error.message),
            rpc::ErrorKind::Forbidden => Self::new("28000", error.message),
            rpc::ErrorKind::LimitExceeded => Self::over_limit(error.message),
            _ => Self::new("57P03", format!("the branch is unavailable: {error}")),
        }
    }
}

impl From<std::io::Error> for Refusal {
    fn from(error: std::io::Error) -> Self {
        Self::new("08006", format!("connection failed: {error}"))
    }
}
