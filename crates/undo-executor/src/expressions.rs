//! Computes a column's values from a row's old columns, by a cast or by the expression of `--set`.
//!
//! **Invariant:** the expression reaches the server only as a literal, the body of a temporary function of `owner`.
//! The shim runs such a function as its owner and read-only. A script gets the results, and not the expression.

use crate::evaluation::{explain_absent_name, reject_absent_names, set_owner_search_path};
use crate::transaction::Transaction;
use outcomes::{ErrorCode, OperationError};
use pg_session::Session;
use postgres_protocol::escape::escape_identifier;
use undo_facts::change_writer::ChangeWriter;
use undo_plan::Result;
use undo_plan::catalog::Column;
use undo_plan::changes::{Batch, HEADER_FIELD_COUNT, Identity, REFILL_BIT, SourceColumn};
use undo_plan::column_history::Casts;
use undo_plan::refusals::refuse_reversal;
use undo_plan::sql::{NULL_FIELD, encode_field, format_literal, join_list};
use undo_plan::statements::wide_tables::format_record;

const ROW_TYPE: &str = "pg_temp.undo_old_row";
const FUNCTION: &str = "pg_temp.undo_evaluate";

pub(crate) struct Expression {
    /// The PL/pgSQL variables that `text` can read.
    declarations: String,
    text: String,
    settings: Vec<(String, String)>,
    /// It comes from `--set`.
    is_assignment: bool,
}

impl Expression {
    pub fn from_assignment(text: &str) -> Self {
        Self {
            declarations: String::new(),
            text: text.to_owned(),
            settings: Vec::new(),
            is_assignment: true,
        }
    }

    /// Returns `None` if a type of `casts` no longer exists.
    pub async fn from_casts(
        session: &Session,
        operand: &str,
        casts: Casts,
    ) -> Result<Option<Self>> {
        let (mut declarations, mut text) = (String::new(), format!("($1).{operand}"));
        let query = "SELECT format_type(oid, $2) FROM pg_type WHERE oid = $1";
        for (index, step) in casts.steps.iter().enumerate() {
            let (oid, modifier) = (&step.target.oid, &step.target.modifier);
            let names = session
                .query_values::<String>(query, &[oid, modifier])
                .await?;
            let Some(name) = names.first() else {
                return Ok(None);
            };
            if step.is_explicit {
                text += &format!("::{name}");
            } else {
                // An assignment fails for a string that is too long, also in a domain. `::` would truncate it.
                declarations += &format!("value_{index} {name} := {text}; ");
                text = format!("casts.value_{index}");
            }
        }
        Ok(Some(Self {
            declarations,
            text,
            settings: casts.settings,
            is_assignment: false,
        }))
    }

    /// `fields` are the column definitions of the row that it reads.
    async fn create_function(
        &self,
        session: &Session,
        fields: &str,
        column: &Column,
    ) -> Result<()> {
        let value = format!("(SELECT (\n{}\n) FROM (SELECT ($1).*) old)", self.text);
        let body = format!(
            "#variable_conflict use_column\n<<casts>> DECLARE {}BEGIN RETURN {}; END",
            self.declarations,
            reject_absent_names(&value, &[])
        );
        let settings = self.settings.iter().map(|(name, value)| {
            format!(
                " SET {} = {}",
                escape_identifier(name),
                format_literal(value)
            )
        });
        let statements = format!(
            "CREATE TEMP TABLE {ROW_TYPE} ({fields}); SET LOCAL ROLE owner; SET LOCAL check_function_bodies = off;
CREATE FUNCTION {FUNCTION}({ROW_TYPE}) RETURNS {} LANGUAGE plpgsql STABLE{} AS {}; SET LOCAL ROLE NONE",
            column.base_type,
            String::from_iter(settings),
            format_literal(&body)
        );
        session.run_statements(&statements).await?;
        if self.is_assignment {
            set_owner_search_path(session, FUNCTION).await?;
        }
        Ok(())
    }

    /// Returns the text of its value for each of `records`, which have the type of the last `create_function`.
    async fn evaluate_records(
        &self,
        session: &Session,
        records: &[String],
        column: &Column,
    ) -> Result<Vec<Option<String>>> {
        // Unlike the output function, the cast keeps an XML declaration.
        let text = if column.base_type == "xml" {
            "value::text"
        } else {
            "concat(value)"
        };
        let query = format!(
            "SELECT CASE WHEN num_nulls(value) = 0 THEN {text} END
FROM (SELECT {FUNCTION}(record::{ROW_TYPE}) FROM unnest($1::text[]) record OFFSET 0) results (value)"
        );
        let values = session.query_values(&query, &[&records]).await;
        values.map_err(|error| self.explain_error(error, column))
    }

