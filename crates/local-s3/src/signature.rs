//! Verification of AWS Signature Version 4 in the `Authorization` header.

use axum::http::request::Parts;
use hmac::{Hmac, KeyInit, Mac};
use jiff::{SignedDuration, Timestamp, civil::DateTime, tz::TimeZone};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

use crate::Options;
use crate::error::S3Error;

const ALGORITHM: &str = "AWS4-HMAC-SHA256";
const CLOCK_SKEW_MAX: SignedDuration = SignedDuration::from_mins(15);
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'-')
    .remove(b'_')
    .remove(b'.')
    .remove(b'~');

pub(crate) fn get_header<'a>(request: &'a Parts, name: &str) -> Option<&'a str> {
    request.headers.get(name)?.to_str().ok()
}

pub(crate) fn verify_signature(request: &Parts, options: &Options) -> Result<(), S3Error> {
    let Some(signed_at) = check_signature(request, options) else {
        let message = "the request is not signed with this store's credentials";
        return Err(S3Error::new(403, "SignatureDoesNotMatch", message));
    };
    if Timestamp::now().duration_since(signed_at).abs() > CLOCK_SKEW_MAX {
        let message = format!("x-amz-date {signed_at} is too far from the server's clock");
        return Err(S3Error::new(403, "RequestTimeTooSkewed", message));
    }
    Ok(())
}

/// Returns the time of a valid signature.
fn check_signature(request: &Parts, options: &Options) -> Option<Timestamp> {
    let fields = get_header(request, "authorization")?.strip_prefix(ALGORITHM)?;
    let get_field = |name| {
        fields
            .split(',')
            .find_map(|field| field.trim().strip_prefix(name))
    };
    let (access_key_id, scope) = get_field("Credential=")?.split_once('/')?;
    let date = get_header(request, "x-amz-date")?;
    let canonical_request = build_canonical_request(request, get_field("SignedHeaders=")?)?;
    let request_hash = hex::encode(Sha256::digest(canonical_request));
    let signed_text = format!("{ALGORITHM}\n{date}\n{scope}\n{request_hash}");
    let secret = format!("AWS4{}", options.secret_access_key).into_bytes();
    let expected = scope
        .split('/')
        .chain([&*signed_text])
        .fold(secret, compute_hmac);
    let is_valid = expected.ct_eq(&hex::decode(get_field("Signature=")?).ok()?);
    if access_key_id != options.access_key_id || !bool::from(is_valid) {
        return None;
    }
    let signed_at = DateTime::strptime("%Y%m%dT%H%M%SZ", date).ok()?;
    TimeZone::UTC.to_timestamp(signed_at).ok()
}

fn build_canonical_request(request: &Parts, signed_headers: &str) -> Option<String> {
    let encode = |text: &str| utf8_percent_encode(text, ESCAPED).to_string();
    let query = form_urlencoded::parse(request.uri.query().unwrap_or_default().as_bytes());
    let mut parameters: Vec<_> = query
        .map(|(name, value)| [encode(&name), encode(&value)])
        .collect();
    parameters.sort_unstable();
    let parameters: Vec<_> = parameters.iter().map(|pair| pair.join("=")).collect();
    let mut headers = String::new();
    for name in signed_headers.split(';') {
        let words: Vec<_> = get_header(request, name)?.split_whitespace().collect();
        headers += &format!("{name}:{}\n", words.join(" "));
    }
    let lines = [
        request.method.as_str(),
        request.uri.path(),
        &parameters.join("&"),
        &headers,
        signed_headers,
        get_header(request, "x-amz-content-sha256")?,
    ];
    Some(lines.join("\n"))
}

fn compute_hmac(key: Vec<u8>, message: &str) -> Vec<u8> {
    let hmac = Hmac::<Sha256>::new_from_slice(&key).expect("HMAC accepts any key length");
    hmac.chain_update(message).finalize().into_bytes().to_vec()
}
