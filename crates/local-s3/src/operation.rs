//! Parsing and validation of S3 requests.

use std::collections::HashMap;

use axum::body::Body;
use axum::http::request::Parts;
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use futures::TryStreamExt;
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use sha2::{Digest, Sha256};

use crate::error::S3Error;
use crate::faults::Method;
use crate::listing::ListQuery;
use crate::signature::get_header;
use crate::storage::{Precondition, compute_crc64};

const KEY_BYTES_MAX: usize = 1024;
const KEYS_PER_REQUEST_MAX: usize = 1000;
/// An upload is held in memory until it is complete.
const BODY_BYTES_MAX: usize = 1 << 30;

pub(crate) enum Operation {
    Get {
        key: String,
        range: Option<String>,
        is_head: bool,
    },
    Put {
        key: String,
        chunks: Vec<Bytes>,
        precondition: Precondition,
    },
    List(ListQuery),
    Delete {
        keys: Vec<String>,
        is_batch: bool,
    },
}

impl Operation {
    pub async fn parse(request: &Parts, body: Body, bucket: &str) -> Result<Self, S3Error> {
        let path = percent_decode_str(request.uri.path()).decode_utf8();
        let path = path.map_err(S3Error::invalid_argument)?;
        let path = path.strip_prefix('/').unwrap_or(&path);
        let (requested_bucket, key) = path.split_once('/').unwrap_or((path, ""));
        if requested_bucket != bucket {
            let message = format!("bucket {requested_bucket:?} does not exist");
            return Err(S3Error::new(404, "NoSuchBucket", message));
        }
        let query = form_urlencoded::parse(request.uri.query().unwrap_or_default().as_bytes());
        let mut query: HashMap<String, String> = query.into_owned().collect();
        query.remove("x-id");
        let is_copy = request.headers.contains_key("x-amz-copy-source");
        let is_plain_object_request = !key.is_empty() && query.is_empty() && !is_copy;
        match (request.method.as_str(), is_plain_object_request) {
            (method @ ("GET" | "HEAD"), true) => Ok(Self::Get {
                key: validate_key(key)?,
                range: get_header(request, "range").map(str::to_owned),
                is_head: method == "HEAD",
            }),
            ("PUT", true) => Ok(Self::Put {
                key: validate_key(key)?,
                chunks: receive_body(request, body).await?,
                precondition: parse_precondition(request)?,
            }),
            ("DELETE", true) => Ok(Self::Delete {
                keys: vec![validate_key(key)?],
                is_batch: false,
            }),
            ("GET", false) if key.is_empty() && query.contains_key("list-type") => {
                parse_list_query(query).map(Self::List)
            }
            ("POST", false) if key.is_empty() && query.contains_key("delete") => Ok(Self::Delete {
                keys: parse_delete_body(&receive_body(request, body).await?.concat())?,
                is_batch: true,
            }),
            _ => Err(report_unsupported(&format!(
                "{} {}",
                request.method, request.uri
            ))),
        }
    }

    pub fn get_method(&self) -> Method {
        match self {
            Self::Get { is_head: true, .. } => Method::Head,
            Self::Get { .. } => Method::Get,
            Self::Put { .. } => Method::Put,
            Self::List(_) => Method::List,
            Self::Delete { .. } => Method::Delete,
        }
    }

    /// Returns at least one key, or a listing's prefix.
    pub fn get_keys(&self) -> &[String] {
        match self {
            Self::Get { key, .. } | Self::Put { key, .. } => std::slice::from_ref(key),
            Self::List(query) => std::slice::from_ref(&query.prefix),
            Self::Delete { keys, .. } => keys,
        }
    }

    pub fn is_conditional(&self) -> bool {
        matches!(self, Self::Put { precondition, .. } if *precondition != Precondition::None)
    }
}

fn report_unsupported(feature: &str) -> S3Error {
    S3Error::new(501, "NotImplemented", format!("{feature} is not supported"))
}

