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

/// A partitioned table has only inherited rows. Any other table is compared without them.
const FIND_TABLE: &str = "
SELECT c.oid, CASE relkind WHEN 'p' THEN '' ELSE 'ONLY ' END, format('%I', nspname),
       ARRAY(SELECT confrelid::regclass::text FROM pg_constraint WHERE conrelid = c.oid AND contype = 'f')
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'p') AND format('%I.%I', nspname, relname) = $1";

const LIST_COLUMNS: &str = "
SELECT attname::text, format('%I', attname), format_type(atttypid, atttypmod), attnotnull,
       CASE attgenerated WHEN 's' THEN pg_get_expr(adbin, adrelid) END, array_position(conkey, attnum)
FROM pg_attribute
LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
LEFT JOIN pg_constraint ON conrelid = attrelid AND contype = 'p'
WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped ORDER BY attnum";

#[derive(Clone)]
pub(crate) struct Column {
    pub name: String,
    pub quoted_name: String,
    pub type_name: String,
    pub is_required: bool,
    pub generation_expression: Option<String>,
    /// The one-based position in the primary key.
    pub key_position: Option<i32>,
}

pub(crate) struct Table {
    /// What follows `FROM` or `UPDATE`.
    pub target: String,
    pub quoted_schema: String,
    referenced_tables: Vec<String>,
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
                .query(LIST_COLUMNS, &[&row.try_get::<_, u32>(0)?])
                .await?
            {
                columns.push(Column {
                    name: row.try_get(0)?,
                    quoted_name: row.try_get(1)?,
                    type_name: row.try_get(2)?,
                    is_required: row.try_get(3)?,
                    generation_expression: row.try_get(4)?,
                    key_position: row.try_get(5)?,
                });
            }
            Ok(Some(Self {
                target: row.try_get::<_, String>(1)? + name,
                quoted_schema: row.try_get(2)?,
                referenced_tables: row.try_get(3)?,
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
    pub async fn load(old_session: &Session, new_session: &Session, name: String) -> Result<Self> {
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
            let is_integer =
                |column: &Column| matches!(&*column.type_name, "smallint" | "integer" | "bigint");
            key_orders.push(match is_integer(column) && is_integer(new_column) {
                true => KeyOrder::Integer,
                false => KeyOrder::Text,
            });
        }
        if key_orders.is_empty() {
            return Err(refuse_request(format!(
                "{name} has no primary key, so its rows cannot be matched"
            )));
        }
        Ok(Self {
            name,
            old,
            new,
            columns,
            key_orders,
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

/// Puts each table after those that its foreign keys refer to, as far as no cycle prevents it.
pub(crate) fn sort_by_references(mut remaining: Vec<TablePair>) -> Vec<TablePair> {
    let mut sorted = Vec::new();
    while !remaining.is_empty() {
        let is_ready = |table: &TablePair| {
            !remaining
                .iter()
                .any(|other| other.name != table.name && table.refers_to(&other.name))
        };
        let index = remaining.iter().position(is_ready).unwrap_or(0);
        sorted.push(remaining.remove(index));
    }
    sorted
}
