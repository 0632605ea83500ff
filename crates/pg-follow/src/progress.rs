//! The target's row that records how far an import has come, and the lock of the process that advances it.

use crate::{
    Import, Target,
    connection::{Connection, has_sqlstate, quote_literal},
    copied_once::CopiedState,
    tables::Table,
};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use types::{Lsn, is_earlier_id};

/// The keys of advisory locks: that of the process which applies, and one that only a cut-over holds too.
pub const LOCK_KEY: u32 = 0x4255_4e54;
const CUT_OVER_KEY: u32 = LOCK_KEY + 1;
const FIND_TABLE: &str = "SELECT to_regclass('bunting_import.progress') IS NOT NULL";

#[derive(Debug, thiserror::Error)]
#[error(
    "this database is a copy of one that an import follows, or its branch was replaced since, so it cannot continue that import"
)]
pub struct OtherBranch;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    Following,
    /// The target admits writes, and the source's slot may still exist.
    Complete,
    Abandoned,
}

/// The snapshot of the initial copy, which is later than the slot's start.
#[derive(Debug, Serialize, Deserialize)]
pub struct Snapshot {
    /// Every transaction that it sees commits before this.
    end_lsn: Lsn,
    xid_limit: u32,
    running_xids: Vec<u32>,
}

impl Snapshot {
    /// Parses the output of [`crate::READ_SNAPSHOT_POSITION`].
    pub fn parse(text: &str) -> Option<Self> {
        let (snapshot, lsn) = text.trim().split_once(' ')?;
        let [_, limit, running] = Vec::from_iter(snapshot.split(':')).try_into().ok()?;
        let parse_xid = |text: &str| text.parse::<u64>().ok().map(|xid| xid as u32);
        Some(Self {
            end_lsn: lsn.parse().ok()?,
            xid_limit: parse_xid(limit)?,
            running_xids: running
                .split_terminator(',')
                .map(parse_xid)
                .collect::<Option<_>>()?,
        })
    }

    pub fn contains_transaction(&self, xid: u32, commit_lsn: Lsn) -> bool {
        commit_lsn < self.end_lsn
            && is_earlier_id(xid, self.xid_limit)
            && !self.running_xids.contains(&xid)
    }
}

/// What does not change during an import.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    pub name: String,
    /// A copy of the branch has this row too, and must not consume the slot.
    pub branch_id: String,
    pub source_identity: String,
    pub snapshot: Snapshot,
    /// All of the source's.
    pub tables: Vec<Table>,
    /// Those of `tables` that the target lacks.
    pub omitted_table_ids: Vec<u32>,
    /// Forced row security would apply to the changes, so it is off until the cut-over.
    pub forced_policy_tables: Vec<String>,
    pub schema_lines: Vec<String>,
    /// The source had large objects at the start, and the user has accepted that they are copied once.
    pub accepts_differences: bool,
    /// The source's OIDs of the materialized views that passed the access test.
    #[serde(default)]
    pub unrestricted_view_ids: Vec<u32>,
    /// `None` if 0.2.0 has begun the import.
    #[serde(default)]
    pub copied_state: Option<CopiedState>,
}

impl Plan {
    pub fn iter_followed_tables(&self) -> impl Iterator<Item = &Table> {
        let tables = self.tables.iter();
        tables.filter(|it| it.is_published() && !self.omitted_table_ids.contains(&it.id))
    }

    /// `prefix` is empty or `NO`.
    pub fn format_force_statements(&self, prefix: &str) -> String {
        let tables = self.forced_policy_tables.iter();
        let format = |name| format!("ALTER TABLE ONLY {name} {prefix} FORCE ROW LEVEL SECURITY;");
        tables.map(format).collect()
    }
}

/// Returns a statement that applies `action` to the current database.
pub fn format_database_change(action: &str) -> String {
    format!("DO $$BEGIN EXECUTE format('ALTER DATABASE %I {action}', current_database()); END$$;")
}

/// Also makes the database read-only by default.
pub fn create_progress(target: &Connection, plan: &Plan, lsn: Lsn) -> Result<()> {
    let (text, phase) = (
        quote_literal(&serde_json::to_string(plan)?),
        Phase::Following,
    );
    target.execute_sql(&format!(
        "CREATE SCHEMA bunting_import;
         CREATE TABLE bunting_import.progress (name text PRIMARY KEY, phase text, applied_lsn pg_lsn, plan text);
         INSERT INTO bunting_import.progress VALUES ('{}', '{phase:?}', '{lsn}', {text}); {}{}",
        plan.name,
        plan.format_force_statements("NO"),
        format_database_change("SET default_transaction_read_only = on")
    ))?;
    Ok(())
}

