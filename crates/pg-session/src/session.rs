//! One connection to a tenant's server, whose messages have a bounded size.

use crate::Result;
use bytes::BytesMut;
use outcomes::{ErrorCode, OperationError};
use serde::de::DeserializeOwned;
use std::io;
use std::pin::Pin;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::Mutex;
use tokio_postgres::types::{FromSqlOwned, ToSql};
use tokio_postgres::{Client, Config, CopyOutStream, NoTls};
use tokio_util::codec::{Decoder, FramedRead};
use tokio_util::io::StreamReader;
use tokio_util::task::AbortOnDropHandle;
use types::names::TRUSTED_STATEMENT_PREFIX;

/// The server decides the size of a row, so the client must bound it.
const MESSAGE_BYTES_MAX: usize = 64 << 20;
const READ_BUFFER_BYTES: usize = 256 << 10;

/// These fix the text form of values, whatever the role or the database has configured.
pub const FORMAT_SETTINGS: &str = "\
SET LOCAL client_encoding = 'UTF8';
SET LOCAL DateStyle = 'ISO, YMD';
SET LOCAL IntervalStyle = 'postgres';
SET LOCAL TimeZone = 'UTC';
SET LOCAL extra_float_digits = 1;
SET LOCAL bytea_output = 'hex';
SET LOCAL lc_monetary = 'C';
SET LOCAL array_nulls = on;
SET LOCAL xmloption = content;
";

/// Without `row_security`, a policy causes an error instead of hiding rows. The server ends a query
/// whose client has gone.
pub const SESSION_SETTINGS: &str = "
SET LOCAL search_path = pg_catalog;
SET LOCAL standard_conforming_strings = on;
SET LOCAL quote_all_identifiers = off;
SET LOCAL row_security = off;
SET LOCAL statement_timeout = 0;
SET LOCAL idle_in_transaction_session_timeout = 0;
SET LOCAL client_connection_check_interval = '1s';
SET LOCAL jit = off;
";

const BUILD_LOCK_STATEMENT: &str = "
SELECT coalesce('LOCK ' || pg_catalog.string_agg(name, ', ') || ' IN ACCESS SHARE MODE;', '')
FROM pg_catalog.unnest($1::text[]) name
JOIN pg_catalog.pg_class c ON c.oid = pg_catalog.to_regclass(name) AND relkind IN ('r', 'p')";

/// Dropping it closes the connection.
pub struct Session {
    pub client: Client,
    pub branch: String,
    connection: Mutex<Option<AbortOnDropHandle<std::result::Result<(), tokio_postgres::Error>>>>,
}

impl Session {
    /// Logs in over `stream`. `branch` names this side in messages.
    pub async fn connect(
        branch: &str,
        config: &Config,
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    ) -> Result<Self> {
        let (reader, writer) = tokio::io::split(stream);
        let messages =
            FramedRead::with_capacity(reader, MessageLimit::default(), READ_BUFFER_BYTES);
        let stream = tokio::io::join(StreamReader::new(messages), writer);
        let connected = config.connect_raw(stream, NoTls).await;
        let (client, connection) = connected.map_err(|error| convert_error(branch, &error))?;
        let connection = AbortOnDropHandle::new(tokio::spawn(connection));
        Ok(Self {
            client,
            branch: branch.to_owned(),
            connection: Mutex::new(Some(connection)),
        })
    }

    /// Returns the name of each database of the server, by OID.
    pub async fn list_databases(&self) -> Result<std::collections::HashMap<u32, String>> {
        let query = "SELECT oid, datname FROM pg_catalog.pg_database";
        let rows = self
            .check_result(self.client.query(query, &[]).await)
            .await?;
        Ok(rows.iter().map(|row| (row.get(0), row.get(1))).collect())
    }

