//! Ties a request type to its method name and its response type.

use crate::{Result, encoding};
use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

pub trait Request: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Unique among the requests that one node serves.
    const METHOD: &'static str;
    type Response: Serialize + DeserializeOwned + Send + 'static;

    fn encode_response(response: Self::Response) -> Result<Bytes> {
        encoding::encode_value(&response)
    }

    fn decode_response(body: Bytes) -> Result<Self::Response> {
        encoding::decode_value(&body)
    }
}

/// Implements [`Request`] for each `RequestType => ResponseType` pair.
#[macro_export]
macro_rules! define_requests {
    ($($request:ident => $response:ty),+ $(,)?) => {
        $(impl $crate::Request for $request {
            const METHOD: &'static str = stringify!($request);
            type Response = $response;
        })+
    };
}