    fn explain_error(&self, mut error: OperationError, column: &Column) -> OperationError {
        if matches!(
            error.code,
            ErrorCode::InvalidValue | ErrorCode::Forbidden | ErrorCode::Conflict
        ) {
            let (name, cause) = (
                &column.quoted_name,
                explain_absent_name(&error.message, &[]),
            );
            error = if self.is_assignment {
                ErrorCode::InvalidValue.with_message(format!(
                    "nothing was changed, because --set {name} failed: {cause}"
                ))
            } else {
                refuse_reversal(format!(
                    "the old values of column {name}, because a later cast of that column fails for one ({cause}); \
                     state them with --set {name}=SQL"
                ))
            };
        }
        error
    }

    /// Returns the text of its value. It reads no column.
    pub async fn evaluate_constant(
        &self,
        session: &Session,
        column: &Column,
    ) -> Result<Option<String>> {
        self.evaluate_record(session, "", "()".to_owned(), column)
            .await
    }

    /// Returns the text of its value for one `record` with `fields`.
    pub async fn evaluate_record(
        &self,
        session: &Session,
        fields: &str,
        record: String,
        column: &Column,
    ) -> Result<Option<String>> {
        self.create_function(session, fields, column).await?;
        let mut values = self.evaluate_records(session, &[record], column).await?;
        drop_function(session).await?;
        Ok(values.pop().flatten())
    }

    /// Returns the field of its value for the old and the new version of each change of `batch`, in the format of `COPY`.
    async fn evaluate_versions(
        &self,
        transaction: &Transaction<'_>,
        batch: &Batch,
        column: &Column,
        lines: &str,
    ) -> Result<Vec<[Vec<u8>; 2]>> {
        let (mut records, mut indexes, mut has_new_versions) = (Vec::new(), Vec::new(), false);
        for (index, line) in lines.lines().enumerate() {
            let fields = Vec::from_iter(line.split('\t'));
            for (side, version) in split_versions(&fields, batch.columns.len())
                .iter()
                .enumerate()
            {
                if let Some(version) = version {
                    records.push(format_record(
                        version[HEADER_FIELD_COUNT..].iter().map(|it| Some(*it)),
                    ));
                    indexes.push((index, side));
                    has_new_versions |= side == 1;
                }
            }
        }
        let values = self
            .evaluate_records(transaction.session, &records, column)
            .await?;
        if self.is_assignment
            && has_new_versions
            && values
                != self
                    .evaluate_records(transaction.session, &records, column)
                    .await?
        {
            return Err(ErrorCode::InvalidValue.with_message(format!(
                "nothing was changed, because --set {} gives one row different values, and the commits updated or inserted \
                 rows that have theirs; pass DEFAULT, or restore the deleted rows with --only delete",
                column.quoted_name
            )));
        }
        let mut fields = vec![[NULL_FIELD.to_vec(), NULL_FIELD.to_vec()]; lines.lines().count()];
        for ((index, side), value) in indexes.into_iter().zip(values) {
            fields[index][side] = encode_field(value.as_deref());
        }
        Ok(fields)
    }
}

async fn drop_function(session: &Session) -> Result<()> {
    session
        .run_statements(&format!("DROP FUNCTION {FUNCTION}; DROP TABLE {ROW_TYPE}"))
        .await
}

/// Returns the header and the values of the old and of the new version of a change with `fields`.
fn split_versions<'a>(fields: &[&'a str], column_count: usize) -> [Option<Vec<&'a str>>; 2] {
    let (headers, values) = fields[1..].split_at(2 * HEADER_FIELD_COUNT);
    [0, 1].map(|side| {
        let header = &headers[side * HEADER_FIELD_COUNT..][..HEADER_FIELD_COUNT];
        let values = &values[side * column_count..][..column_count];
        (header[0].as_bytes() != NULL_FIELD).then(|| [header, values].concat())
    })
}

