//! Evaluates the condition of `--where`.
//!
//! **Invariant:** the condition reaches the server only as a literal, the body of a temporary function of `owner`.
//! The shim runs such a function as its owner and read-only. A script gets the results, and not the condition.

use crate::evaluation::{
    EVALUATION_SETTINGS, explain_absent_name, reject_absent_names, set_owner_search_path,
};
use outcomes::{ErrorCode, OperationError};
use pg_session::Session;
use types::names::TRUSTED_STATEMENT_PREFIX;
use undo_plan::Result;
use undo_plan::catalog::Column;
use undo_plan::sql::{format_literal, join_list};

/// A function that tests one table's rows.
pub struct Condition {
    /// Also names its parameter's type.
    name: String,
    table: String,
    base_types: Vec<String>,
}

impl Condition {
    /// Fails if `text` is no condition on `columns` of `table`, which is a qualified name. `index` makes the
    /// function's name unique in the session. Must be called in a transaction. The function keeps the search path,
    /// the time zone and the text search configuration of `owner`. `absent_names` are the table's other columns.
    pub async fn create(
        session: &Session,
        index: usize,
        table: &str,
        columns: &[&Column],
        absent_names: &[&str],
        text: &str,
    ) -> Result<Self> {
        let query = "SELECT pg_catalog.quote_ident((pg_catalog.parse_ident($1))[2])";
        let alias: String = session.query_values(query, &[&table]).await?.remove(0);
        let name = format!("pg_temp.bunting_condition_{index}");
        let fields = join_list(
            columns
                .iter()
                .map(|it| format!("{} {}{}", it.quoted_name, it.base_type, it.collation_clause)),
        );
        let is_match = format!(
            "EXISTS (SELECT FROM (SELECT ($1).* WHERE num_nulls($1) = 0 OFFSET 0) {alias} WHERE (\n{text}\n))"
        );
        let body = format!(
            "#variable_conflict use_column\nBEGIN RETURN {}; END",
            reject_absent_names(&is_match, absent_names)
        );
        let statements = format!(
            "CREATE TYPE {name}_row AS ({fields}); SET LOCAL ROLE owner; SET LOCAL check_function_bodies = off;
             CREATE FUNCTION {name}({name}_row) RETURNS bool LANGUAGE plpgsql STABLE
             SET TimeZone FROM CURRENT SET default_text_search_config FROM CURRENT AS {};
             SET LOCAL ROLE NONE",
            format_literal(&body)
        );
        let settings = format!("{TRUSTED_STATEMENT_PREFIX}{EVALUATION_SETTINGS}");
        session.run_statements(&settings).await?;
        session.run_statements(&statements).await?;
        set_owner_search_path(session, &name).await?;
        let condition = Self {
            name,
            table: table.to_owned(),
            base_types: columns.iter().map(|it| it.base_type.clone()).collect(),
        };
        let check = session
            .run_statements(&format!("SELECT {}(NULL)", condition.name))
            .await;
        check.map_err(|mut error| {
            error.message = explain_absent_name(&error.message, absent_names);
            condition.explain_error(error)
        })?;
        Ok(condition)
    }

    /// `values` has an expression for each of its columns.
    pub fn format_call(&self, values: impl Iterator<Item = String>) -> String {
        let values = join_list(
            values
                .zip(&self.base_types)
                .map(|(value, name)| format!("{value}::{name}")),
        );
        format!("{0}(ROW({values})::{0}_row)", self.name)
    }

    /// `error` is that of a statement which called the function.
    pub fn explain_error(&self, error: OperationError) -> OperationError {
        match error.code {
            ErrorCode::InvalidValue | ErrorCode::Forbidden | ErrorCode::Conflict => ErrorCode::InvalidValue.with_message(format!(
                "nothing was changed, because --where failed for table {}: {}. It must be a condition on the columns of each \
                 table, which --table selects",
                self.table, error.message
            )),
            _ => error,
        }
    }
}
