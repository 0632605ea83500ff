//! Successful S3 responses.

use std::fs::Metadata;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use axum::body::Body;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use jiff::Timestamp;
use quick_xml::escape::escape;
use tokio::time::{Instant, sleep_until};

use crate::bandwidth::{SharedLink, get_transfer_time, reserve_links};
use crate::error::S3Error;
use crate::listing::{ListQuery, Listing};
use crate::storage::{OpenObject, read_range};

const CHUNK_BYTES: u64 = 512 << 10;

/// Returns the bytes that a `Range` header selects from an object of `size` bytes.
pub(crate) fn resolve_range(header: &str, size: u64) -> Result<Range<u64>, S3Error> {
    let parse_header = || match header.strip_prefix("bytes=")?.split_once('-')? {
        ("", suffix) => Some(size.saturating_sub(suffix.parse().ok()?)..size),
        (start, "") => Some(start.parse().ok()?..size),
        (start, last) => {
            Some(start.parse().ok()?..size.min(last.parse::<u64>().ok()?.saturating_add(1)))
        }
    };
    let range = parse_header().filter(|range| !range.is_empty());
    range.ok_or_else(|| {
        let message = format!("range {header:?} selects none of the {size} bytes");
        S3Error::new(416, "InvalidRange", message)
    })
}

/// The body is paced at the profile's transfer rate from `first_byte_at`, and shares `links`.
pub(crate) fn build_object_response(
    object: OpenObject,
    range: Option<Range<u64>>,
    first_byte_at: Instant,
    links: Vec<Arc<SharedLink>>,
) -> Response {
    let size = object.metadata.len();
    let modified_at = get_modification_time(&object.metadata);
    let modified_at = modified_at.strftime("%a, %d %b %Y %H:%M:%S GMT");
    let mut response = Response::builder()
        .header("etag", &object.etag)
        .header("last-modified", modified_at.to_string());
    if let Some(Range { start, end }) = range {
        response = response
            .status(StatusCode::PARTIAL_CONTENT)
            .header("content-range", format!("bytes {start}-{}/{size}", end - 1));
    }
    let range = range.unwrap_or(0..size);
    response
        .header("content-length", range.end - range.start)
        .body(stream_body(Arc::new(object), range, first_byte_at, links))
        .expect("the headers are valid")
}

fn stream_body(
    object: Arc<OpenObject>,
    range: Range<u64>,
    first_byte_at: Instant,
    links: Vec<Arc<SharedLink>>,
) -> Body {
    let offsets = stream::iter(range.clone().step_by(CHUNK_BYTES as usize));
    Body::from_stream(offsets.then(move |offset| {
        let object = object.clone();
        let end = range.end.min(offset + CHUNK_BYTES);
        let due_at = first_byte_at + get_transfer_time(end - range.start);
        let due_at = due_at.max(reserve_links(&links, end - offset));
        async move {
            let chunk = match &object.content {
                Some(content) => content.slice(offset as usize..end as usize),
                None => {
                    let read = move || read_range(&object.file, offset, end - offset);
                    tokio::task::spawn_blocking(read).await??
                }
            };
            if due_at > Instant::now() {
                sleep_until(due_at).await;
            }
            io::Result::Ok(chunk)
        }
    }))
}

/// Rounds up to a second, as Amazon S3 does.
fn get_modification_time(metadata: &Metadata) -> Timestamp {
    let second = metadata.mtime() + i64::from(metadata.mtime_nsec() > 0);
    Timestamp::from_second(second).unwrap_or_default()
}

pub(crate) fn build_list_response(query: &ListQuery, listing: &Listing) -> Response {
    let mut content = format!(
        "<Prefix>{}</Prefix><KeyCount>{}</KeyCount><IsTruncated>{}</IsTruncated>",
        escape(&query.prefix),
        listing.entries.len(),
        listing.is_truncated,
    );
    if let Some(last) = listing.entries.last().filter(|_| listing.is_truncated) {
        content += &format!(
            "<NextContinuationToken>{}</NextContinuationToken>",
            escape(&last.key)
        );
    }
    let mut prefixes = String::new();
    for entry in &listing.entries {
        let key = escape(&entry.key);
        let Some(metadata) = &entry.metadata else {
            prefixes += &format!("<CommonPrefixes><Prefix>{key}</Prefix></CommonPrefixes>");
            continue;
        };
        content += &format!(
            "<Contents><Key>{key}</Key><LastModified>{:.3}</LastModified><Size>{}</Size></Contents>",
            get_modification_time(metadata),
            metadata.len(),
        );
    }
    build_xml_response("ListBucketResult", &(content + &prefixes))
}

pub(crate) fn build_delete_response(keys: &[String]) -> Response {
    let format_key = |key| format!("<Deleted><Key>{}</Key></Deleted>", escape(key));
    let content: String = keys.iter().map(format_key).collect();
    build_xml_response("DeleteResult", &content)
}

fn build_xml_response(root: &str, content: &str) -> Response {
    let body = format!(r#"<?xml version="1.0" encoding="UTF-8"?><{root}>{content}</{root}>"#);
    ([("content-type", "application/xml")], body).into_response()
}
