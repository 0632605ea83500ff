//! A table's columns in both branches, and the queries that read its rows in key order.

use crate::merge::{KeyOrder, Merge};
use crate::{Result, Session, refuse_request};
use api::ErrorCode;

/// An exact name wins. Otherwise the text is an SQL name, found through the search path.
const FIND_BY_EXACT_NAME: &str = "
SELECT pg_catalog.format('%I.%I', nspname, relname)
FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'p') AND relpersistence <> 't'
  AND $1::text IN (relname::text, nspname || '.' || relname) LIMIT 10";
const FIND_BY_SQL_NAME: &str = "
SELECT pg_catalog.format('%I.%I', nspname, relname)
FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'p') AND c.oid = pg_catalog.to_regclass($1)";

const LIST_INHERITANCE_DESCENDANTS: &str = "
WITH RECURSIVE descendants AS (
  SELECT inhrelid FROM pg_catalog.pg_inherits WHERE inhparent = pg_catalog.to_regclass($1)
  UNION
  SELECT i.inhrelid FROM descendants d JOIN pg_catalog.pg_inherits i ON inhparent = d.inhrelid)
SELECT pg_catalog.format('%I.%I', nspname, relname)
FROM descendants JOIN pg_catalog.pg_class c ON c.oid = inhrelid JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
WHERE relkind = 'r' AND relpersistence <> 't' AND NOT relispartition ORDER BY 1";

const FIND_TABLE: &str = include_str!("table.sql");
const LIST_COLUMNS: &str = include_str!("columns.sql");

#[derive(Clone)]
pub(crate) struct Sequence {
    pub name: String,
    pub is_ascending: bool,
    /// `None` if it has issued no value, or the session may not read it.
    pub last_value: Option<i64>,
}

#[derive(Clone)]
pub(crate) struct Column {
    pub name: String,
    pub quoted_name: String,
    pub type_name: String,
    pub is_required: bool,
    pub is_inherited: bool,
    pub generation_expression: Option<String>,
    /// The one-based position in the primary key.
    pub key_position: Option<i32>,
    /// `None` for the type's default.
    pub collation: Option<String>,
    /// The sequence of its default or identity.
    pub sequence: Option<Sequence>,
}

impl Column {
    pub fn is_integer(&self) -> bool {
        matches!(&*self.type_name, "smallint" | "integer" | "bigint")
    }

    pub fn is_number(&self) -> bool {
        let name = &*self.type_name;
        self.is_integer()
            || matches!(name, "numeric" | "real" | "double precision")
            || name.starts_with("numeric(") && name.ends_with(')')
    }
}

pub(crate) struct Table {
    /// What follows `FROM` or `UPDATE`.
    pub target: String,
    pub quoted_schema: String,
    referenced_tables: Vec<String>,
    is_partitioned: bool,
    parents: Vec<String>,
    pub partition_bound: Option<String>,
    pub has_after_trigger: bool,
    /// Disables the `BEFORE` row triggers and `INSTEAD` rules, which can change or discard a row.
    pub disable_statements: String,
    /// Reverts `disable_statements`.
    pub enable_statements: String,
    /// In the table's order.
    pub columns: Vec<Column>,
}

pub(crate) struct TablePair {
    /// With its schema, and quoted for SQL.
    pub name: String,
    pub old: Table,
    /// `None` if the new branch lacks the table.
    pub new: Option<Table>,
    /// The compared columns: the old table's primary key, and then its other columns.
    pub columns: Vec<Column>,
    pub key_orders: Vec<KeyOrder>,
    /// If the new branch lacks the table, its parents that exist there or that the script creates.
    pub available_parents: Vec<String>,
}

/// Must be called outside a transaction, which an invalid SQL name would abort.
pub(crate) async fn resolve_name(session: &Session, name: &str) -> Result<String> {
    let name = name.trim();
    let client = &session.client;
    let mut rows = session
        .check_result(client.query(FIND_BY_EXACT_NAME, &[&name]).await)
        .await?;
    if rows.len() != 1
        && let Ok(found) = client.query(FIND_BY_SQL_NAME, &[&name]).await
        && !found.is_empty()
    {
        rows = found;
    }
    let names: Vec<String> = rows.iter().filter_map(|row| row.try_get(0).ok()).collect();
    match &names[..] {
        [name] => Ok(name.clone()),
        [] => Err(report_missing_table(session, name)),
        _ => Err(refuse_request(format!(
            "table {name:?} is ambiguous; name one of {}",
            names.join(", ")
        ))),
    }
}

/// A statement on `name` also changes the rows of these tables. Partitions are not included.
pub(crate) async fn list_descendants(session: &Session, name: &str) -> Result<Vec<String>> {
    let rows = session
        .client
        .query(LIST_INHERITANCE_DESCENDANTS, &[&name])
        .await;
    let names = rows.and_then(|rows| rows.iter().map(|row| row.try_get(0)).collect());
    session.check_result(names).await
}

fn report_missing_table(session: &Session, name: &str) -> api::ApiError {
    ErrorCode::NotFound.with_message(format!("branch {:?} has no table {name:?}", session.branch))
}

