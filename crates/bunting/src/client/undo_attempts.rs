//! Remembers when an undo without `--until` was first attempted. An attempt that fails before it can write to the
//! branch leaves no record there, and its repetition would otherwise also reverse the commits since.

use anyhow::Context;
use api::{ApiError, ErrorCode, UndoMode};
use std::{collections::BTreeSet, io::Write, path::PathBuf, time::Duration};
use types::{Timestamp, names::DEFAULT_DATABASE};

pub struct FirstAttempt {
    path: PathBuf,
    /// The time since that attempt, or `None` if it is this one.
    pub age: Option<Duration>,
}

impl FirstAttempt {
    /// Returns `None` unless `request` has an absolute `since` and no `until`. Only `UndoMode::Apply` writes a record.
    pub fn record_attempt(tenant: &str, request: &api::Undo) -> anyhow::Result<Option<Self>> {
        let now = Timestamp::now();
        let since = request
            .since
            .as_deref()
            .filter(|since| request.until.is_none() && !api::time::is_relative_time(since));
        let Some(Ok(since)) = since.map(|since| api::time::parse_time(since, now)) else {
            return Ok(None);
        };
        let database = request.database.as_deref().unwrap_or(DEFAULT_DATABASE);
        let tables = BTreeSet::from_iter(request.tables.iter().map(|name| name.trim()));
        let key = serde_json::json!([
            tenant,
            request.branch,
            database,
            since.0,
            tables,
            request.only
        ]);
        let directory = find_state_directory()?.join("bunting/undo-attempts");
        let path = directory.join(blake3::hash(key.to_string().as_bytes()).to_string());
        if let Ok(text) = std::fs::read_to_string(&path) {
            let time = Timestamp(text.parse()?);
            let age = Some(now.max(time).duration_since(time));
            return Ok(Some(Self { path, age }));
        }
        if request.mode != UndoMode::Apply {
            return Ok(None);
        }
        std::fs::create_dir_all(&directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        write!(file, "{}", now.0)?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        Ok(Some(Self { path, age: None }))
    }

    /// Removes the record if the undo has succeeded, or if its first attempt was refused.
    pub fn finish_attempt(self, result: &anyhow::Result<()>) {
        let is_refusal = |error: &ApiError| {
            use ErrorCode::{Internal, LimitExceeded, Unavailable};
            self.age.is_none() && !matches!(error.code, Internal | LimitExceeded | Unavailable)
        };
        let error = result.as_ref().err();
        if error.is_none_or(|error| error.downcast_ref().is_some_and(is_refusal)) {
            // The branch's own record takes precedence over one that remains.
            let _ = std::fs::remove_file(self.path);
        }
    }
}

fn find_state_directory() -> anyhow::Result<PathBuf> {
    let configured = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from);
    configured
        .filter(|path| path.is_absolute())
        .or_else(|| Some(std::env::home_dir()?.join(".local/state")))
        .context("neither XDG_STATE_HOME nor HOME is set")
}
