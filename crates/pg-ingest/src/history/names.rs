//! The names of tables at past positions, and the events of row changes in them.

use super::catalog_rows::{
    Catalog, CatalogRow, FIRST_USER_OID, LARGE_OBJECTS_OID, is_counted_file,
};
use super::catalogs::{HeadCatalogs, RowKey, Snapshot};
use super::encodings::UNDECODABLE;
use super::summary::{LargeChange, RowOperation};
use crate::databases::GLOBAL_DATABASE;
use crate::{Error, Result};
use encoding_rs::{Encoding, UTF_8};
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use types::RelationId;
use types::history::{Event, EventFilter};

const PARTITION_DEPTH_MAX: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct TableName {
    schema: String,
    name: String,
    /// Its database's encoding has no decoder, and it has a character outside ASCII.
    has_escapes: bool,
}

/// The name of a table, and then those of the partitioned tables that contain it.
pub(super) type TablePath = Vec<TableName>;

/// An event, and the tables whose `--table` selects it.
pub(super) struct DescribedEvent {
    pub event: Event,
    pub tables: Vec<TableName>,
}

pub(super) fn quote_identifier(name: &str) -> String {
    let is_plain = !name.starts_with(|character: char| character.is_ascii_digit())
        && name
            .bytes()
            .all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'));
    if is_plain {
        name.to_owned()
    } else {
        add_quotes(name)
    }
}

fn add_quotes(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

impl fmt::Display for TableName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (schema, name) = (quote_identifier(&self.schema), quote_identifier(&self.name));
        write!(formatter, "{schema}.{name}")
    }
}

impl TableName {
    /// Accepts a name with or without its schema, quoted or not, in any letter case.
    fn matches_name(&self, text: &str) -> bool {
        let list_spellings = |name: &str| [name.to_owned(), add_quotes(name)];
        let prefixes = list_spellings(&self.schema).map(|schema| schema + ".");
        prefixes.into_iter().chain([String::new()]).any(|prefix| {
            let mut names = list_spellings(&self.name).into_iter();
            names.any(|name| format!("{prefix}{name}").eq_ignore_ascii_case(text.trim()))
        })
    }

    /// Only the service writes in this schema, for undos.
    pub fn is_internal(&self) -> bool {
        self.schema == "information_schema"
    }

    pub fn is_temporary(&self) -> bool {
        self.schema.starts_with("pg_temp_")
    }

    /// Ignores quotes and letter case.
    fn contains_text(&self, text: &str) -> bool {
        let normalize = |text: &str| text.trim().replace('"', "").to_lowercase();
        normalize(&self.to_string()).contains(&normalize(text))
    }
}

/// Returns whether `filter` selects the events of `tables`. Fails if that depends on characters that cannot be decoded.
pub(super) fn matches_filter(tables: &[TableName], filter: &EventFilter) -> Result<bool> {
    let (table, search) = (filter.table.as_ref(), filter.search.as_ref());
    if let Some(text) = table.into_iter().chain(search).find(|it| !it.is_ascii())
        && let Some(name) = tables.iter().find(|it| it.has_escapes)
    {
        return Err(Error::InvalidRequest(format!(
            "cannot compare {text:?} with table {name}, because names in the encodings EUC_TW and MULE_INTERNAL are \
             not decoded; list the events without --table and --search, and pass a name as it is printed there"
        )));
    }
    let is_internal = tables.iter().any(TableName::is_internal);
    Ok(!is_internal
        && table.is_none_or(|text| tables.iter().any(|table| table.matches_name(text)))
        && search.is_none_or(|text| tables.iter().any(|table| table.contains_text(text))))
}