/// An enum, a composite type and a type that was dropped since are read as `text`. A column keeps its collation if that
/// still exists.
async fn format_fields(session: &Session, columns: &[SourceColumn]) -> Result<String> {
    let names = Vec::from_iter(columns.iter().map(|it| &it.definition.base_type));
    let query = "SELECT to_regtype(name) IS NOT NULL FROM unnest($1::text[]) name";
    let are_present: Vec<bool> = session.query_values(query, &[&names]).await?;
    let clauses = Vec::from_iter(columns.iter().map(|it| &it.definition.collation_clause));
    let query = "SELECT CASE WHEN to_regcollation(nullif(substr(clause, length(' COLLATE ')), '')) IS NULL THEN '' ELSE clause END
FROM unnest($1::text[]) clause";
    let clauses: Vec<String> = session.query_values(query, &[&clauses]).await?;
    Ok(join_list(columns.iter().zip(are_present).zip(clauses).map(
        |((source, is_present), clause)| {
            let column = &source.definition;
            let type_name = if is_present && column.type_parts.is_empty() {
                &column.base_type
            } else {
                "text"
            };
            format!("{} {type_name}{clause}", column.quoted_name)
        },
    )))
}

/// A current column whose values in one batch an expression gives.
pub(crate) struct ComputedColumn<'a> {
    pub column: &'a Column,
    /// The index of the batch's column that it replaces.
    pub source_index: Option<usize>,
    pub expression: Expression,
}

/// Returns `batch` with the values of `computed`. The columns that replace none follow the others, in their order.
pub(crate) async fn compute_columns(
    transaction: &Transaction<'_>,
    batch: &Batch,
    computed: &[ComputedColumn<'_>],
) -> Result<Batch> {
    let (session, spool) = (transaction.session, transaction.spool);
    let fields = format_fields(session, &batch.columns).await?;
    let (mut columns, mut indexes) = (batch.columns.clone(), Vec::new());
    // For each of `computed`, and each extent: one line of two fields for each change.
    let mut results = Vec::new();
    for ComputedColumn {
        column,
        source_index,
        expression,
    } in computed
    {
        let source = SourceColumn {
            identity: Identity::Number(column.number),
            definition: (*column).clone(),
            is_complete: source_index.is_some_and(|index| batch.columns[index].is_complete),
        };
        indexes.push(source_index.unwrap_or(columns.len()));
        match source_index {
            Some(index) => {
                let sequence = columns[*index].definition.sequence.take();
                columns[*index] = source;
                columns[*index].definition.sequence = sequence;
            }
            None => columns.push(source),
        }
        expression.create_function(session, &fields, column).await?;
        let mut extents = Vec::new();
        for extent in &batch.changes.extents {
            let lines = spool.read_extent(extent).await?;
            let values = expression
                .evaluate_versions(transaction, batch, column, &String::from_utf8_lossy(&lines))
                .await?;
            extents.push(spool.append_bytes(values.concat().join(&b'\t')).await?);
        }
        results.push(extents);
        drop_function(session).await?;
    }
    let mut writer = ChangeWriter::new(spool, &columns);
    for (extent_index, extent) in batch.changes.extents.iter().enumerate() {
        let mut texts = Vec::new();
        for extents in &results {
            texts.push(spool.read_extent(&extents[extent_index]).await?);
        }
        let mut values = Vec::from_iter(texts.iter().map(|it| it.split(|byte| *byte == b'\t')));
        for line in String::from_utf8_lossy(&spool.read_extent(extent).await?).lines() {
            let fields = Vec::from_iter(line.split('\t'));
            let id: u64 = fields[0].parse().expect("a change must start with its ID");
            let mut versions = split_versions(&fields, batch.columns.len()).map(|version| {
                let mut fields = Vec::from_iter(version?.into_iter().map(str::as_bytes));
                fields.resize(HEADER_FIELD_COUNT + columns.len(), NULL_FIELD);
                Some(fields)
            });
            for (index, values) in indexes.iter().zip(&mut values) {
                // A refill leaves each column alone that its step did not have.
                let is_kept = id & REFILL_BIT != 0 && *index >= batch.columns.len();
                for (version, value) in versions.iter_mut().zip(values) {
                    if let Some(version) = version.as_mut().filter(|_| !is_kept) {
                        version[HEADER_FIELD_COUNT + index] = value;
                    }
                }
            }
            let [old, new] = &versions;
            writer
                .write_change(id, old.as_deref(), new.as_deref())
                .await?;
        }
    }
    Ok(Batch {
        changes: writer.into_changes().await?,
        columns,
        has_computed_columns: true,
        ..*batch
    })
}
