//! Runs the statements of the executor and records them, so that a script is the same transaction.
//!
//! No statement's text depends on the rows of the target database: a script that runs later finds
//! the conflicts of that time.

use crate::privileges::Elevation;
use futures::SinkExt;
use outcomes::OperationError;
use pg_session::spool::{Extent, Spool, spool_query};
use pg_session::{Output, Session};
use std::collections::HashSet;
use std::sync::Arc;
use types::names::{CONFINEMENT_SETTING, TRUSTED_STATEMENT_PREFIX};
use undo_plan::Result;
use undo_plan::sql::{decode_field, format_literal, join_list, join_with};

pub(crate) enum Statement {
    Text(String),
    Comment(String),
    /// `target` is a table with a column list.
    Load {
        target: String,
        extents: Vec<Extent>,
    },
}

pub(crate) struct Transaction<'a> {
    pub session: &'a Session,
    pub spool: &'a Arc<Spool>,
    statements: Vec<Statement>,
    pub writes_script: bool,
    /// It has failed for a reason that another attempt would find too.
    pub is_refused: bool,
    /// The tables whose inserted rows the next attempt must follow through the log.
    pub traced_oids: HashSet<u32>,
}

impl<'a> Transaction<'a> {
    pub fn new(session: &'a Session, spool: &'a Arc<Spool>, writes_script: bool) -> Self {
        Self {
            session,
            spool,
            statements: Vec::new(),
            writes_script,
            is_refused: false,
            traced_oids: HashSet::new(),
        }
    }

    /// Runs the trusted `statements` that start the transaction, and confines tenant-defined functions
    /// in the rest of it.
    pub async fn begin_confined(&mut self, statements: &str) -> Result<()> {
        let text = format!("{statements};\n{}", format_confinement("on"));
        self.session
            .run_statements(&format!("{TRUSTED_STATEMENT_PREFIX}{text}"))
            .await?;
        self.statements.push(Statement::Text(text));
        Ok(())
    }

    pub async fn run_statement(&mut self, statement: impl Into<String>) -> Result<()> {
        let statement = statement.into();
        self.session.run_statements(&statement).await?;
        // The prefix marks a whole message, and a client may divide a script into messages in any way.
        let text = match statement.strip_prefix(TRUSTED_STATEMENT_PREFIX) {
            Some(text) => [
                &format_confinement("trusted"),
                text,
                &format_confinement("on"),
            ]
            .join(";\n"),
            None => statement,
        };
        self.statements.push(Statement::Text(text));
        Ok(())
    }

    pub async fn run_statements(&mut self, statements: Vec<String>) -> Result<()> {
        for statement in statements {
            self.run_statement(statement).await?;
        }
        Ok(())
    }

    pub fn add_comment(&mut self, text: &str) {
        let comment = format!("\n-- {}\n", text.replace(char::is_control, " "));
        self.statements.push(Statement::Comment(comment));
    }

    pub async fn create_table(&mut self, name: &str, columns: &str) -> Result<()> {
        let statement = format!("CREATE TEMP TABLE {name} ({columns}) ON COMMIT DROP");
        self.run_statement(statement).await
    }

    pub async fn create_table_as(&mut self, name: &str, query: &str) -> Result<()> {
        let statement =
            format!("CREATE TEMP TABLE {name} ON COMMIT DROP AS\n{query};\nANALYZE {name}");
        self.run_statement(statement).await
    }

    pub async fn load_rows(&mut self, target: String, extents: &[Extent]) -> Result<()> {
        let session = self.session;
        let statement = format!("COPY {target} FROM STDIN");
        let sink = session.client.copy_in(&statement).await;
        let mut sink = std::pin::pin!(session.check_result(sink).await?);
        for extent in extents {
            let lines = self.spool.read_extent(extent).await?;
            session.check_result(sink.send(lines).await).await?;
        }
        session.check_result(sink.finish().await).await?;
        let extents = extents.to_vec();
        self.statements.push(Statement::Load { target, extents });
        Ok(())
    }