impl Table {
    async fn load(session: &Session, name: &str) -> Result<Option<Self>> {
        let load = async {
            let Some(row) = session.client.query_opt(FIND_TABLE, &[&name]).await? else {
                return Ok(None);
            };
            let mut columns = Vec::new();
            for row in session
                .client
                .query(LIST_COLUMNS, &[&row.try_get::<_, u32>("oid")?])
                .await?
            {
                let sequence = match row.try_get("sequence_name")? {
                    Some(name) => Some(Sequence {
                        name,
                        is_ascending: row.try_get("is_ascending")?,
                        last_value: row.try_get("last_value")?,
                    }),
                    None => None,
                };
                columns.push(Column {
                    name: row.try_get("name")?,
                    quoted_name: row.try_get("quoted_name")?,
                    type_name: row.try_get("type_name")?,
                    is_required: row.try_get("is_required")?,
                    is_inherited: row.try_get("is_inherited")?,
                    generation_expression: row.try_get("generation_expression")?,
                    key_position: row.try_get("key_position")?,
                    collation: row.try_get("collation")?,
                    sequence,
                });
            }
            let is_partitioned = row.try_get("is_partitioned")?;
            Ok(Some(Self {
                target: if is_partitioned {
                    name.to_owned()
                } else {
                    format!("ONLY {name}")
                },
                is_partitioned,
                quoted_schema: row.try_get("quoted_schema")?,
                referenced_tables: row.try_get("referenced_tables")?,
                parents: row.try_get("parents")?,
                partition_bound: row.try_get("partition_bound")?,
                has_after_trigger: row.try_get("has_after_trigger")?,
                disable_statements: row.try_get("disable_statements")?,
                enable_statements: row.try_get("enable_statements")?,
                columns,
            }))
        };
        session.check_result(load.await).await
    }

    pub fn find_column(&self, name: &str) -> Option<&Column> {
        self.columns.iter().find(|column| column.name == name)
    }
}

impl TablePair {
    pub async fn load(
        old_session: &Session,
        new_session: &Session,
        name: String,
        compared_names: &[String],
    ) -> Result<Self> {
        let (old, new) = tokio::try_join!(
            Table::load(old_session, &name),
            Table::load(new_session, &name)
        )?;
        let old = old.ok_or_else(|| report_missing_table(old_session, &name))?;
        let mut columns = old.columns.clone();
        columns.sort_by_key(|column| column.key_position.unwrap_or(i32::MAX));
        let mut key_orders = Vec::new();
        for column in columns
            .iter()
            .filter(|column| column.key_position.is_some())
        {
            let new_column = new
                .as_ref()
                .map_or(Some(column), |new| new.find_column(&column.name));
            let new_column = new_column.ok_or_else(|| {
                let (branch, column) = (&new_session.branch, &column.quoted_name);
                refuse_request(format!(
                    "in branch {branch:?}, {name} lacks the primary key column {column}"
                ))
            })?;
            key_orders.push(match column.is_integer() && new_column.is_integer() {
                true => KeyOrder::Integer,
                false => KeyOrder::Text,
            });
        }
        if key_orders.is_empty() {
            return Err(refuse_request(format!(
                "{name} has no primary key, so its rows cannot be matched"
            )));
        }
        let mut available_parents = Vec::new();
        for parent in old.parents.iter().filter(|_| new.is_none()) {
            // The script creates no partitioned table.
            let is_available = match Table::load(new_session, parent).await? {
                Some(parent) => parent.is_partitioned == old.partition_bound.is_some(),
                None => old.partition_bound.is_none() && compared_names.contains(parent),
            };
            if is_available {
                available_parents.push(parent.clone());
            }
        }
        Ok(Self {
            name,
            old,
            new,
            columns,
            key_orders,
            available_parents,
        })
    }

    pub fn refers_to(&self, name: &str) -> bool {
        let table = self.new.as_ref().unwrap_or(&self.old);
        table
            .referenced_tables
            .iter()
            .any(|referenced| referenced == name)
    }

    pub async fn open_merge<'a>(&'a self, old: &'a Session, new: &'a Session) -> Result<Merge<'a>> {
        let (old_query, new_query) = (
            self.build_query(&self.old),
            self.new.as_ref().map(|new| self.build_query(new)),
        );
        Merge::open(
            [(old, Some(&old_query)), (new, new_query.as_deref())],
            &self.key_orders,
            &self.name,
        )
        .await
    }

    /// A column that `table` lacks reads as NULL. Integer and UUID keys can use their index.
    fn build_query(&self, table: &Table) -> String {
        let columns: Vec<_> = self
            .columns
            .iter()
            .map(|column| table.find_column(&column.name))
            .collect();
        let values = columns.iter().map(|column| match column {
            Some(column) => format!("t.{}::text", column.quoted_name),
            None => "NULL::text".to_owned(),
        });
        let sort_keys = columns
            .iter()
            .flatten()
            .zip(&self.key_orders)
            .map(|(column, order)| {
                match *order == KeyOrder::Integer || column.type_name == "uuid" {
                    true => format!("t.{}", column.quoted_name),
                    false => format!("t.{}::text COLLATE \"C\"", column.quoted_name),
                }
            });
        let (values, sort_keys): (Vec<_>, Vec<_>) = (values.collect(), sort_keys.collect());
        format!(
            "SELECT {} FROM {} t ORDER BY {}",
            values.join(", "),
            table.target,
            sort_keys.join(", ")
        )
    }
}

/// Puts each table after its parents and those that its foreign keys refer to, as far as no cycle
/// prevents it.
pub(crate) fn sort_by_references(mut remaining: Vec<TablePair>) -> Vec<TablePair> {
    let mut sorted = Vec::new();
    while !remaining.is_empty() {
        let is_ready = |table: &TablePair| {
            !remaining.iter().any(|other| {
                other.name != table.name
                    && (table.refers_to(&other.name) || table.old.parents.contains(&other.name))
            })
        };
        let index = remaining.iter().position(is_ready).unwrap_or(0);
        sorted.push(remaining.remove(index));
    }
    sorted
}