fn validate_key(key: &str) -> Result<String, S3Error> {
    if key.len() > KEY_BYTES_MAX {
        let message = format!("the key is longer than {KEY_BYTES_MAX} bytes");
        return Err(S3Error::new(400, "KeyTooLongError", message));
    }
    if key.split('/').any(str::is_empty) {
        return Err(S3Error::invalid_argument(format!(
            "key {key:?} has an empty segment"
        )));
    }
    Ok(key.to_owned())
}

fn parse_precondition(request: &Parts) -> Result<Precondition, S3Error> {
    match (
        get_header(request, "if-match"),
        get_header(request, "if-none-match"),
    ) {
        (None, None) => Ok(Precondition::None),
        (None, Some("*")) => Ok(Precondition::Absent),
        (Some(etag), None) => Ok(Precondition::Etag(etag.to_owned())),
        _ => Err(report_unsupported("this If-None-Match header")),
    }
}

fn parse_list_query(mut query: HashMap<String, String>) -> Result<ListQuery, S3Error> {
    let key_count = query.get("max-keys").map(|text| text.parse()).transpose();
    let key_count = key_count.map_err(|_| S3Error::invalid_argument("max-keys is not a count"))?;
    let start_after = query
        .remove("continuation-token")
        .or(query.remove("start-after"));
    Ok(ListQuery {
        prefix: query.remove("prefix").unwrap_or_default(),
        start_after: start_after.unwrap_or_default(),
        has_delimiter: match query.get("delimiter").map(String::as_str) {
            None | Some("") => false,
            Some("/") => true,
            Some(other) => return Err(report_unsupported(&format!("delimiter {other:?}"))),
        },
        key_count_max: key_count.unwrap_or(usize::MAX).min(KEYS_PER_REQUEST_MAX),
    })
}

fn parse_delete_body(body: &[u8]) -> Result<Vec<String>, S3Error> {
    #[derive(Deserialize)]
    #[serde(rename_all = "PascalCase")]
    struct Delete {
        object: Vec<Object>,
    }
    #[derive(Deserialize)]
    #[serde(rename_all = "PascalCase")]
    struct Object {
        key: String,
    }
    let request: Delete = quick_xml::de::from_reader(body)
        .map_err(|error| S3Error::new(400, "MalformedXML", error))?;
    if !(1..=KEYS_PER_REQUEST_MAX).contains(&request.object.len()) {
        let message = format!("a request deletes 1 to {KEYS_PER_REQUEST_MAX} keys");
        return Err(S3Error::new(400, "MalformedXML", message));
    }
    request
        .object
        .iter()
        .map(|object| validate_key(&object.key))
        .collect()
}

async fn receive_body(request: &Parts, body: Body) -> Result<Vec<Bytes>, S3Error> {
    let (mut chunks, mut byte_count) = (Vec::new(), 0);
    let mut body = body.into_data_stream();
    let report_incomplete = |error| S3Error::new(400, "IncompleteBody", error);
    while let Some(chunk) = body.try_next().await.map_err(report_incomplete)? {
        byte_count += chunk.len();
        if byte_count > BODY_BYTES_MAX {
            let message = format!("the body is larger than {BODY_BYTES_MAX} bytes");
            return Err(S3Error::new(400, "EntityTooLarge", message));
        }
        chunks.push(chunk);
    }
    verify_checksums(request, &chunks)?;
    Ok(chunks)
}

fn verify_checksums(request: &Parts, chunks: &[Bytes]) -> Result<(), S3Error> {
    let is_sha256_valid = match get_header(request, "x-amz-content-sha256") {
        None | Some("UNSIGNED-PAYLOAD") => true,
        Some(mode) if mode.starts_with("STREAMING-") => return Err(report_unsupported(mode)),
        Some(expected) => {
            let digest = chunks.iter().fold(Sha256::new(), Sha256::chain_update);
            hex::encode(digest.finalize()) == expected
        }
    };
    let is_crc_valid = get_header(request, "x-amz-checksum-crc64nvme")
        .is_none_or(|crc| BASE64_STANDARD.encode(compute_crc64(chunks).to_be_bytes()) == crc);
    if is_sha256_valid && is_crc_valid {
        Ok(())
    } else {
        Err(S3Error::new(
            400,
            "BadDigest",
            "the body does not match its checksum",
        ))
    }
}