/// `server` is another database of the target's server. `staging_name` is the name of the import's
/// unfinished copy, and the `application_name` of a session that lasts as long as its process copies.
pub fn has_progress(
    server: &crate::Endpoint,
    database: &str,
    staging_name: &str,
    target: &Target,
) -> Result<bool> {
    let [name, staging_name] = [database, staging_name].map(quote_literal);
    // The copy's rename ends and refuses the sessions of `database`, so none is opened before it.
    let may_have_progress = format!(
        "SELECT EXISTS (SELECT FROM pg_database WHERE datname = {name})
         AND NOT (EXISTS (SELECT FROM pg_database WHERE datname = {staging_name})
           AND EXISTS (SELECT FROM pg_stat_activity WHERE application_name = {staging_name}))"
    );
    let find_table = || -> Result<bool> {
        Ok(server.connect()?.query_flag(&may_have_progress)?
            && target.endpoint.connect()?.query_flag(FIND_TABLE)?)
    };
    // A whole copy can run between the two queries.
    find_table().or_else(|_| find_table())
}

/// Which holder of the lock a process replaces. It waits for any other.
#[derive(Clone, Copy)]
pub enum Claim {
    /// Its own session, which the server may not have ended yet.
    Reconnection { previous_pid: u32 },
    /// Any but a cut-over.
    NewFollower,
    /// Any.
    Final,
}

/// A session that holds the lock.
pub struct Progress {
    pub target: Connection,
    pub plan: Plan,
    pub phase: Phase,
    pub applied_lsn: Lsn,
}

impl Progress {
    /// Returns `None` if the target has no progress row.
    pub fn acquire(import: &Import, target: &Target, claim: Claim) -> Result<Option<Self>> {
        let connection = target.endpoint.connect()?;
        let list_holders = |key| {
            format!(
            "SELECT pid FROM pg_locks WHERE (locktype, classid, objid) = ('advisory', 0, {key}) AND granted
             AND database = (SELECT oid FROM pg_database WHERE datname = current_database())"
        )
        };
        let condition = match claim {
            Claim::Reconnection { previous_pid } => format!("pid = {previous_pid}"),
            Claim::NewFollower => format!("pid NOT IN ({})", list_holders(CUT_OVER_KEY)),
            Claim::Final => {
                connection
                    .execute_sql(&format!("SELECT pg_advisory_lock_shared({CUT_OVER_KEY})"))?;
                "true".to_owned()
            }
        };
        let termination = format!(
            "SELECT pg_terminate_backend(pid) FROM ({}) holders WHERE {condition}",
            list_holders(LOCK_KEY)
        );
        import.poll_until(|| {
            let is_locked =
                connection.query_flag(&format!("SELECT pg_try_advisory_lock({LOCK_KEY})"))?;
            if !is_locked {
                connection.execute_sql(&termination)?;
            }
            Ok(is_locked.then_some(()))
        })?;
        let query =
            "SELECT json_build_array(plan::json, phase, applied_lsn) FROM bunting_import.progress";
        let (plan, phase, lsn): (Plan, _, String) = match connection.query_json(query) {
            Err(error) if has_sqlstate(&error, &["42P01"]) => return Ok(None),
            result => result?,
        };
        ensure!(
            (&plan.branch_id, &plan.name) == (&target.branch_id, &import.name),
            OtherBranch
        );
        Ok(Some(Self {
            target: connection,
            plan,
            phase,
            applied_lsn: lsn
                .parse()
                .ok()
                .context("the progress row has no position")?,
        }))
    }

    /// Commits the caller's transaction with the new values, unless another process has changed the row.
    pub fn commit_row(&mut self, phase: Phase, lsn: Lsn) -> Result<()> {
        let changed = self.target.query_column(&format!(
            "UPDATE bunting_import.progress SET (phase, applied_lsn) = ('{phase:?}', '{lsn}')
             WHERE (phase, applied_lsn) = ('{:?}', '{}') RETURNING name",
            self.phase, self.applied_lsn
        ))?;
        ensure!(
            changed.len() == 1,
            "another client has changed the table bunting_import.progress"
        );
        self.target.execute_sql("COMMIT")?;
        (self.phase, self.applied_lsn) = (phase, lsn);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshot_contains_only_ended_transactions_across_wraparound() {
        let snapshot =
            Snapshot::parse("4294967290:4294967303:4294967290,4294967300 1/10\n").unwrap();
        let (earlier, later) = (Lsn(1 << 32), Lsn(2 << 32));
        for (xid, lsn, expected) in [
            (u32::MAX, earlier, true),
            (5, earlier, true),
            (4, earlier, false),
            (7, earlier, false),
            (5, later, false),
        ] {
            assert_eq!(snapshot.contains_transaction(xid, lsn), expected, "{xid}");
        }
    }
}
