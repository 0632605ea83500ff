//! A connection that records everything that the server sends.

use std::{future::poll_fn, pin::pin};

use futures::TryStreamExt;
use test_cluster::{Branch, Client};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio_postgres::{
    AsyncMessage, Error, NoTls, SimpleQueryMessage,
    error::DbError,
    types::{FromSql, Type},
};

use super::generator::{Probe, XID_PLACEHOLDER};

/// A value of any type, in the binary format.
struct RawValue(Vec<u8>);

impl FromSql<'_> for RawValue {
    fn from_sql(_: &Type, bytes: &[u8]) -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        Ok(Self(bytes.to_vec()))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

pub struct Session {
    client: Client,
    probe: Probe,
    output: UnboundedSender<String>,
}

pub struct Transcript(UnboundedReceiver<String>);

impl Transcript {
    /// Returns the messages since the previous call.
    pub fn take_messages(&mut self) -> Vec<String> {
        std::iter::from_fn(|| self.0.try_recv().ok()).collect()
    }
}

/// A backend may notice the postmaster's death before it is killed itself.
fn is_shutdown_report(report: &DbError) -> bool {
    report.code().code().starts_with("57P")
}

impl Session {
    pub async fn connect(branch: &Branch, probe: Probe, probe_index: usize) -> (Self, Transcript) {
        let (client, mut connection) = tokio_postgres::connect(&branch.url, NoTls).await.unwrap();
        let (output, receiver) = unbounded_channel();
        let asynchronous_output = output.clone();
        tokio::spawn(async move {
            while let Some(Ok(message)) = poll_fn(|context| connection.poll_message(context)).await
            {
                let _ = asynchronous_output.send(match message {
                    AsyncMessage::Notice(notice) if is_shutdown_report(&notice) => continue,
                    AsyncMessage::Notice(notice) => format!("notice {}", notice.message()),
                    other => format!("{other:?}"),
                });
            }
        });
        let mut setup = format!("SET jit = off; {}", probe.settings);
        if probe_index.is_multiple_of(8) || probe.requests[0].contains("pg_notify") {
            setup += &format!("; LISTEN job_changes; LISTEN probe_{probe_index}");
        }
        client.batch_execute(&setup).await.unwrap();
        (
            Self {
                client,
                probe,
                output,
            },
            Transcript(receiver),
        )
    }

    pub async fn run_probe(&self, writer_xid: &str) {
        for request in &self.probe.requests {
            let sql = request.replace(XID_PLACEHOLDER, writer_xid);
            let result = if self.probe.uses_extended_protocol && !sql.contains(';') {
                self.run_extended_query(&sql).await
            } else {
                self.run_simple_query(&sql).await
            };
            if let Some(error) = result.as_ref().err().and_then(Error::as_db_error)
                && !is_shutdown_report(error)
            {
                self.record_message(format!("error {}", error.message()));
                if sql.starts_with("BEGIN") {
                    let _ = self.client.batch_execute("ROLLBACK").await;
                }
            }
        }
    }

    async fn run_simple_query(&self, sql: &str) -> Result<(), Error> {
        let mut messages = pin!(self.client.simple_query_raw(sql).await?);
        while let Some(message) = messages.try_next().await? {
            self.record_message(match message {
                SimpleQueryMessage::Row(row) => {
                    let values: Vec<_> = (0..row.len()).map(|index| row.get(index)).collect();
                    format!("row {values:?}")
                }
                other => format!("{other:?}"),
            });
        }
        Ok(())
    }

    /// Sends Parse, Bind, Describe, Execute and Sync together.
    async fn run_extended_query(&self, sql: &str) -> Result<(), Error> {
        let parameters: [(i32, Type); 0] = [];
        let mut rows = pin!(self.client.query_typed_raw(sql, parameters).await?);
        while let Some(row) = rows.try_next().await? {
            let get_value = |index| row.get::<_, Option<RawValue>>(index).map(|value| value.0);
            let values: Vec<_> = (0..row.len()).map(get_value).collect();
            self.record_message(format!("row {values:?}"));
        }
        self.record_message(format!("row_count {:?}", rows.rows_affected()));
        Ok(())
    }

    fn record_message(&self, message: String) {
        let _ = self.output.send(message);
    }
}