impl HeadCatalogs<'_> {
    pub async fn find_database_name(&self, snapshot: &Snapshot, database: u32) -> Result<String> {
        let id = (GLOBAL_DATABASE, Catalog::Database);
        let row = self.find_latest_row(snapshot, id, database).await?;
        Ok(row.map(|row| row.get_name()).unwrap_or_default())
    }

    pub async fn find_encoding(
        &self,
        snapshot: &Snapshot,
        database: u32,
    ) -> Result<&'static Encoding> {
        let id = (GLOBAL_DATABASE, Catalog::Database);
        let row = self.find_latest_row(snapshot, id, database).await?;
        Ok(row.map_or(UTF_8, |row| row.get_encoding()))
    }

    /// `relation` is a row of `pg_class` whose schema exists in `snapshot`.
    pub async fn find_name(
        &self,
        snapshot: &Snapshot,
        database: u32,
        relation: &CatalogRow,
    ) -> Result<TableName> {
        let id = (database, Catalog::Namespace);
        let schema = self.find_latest_row(snapshot, id, relation.get_namespace());
        let (schema, encoding) = tokio::try_join!(schema, self.find_encoding(snapshot, database))?;
        let is_ascii = |row: &CatalogRow| row.get_name().is_ascii();
        let is_ascii = is_ascii(relation) && schema.as_deref().is_none_or(is_ascii);
        Ok(TableName {
            has_escapes: encoding == UNDECODABLE && !is_ascii,
            schema: schema
                .map(|row| row.decode_name(encoding))
                .unwrap_or_default(),
            name: relation.decode_name(encoding),
        })
    }

    pub async fn find_path(
        &self,
        snapshot: &Snapshot,
        database: u32,
        relation: &CatalogRow,
    ) -> Result<TablePath> {
        let mut path = vec![self.find_name(snapshot, database, relation).await?];
        let mut partition = relation.is_partition().then(|| relation.get_oid());
        let find_row =
            |catalog, oid| self.find_row(snapshot, (database, catalog), RowKey::Oid(oid));
        while path.len() < PARTITION_DEPTH_MAX
            && let Some(oid) = partition
            && let Some(link) = find_row(Catalog::Inheritance, oid).await?
            && let Some(parent) = find_row(Catalog::Class, link.get_parent_oid()).await?
        {
            path.push(self.find_name(snapshot, database, &parent).await?);
            partition = parent.is_partition().then(|| parent.get_oid());
        }
        Ok(path)
    }

    /// Names a file that the commit between `before` and `after` wrote. Returns `None` for a TOAST
    /// table and a catalog.
    pub async fn find_file_path(
        &self,
        [before, after]: [&Snapshot; 2],
        file: RelationId,
    ) -> Result<Option<TablePath>> {
        if !is_counted_file(file) {
            return Ok(None);
        }
        let (id, key) = (
            (file.database, Catalog::Class),
            RowKey::FileNumber(file.file_number),
        );
        let (mut snapshot, mut relation) = (before, self.find_row(before, id, key).await?);
        if relation.is_none() {
            (snapshot, relation) = (after, self.find_row(after, id, key).await?);
        }
        if relation.is_none() {
            relation = self
                .find_transient_relation(before, after.lsn, file)
                .await?
                .map(Arc::new);
        }
        let Some(relation) = relation else {
            return Ok(None);
        };
        if relation.get_oid() == LARGE_OBJECTS_OID {
            let (schema, name) = ("pg_catalog".into(), "pg_largeobject".into());
            return Ok(Some(vec![TableName {
                schema,
                name,
                has_escapes: false,
            }]));
        }
        if relation.get_oid() < FIRST_USER_OID || relation.get_relation_type().is_none() {
            return Ok(None);
        }
        self.find_path(snapshot, file.database, &relation)
            .await
            .map(Some)
    }
}

/// Returns one event like `template` for each operation and table, with the sum of its partitions.
pub(super) fn describe_row_changes(
    template: &Event,
    changes: impl IntoIterator<Item = (LargeChange, TablePath)>,
) -> Vec<DescribedEvent> {
    let mut groups = BTreeMap::<(RowOperation, TableName), (u64, Vec<TablePath>)>::new();
    for (change, path) in changes {
        let key = (change.operation, path[path.len() - 1].clone());
        let (row_count, paths) = groups.entry(key).or_default();
        *row_count += change.row_count;
        paths.push(path);
    }
    let events = groups
        .into_iter()
        .map(|((operation, table), (row_count, mut paths))| {
            paths.sort();
            paths.dedup();
            let event = Event {
                kind: operation.get_name().into(),
                table: Some(table.to_string()),
                detail: match &paths[..] {
                    [path] => (path.len() > 1).then(|| format!("in {}", path[0])),
                    _ => Some(format!("in {} partitions", paths.len())),
                },
                row_count: Some(row_count),
                ..template.clone()
            };
            let tables = paths.concat();
            DescribedEvent { event, tables }
        });
    let mut events = Vec::from_iter(events);
    events.sort_by_key(|described| std::cmp::Reverse(described.event.row_count));
    events
}
