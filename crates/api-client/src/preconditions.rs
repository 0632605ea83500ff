//! Reads what a call's names and times mean before its first attempt. Every attempt carries that.

use boot_clock::BootInstant;
use std::time::Duration;

use api::{ApiError, ErrorCode, Preconditions, RequestKind, RequestTarget};
use reqwest::{Method, RequestBuilder};
use serde_json::Value;
use types::Timestamp;

use crate::Service;

/// A read of the controller's time is late by up to its duration, so a slower one is repeated.
const TIME_READ_DURATION_MAX: Duration = Duration::from_millis(250);
const TIME_READ_RETRY_COUNT: usize = 3;

/// Returns `None` for a call that has no preconditions.
pub fn find_target(method: &Method, path: &[&str], body: &Value) -> Option<RequestTarget> {
    let get_branch = |field: &str| Some(body[field].as_str().unwrap_or(api::DEFAULT_BRANCH));
    let (kind, branch) = match *path {
        _ if method == Method::GET => return None,
        ["tenants", _, "diff" | "verify"] | ["tenants", _, "branches", _, "row-history"] => {
            return None;
        }
        ["tenants", _, "branches" | "restores"] => (RequestKind::Copy, get_branch("from")),
        ["tenants", _, "undo"] => (RequestKind::Other, get_branch("branch")),
        ["tenants", _, "branches", branch, ref action @ ..] => {
            let kind = match action {
                ["undelete"] => RequestKind::Undelete,
                ["compute", "restart"] => RequestKind::Restart,
                ["compute", "suspend"] => RequestKind::Suspend,
                _ => RequestKind::Other,
            };
            (kind, Some(branch))
        }
        ["tenants", _, ..] | ["nodes", ..] | ["retention"] => (RequestKind::Other, None),
        _ => return None,
    };
    let is_promotion = matches!(path, [_, _, "branches", _, "promote"]);
    Some(RequestTarget {
        kind,
        branch: branch.map(str::to_owned),
        replaced_branch: get_branch("replace")
            .filter(|_| is_promotion)
            .map(str::to_owned),
    })
}

pub fn add_headers(mut request: RequestBuilder, preconditions: &Preconditions) -> RequestBuilder {
    let fields = serde_json::json!(preconditions);
    for (name, value) in fields.as_object().into_iter().flatten() {
        if let Some(value) = value.as_str() {
            request = request.header(name, value);
        }
    }
    request
}

impl Service {
    /// The request time is the controller's time at the start of this call. This machine's wall
    /// clock has no part in it.
    pub(crate) async fn read_preconditions(
        &self,
        path: &[&str],
        target: &RequestTarget,
    ) -> anyhow::Result<Preconditions> {
        let started_at = BootInstant::now();
        let mut preconditions = self.query_preconditions(path, target).await?;
        let Some(mut time) = parse_request_time(&preconditions) else {
            return Ok(preconditions);
        };
        let mut sent_at = started_at;
        for _ in 0..TIME_READ_RETRY_COUNT {
            if sent_at.elapsed() <= TIME_READ_DURATION_MAX {
                break;
            }
            sent_at = BootInstant::now();
            let target = RequestTarget {
                kind: RequestKind::Time,
                ..Default::default()
            };
            let sample = self.query_preconditions(path, &target).await?;
            if let Some(later_time) = parse_request_time(&sample) {
                time = time.min(later_time - (sent_at - started_at));
            }
        }
        preconditions.request_time = Some(time.to_string());
        Ok(preconditions)
    }

    async fn query_preconditions(
        &self,
        path: &[&str],
        target: &RequestTarget,
    ) -> anyhow::Result<Preconditions> {
        let complete = |request: RequestBuilder| request.query(target);
        let read = async |response: reqwest::Response| response.bytes().await;
        let path = match path {
            ["tenants", tenant, ..] => vec!["tenants", tenant, "preconditions"],
            _ => vec!["preconditions"],
        };
        let mut call = crate::CallState::new(Method::GET, &path);
        let is_unknown_route = |error: &ApiError| error.code == ErrorCode::NotFound;
        match self.send_attempts(&mut call, &complete, &read).await {
            Ok(body) => crate::parse_response(&self.urls[0], &body),
            // The controller is of an earlier release.
            Err(error) if error.downcast_ref().is_some_and(is_unknown_route) => {
                Ok(Preconditions::default())
            }
            Err(error) => Err(error),
        }
    }
}

fn parse_request_time(preconditions: &Preconditions) -> Option<Timestamp> {
    api::time::parse_time(preconditions.request_time.as_ref()?, Timestamp::ZERO).ok()
}