    /// Locks the tables first: to an earlier snapshot, a table that was rewritten appears empty.
    pub async fn begin_snapshot(&self, table_names: &[String]) -> Result<()> {
        let row = self
            .client
            .query_one(BUILD_LOCK_STATEMENT, &[&table_names])
            .await;
        let lock: String = self
            .check_result(row.and_then(|row| row.try_get(0)))
            .await?;
        let begin = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; {FORMAT_SETTINGS}{SESSION_SETTINGS}{lock} SELECT"
        );
        self.check_result(self.client.batch_execute(&begin).await)
            .await
    }

    pub async fn run_statements(&self, statements: &str) -> Result<()> {
        let result = self.client.batch_execute(statements).await;
        self.check_result(result).await
    }

    /// Streams the rows of `query` in the text format of `COPY`, one line per item.
    pub async fn copy_lines(&self, query: &str) -> Result<Pin<Box<CopyOutStream>>> {
        let lines = self
            .client
            .copy_out(&format!("COPY ({query}) TO STDOUT"))
            .await;
        self.check_result(lines).await.map(Box::pin)
    }

    /// Returns the first column of each row.
    pub async fn query_values<T: FromSqlOwned>(
        &self,
        query: &str,
        parameters: &[&(dyn ToSql + Sync)],
    ) -> Result<Vec<T>> {
        let rows = self.client.query(query, parameters).await;
        let values = rows.and_then(|rows| rows.iter().map(|row| row.try_get(0)).collect());
        self.check_result(values).await
    }

    /// Returns each row as a struct whose fields have the names of the columns.
    pub async fn query_records<T: DeserializeOwned>(
        &self,
        query: &str,
        parameters: &[&(dyn ToSql + Sync)],
    ) -> Result<Vec<T>> {
        let prefix = get_trust_prefix(query);
        let query =
            format!("{prefix}SELECT pg_catalog.row_to_json(record.*)::text FROM ({query}) record");
        let records: Vec<String> = self.query_values(&query, parameters).await?;
        let parse_record = |record: &String| {
            serde_json::from_str(record).map_err(|error| {
                let message = format!("branch {:?}: unexpected query result: {error}", self.branch);
                ErrorCode::Internal.with_message(message)
            })
        };
        records.iter().map(parse_record).collect()
    }

    /// Converts an error. A closed connection is explained by the error that closed it.
    pub async fn check_result<T>(
        &self,
        result: std::result::Result<T, tokio_postgres::Error>,
    ) -> Result<T> {
        let mut error = match result {
            Ok(value) => return Ok(value),
            Err(error) => error,
        };
        if error.is_closed()
            && let Some(connection) = self.connection.lock().await.take()
            && let Ok(Err(cause)) = connection.await
        {
            error = cause;
        }
        Err(convert_error(&self.branch, &error))
    }
}

/// Returns the prefix that a statement needs if it encloses `query`.
pub fn get_trust_prefix(query: &str) -> &'static str {
    if query.starts_with(TRUSTED_STATEMENT_PREFIX) {
        TRUSTED_STATEMENT_PREFIX
    } else {
        ""
    }
}

/// Passes the server's bytes on in large pieces, and fails at a message that is too long.
#[derive(Default)]
struct MessageLimit {
    /// The offset of the next message in the buffer.
    message_offset: usize,
}

impl Decoder for MessageLimit {
    type Item = BytesMut;
    type Error = io::Error;

    fn decode(&mut self, buffer: &mut BytesMut) -> io::Result<Option<BytesMut>> {
        // A message is a type byte, a length that includes itself, and a body.
        while let Some(&[_, a, b, c, d, ..]) = buffer.get(self.message_offset..) {
            let length = u32::from_be_bytes([a, b, c, d]) as usize;
            if length > MESSAGE_BYTES_MAX {
                let message = format!(
                    "a row is longer than {} MiB as text",
                    MESSAGE_BYTES_MAX >> 20
                );
                return Err(io::Error::new(io::ErrorKind::FileTooLarge, message));
            }
            self.message_offset += 1 + length;
        }
        let checked = buffer.split_to(self.message_offset.min(buffer.len()));
        self.message_offset -= checked.len();
        if checked.is_empty() {
            buffer.reserve(READ_BUFFER_BYTES / 2);
        }
        Ok((!checked.is_empty()).then_some(checked))
    }
}

fn convert_error(branch: &str, error: &tokio_postgres::Error) -> OperationError {
    let cause =
        std::error::Error::source(error).and_then(|cause| cause.downcast_ref::<io::Error>());
    let (code, reason) = match (error.as_db_error(), cause) {
        (Some(error), _) => match &error.code().code()[..2] {
            _ if error.code().code() == "42501" => {
                (ErrorCode::Forbidden, error.message().to_owned())
            }
            // `lock_timeout` has passed.
            _ if error.code().code() == "55P03" => {
                (ErrorCode::LimitExceeded, error.message().to_owned())
            }
            "23" => (ErrorCode::Conflict, error.message().to_owned()),
            "28" => (ErrorCode::Forbidden, error.message().to_owned()),
            "3D" => (ErrorCode::NotFound, error.message().to_owned()),
            // A snapshot compute reports class 58 once cleanup has passed its LSN.
            "08" | "40" | "53" | "57" | "58" => {
                (ErrorCode::Unavailable, error.message().to_owned())
            }
            _ => (ErrorCode::InvalidValue, error.message().to_owned()),
        },
        (_, Some(cause)) if cause.kind() == io::ErrorKind::FileTooLarge => {
            (ErrorCode::LimitExceeded, cause.to_string())
        }
        (_, Some(cause)) => (ErrorCode::Unavailable, format!("{error}: {cause}")),
        (None, None) => (ErrorCode::Unavailable, error.to_string()),
    };
    code.with_message(format!("branch {branch:?}: {reason}"))
}
