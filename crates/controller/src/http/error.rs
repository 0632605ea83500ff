//! A failure as an HTTP response.

use api::{ErrorBody, get_http_status};
use axum::{
    Json,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use control_protocol::error::Error;

pub type HttpResult<T> = Result<T, HttpError>;

pub struct HttpError(pub Error);

impl<T: Into<Error>> From<T> for HttpError {
    fn from(error: T) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let Self(Error(error)) = self;
        let status = StatusCode::from_u16(get_http_status(error.code)).expect("a valid status");
        (status, Json(ErrorBody { error })).into_response()
    }
}