    /// Runs the statements that `query` returns in its column `statement`.
    pub async fn run_generated_statements(&mut self, query: &str) -> Result<()> {
        let statements: Vec<String> = self.session.query_values(query, &[]).await?;
        self.session.run_statements(&statements.join(";")).await?;
        self.add_block_to_script(&format!(
            "DECLARE command text; BEGIN FOR command IN {query} LOOP EXECUTE command; END LOOP; END"
        ));
        Ok(())
    }

    /// Fails with `error` if `query` returns a row, and so does a script.
    pub async fn refuse_rows(&mut self, query: &str, error: OperationError) -> Result<()> {
        // `EXISTS` is planned for an early match, and so may join by nested loops. Here there usually is none.
        let exists = format!("SELECT count(*) > 0 FROM ({query}) refused");
        if self.session.query_values(&exists, &[]).await?[0] {
            self.is_refused = true;
            return Err(error);
        }
        let message = format_literal(&error.message);
        self.add_block_to_script(&format!(
            "BEGIN IF ({exists}) THEN RAISE '%', {message}; END IF; END"
        ));
        Ok(())
    }

    pub fn get_script_length(&self) -> usize {
        self.statements.len()
    }

    pub fn truncate_script(&mut self, script_length: usize) {
        self.statements.truncate(script_length);
    }

    /// In a script, replaces the statements after `script_length` with the rows that they put in `table`.
    pub async fn replace_with_rows(&mut self, script_length: usize, table: &str) -> Result<()> {
        self.truncate_script(script_length);
        if self.writes_script {
            let extents = spool_query(self.session, &format!("TABLE {table}"), self.spool).await?;
            let target = table.to_owned();
            self.statements.push(Statement::Load { target, extents });
        }
        Ok(())
    }

    /// Adds a PL/pgSQL block that does in a script what the caller does itself.
    pub fn add_block_to_script(&mut self, block: &str) {
        // A table's column may have the name of a variable.
        let block = format!("#variable_conflict use_column\n{block}");
        let statement = format!("DO {}", format_literal(&block));
        self.statements.push(Statement::Text(statement));
    }

    pub fn add_to_script(&mut self, statements: Vec<String>) {
        self.statements
            .extend(statements.into_iter().map(Statement::Text));
    }

    /// Applies `elevation` to every statement after the first, which begins the transaction.
    pub fn enclose_script(&mut self, elevation: Elevation) {
        self.statements
            .splice(1..1, elevation.begin.into_iter().map(Statement::Text));
        self.add_to_script(elevation.end);
    }

    /// `COMMIT` comes last, so an incomplete script changes nothing. Rows are literals: after an
    /// error, psql would run the lines of a `COPY` as commands.
    pub async fn write_script(&self, header: &str, output: &mut Output) -> Result<()> {
        output.send_sql(header).await?;
        for statement in &self.statements {
            match statement {
                Statement::Text(text) => output.send_sql(&format!("{text};\n")).await?,
                Statement::Comment(comment) => output.send_sql(comment).await?,
                Statement::Load { target, extents } => {
                    for extent in extents {
                        let lines = self.spool.read_extent(extent).await?;
                        let rows = format_rows(&String::from_utf8_lossy(&lines));
                        let insert = format!("INSERT INTO {target} VALUES\n{rows};\n");
                        output.send_sql(&insert).await?;
                    }
                }
            }
        }
        output.send_sql("COMMIT;\n").await
    }
}

fn format_confinement(mode: &str) -> String {
    format!(
        "SET LOCAL {} = '{mode}'",
        CONFINEMENT_SETTING.to_string_lossy()
    )
}

fn format_rows(lines: &str) -> String {
    let format_row = |line: &str| {
        let values = line.split('\t').map(decode_field);
        let values = values.map(|value| value.map_or("NULL".to_owned(), |it| format_literal(&it)));
        format!("  ({})", join_list(values))
    };
    join_with(",\n", lines.lines().map(format_row))
}
