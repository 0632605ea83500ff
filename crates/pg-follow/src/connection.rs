//! Sessions in which values have one text form, whatever the role or the database has configured.

use crate::library::{RawConnection, ServerError};
use anyhow::Context;
use serde::de::DeserializeOwned;
use std::{ffi::CString, path::PathBuf};

const SESSION_SETTINGS: &str = "SELECT pg_catalog.set_config(name, value, false) FROM (VALUES
  ('search_path', ''), ('DateStyle', 'ISO, YMD'), ('IntervalStyle', 'postgres'), ('TimeZone', 'UTC'), ('extra_float_digits', '3'),
  ('bytea_output', 'hex'), ('lc_monetary', 'C'), ('xmloption', 'content'), ('array_nulls', 'on'), ('row_security', 'off'),
  ('standard_conforming_strings', 'on'), ('quote_all_identifiers', 'off'), ('client_min_messages', 'error'), ('jit', 'off'),
  ('default_transaction_read_only', 'off'), ('default_transaction_isolation', 'read committed'),
  ('bunting_import.is_import_session', 'on')
) settings (name, value)";

pub const DISABLE_TIMEOUTS: &str = "SELECT pg_catalog.set_config(name, '0', false) FROM pg_catalog.unnest(ARRAY[
  'statement_timeout', 'lock_timeout', 'transaction_timeout', 'idle_session_timeout', 'idle_in_transaction_session_timeout'
]) name WHERE pg_catalog.current_setting(name, true) IS NOT NULL";

/// The import has stored the source's values with the database. `RESET` would prefer `PGTZ` and `PGDATESTYLE`.
/// None of these changes how PostgreSQL parses the text that it prints under `SESSION_SETTINGS`.
const USE_DATABASE_SETTINGS: &str = "SELECT pg_catalog.set_config(name, pg_catalog.substr(entry, pg_catalog.length(name) + 2), false)
  FROM pg_catalog.pg_db_role_setting, pg_catalog.unnest(setconfig) entry, pg_catalog.split_part(entry, '=', 1) name
  WHERE setdatabase = (SELECT oid FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database())
    AND setrole IN (0, (SELECT oid FROM pg_catalog.pg_roles WHERE rolname = current_user))
    AND name IN ('search_path', 'DateStyle', 'IntervalStyle', 'TimeZone', 'extra_float_digits', 'bytea_output') ORDER BY setrole";

/// The SQLSTATE prefixes of a lost connection, a rollback, a lack of resources, an object in use, and a shutdown.
const TRANSIENT_SQLSTATES: [&str; 6] = ["08", "40", "53", "55006", "57", "58"];

#[derive(Clone)]
pub struct Endpoint {
    /// Names the server in messages.
    pub label: &'static str,
    pub url: String,
    /// Overrides that of `url`, unless it is empty.
    pub password: Vec<u8>,
    /// The directory of `psql`.
    pub program_directory: PathBuf,
}

pub struct Connection {
    pub raw: RawConnection,
    label: &'static str,
}

impl Endpoint {
    pub(crate) fn connect(&self) -> anyhow::Result<Connection> {
        self.open_connection("")
    }

    pub(crate) fn connect_for_replication(&self) -> anyhow::Result<Connection> {
        self.open_connection("database")
    }

    fn open_connection(&self, replication: &str) -> anyhow::Result<Connection> {
        // A lost machine ends a connection after a minute. libpq ignores an empty value.
        let parameters = [
            (c"connect_timeout", c"60".into()),
            (c"keepalives_idle", c"20".into()),
            (c"keepalives_interval", c"10".into()),
            (c"keepalives_count", c"4".into()),
            (c"tcp_user_timeout", c"60000".into()),
            (c"dbname", CString::new(&*self.url)?),
            (c"password", CString::new(&*self.password)?),
            (c"application_name", c"bunting import".into()),
            (c"client_encoding", c"UTF8".into()),
            (c"replication", CString::new(replication)?),
        ];
        let (raw, label) = (
            RawConnection::open(&self.program_directory, &parameters),
            self.label,
        );
        let raw = raw.with_context(|| format!("cannot connect to {label}"))?;
        let connection = Connection { raw, label };
        connection.execute_sql(&format!("{DISABLE_TIMEOUTS}; {SESSION_SETTINGS}"))?;
        Ok(connection)
    }
}

impl Connection {
    /// Returns the rows of the last statement.
    pub fn execute_sql(&self, sql: &str) -> anyhow::Result<Vec<Vec<String>>> {
        Ok(self.raw.execute_sql(sql, &[]).context(self.label)?.rows)
    }

    /// Evaluates generated columns, constraints, indexes and views as the application's sessions do.
    pub fn use_database_settings(&self) -> anyhow::Result<()> {
        self.execute_sql(USE_DATABASE_SETTINGS).map(drop)
    }

    /// Reverses [`Self::use_database_settings`], under which different values can have the same text.
    pub fn use_fixed_settings(&self) -> anyhow::Result<()> {
        self.execute_sql(SESSION_SETTINGS).map(drop)
    }

    pub fn query_column(&self, sql: &str) -> anyhow::Result<Vec<String>> {
        let rows = self.execute_sql(sql)?.into_iter();
        Ok(rows.filter_map(|row| row.into_iter().next()).collect())
    }

    pub fn query_text(&self, sql: &str) -> anyhow::Result<String> {
        let value = self.query_column(sql)?.pop();
        value.with_context(|| format!("{} returned no row", self.label))
    }

    pub fn query_flag(&self, sql: &str) -> anyhow::Result<bool> {
        Ok(self.query_text(sql)? == "t")
    }

    pub fn query_json<T: DeserializeOwned>(&self, sql: &str) -> anyhow::Result<T> {
        Ok(serde_json::from_str(&self.query_text(sql)?)?)
    }
}

pub fn quote_literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

pub fn has_sqlstate(error: &anyhow::Error, prefixes: &[&str]) -> bool {
    let error = error.downcast_ref::<ServerError>();
    error.is_some_and(|error| prefixes.iter().any(|it| error.sqlstate.starts_with(it)))
}

/// Returns whether a new connection may succeed where `error` has occurred.
pub fn is_transient(error: &anyhow::Error) -> bool {
    let server_error = error.downcast_ref::<ServerError>();
    server_error.is_some_and(|it| it.sqlstate.is_empty())
        || has_sqlstate(error, &TRANSIENT_SQLSTATES)
}
