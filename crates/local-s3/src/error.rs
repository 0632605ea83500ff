use std::io::ErrorKind;

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use quick_xml::escape::escape;

/// An error response, with the status and code that S3 uses.
#[derive(Debug)]
pub(crate) struct S3Error {
    status: StatusCode,
    code: &'static str,
    message: String,
}

impl S3Error {
    pub fn new(status: u16, code: &'static str, message: impl ToString) -> Self {
        Self {
            status: StatusCode::from_u16(status).expect("status must have three digits"),
            code,
            message: message.to_string(),
        }
    }

    pub fn invalid_argument(message: impl ToString) -> Self {
        Self::new(400, "InvalidArgument", message)
    }

    pub fn no_such_key() -> Self {
        Self::new(404, "NoSuchKey", "the key does not exist")
    }

    pub fn precondition_failed() -> Self {
        Self::new(412, "PreconditionFailed", "a precondition is false")
    }
}

impl From<std::io::Error> for S3Error {
    fn from(error: std::io::Error) -> Self {
        if error.kind() == ErrorKind::InvalidFilename {
            return Self::new(400, "KeyTooLongError", "a key segment is too long");
        }
        tracing::error!(%error, "disk operation failed");
        Self::new(500, "InternalError", error)
    }
}

impl IntoResponse for S3Error {
    fn into_response(self) -> Response {
        let (code, message) = (self.code, escape(&self.message));
        let body = format!("<Error><Code>{code}</Code><Message>{message}</Message></Error>");
        (self.status, [("content-type", "application/xml")], body).into_response()
    }
}
