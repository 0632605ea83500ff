//! Adapts the objects that a comparison's script recreates to the later schema changes of the new branch.

use crate::definitions::SchemaReversal;
use crate::definitions::checks::PG_CONSTRAINT_OID;
use crate::definitions::objects::Name;
use pg_session::Session;
use postgres_protocol::escape::escape_identifier;
use serde::Deserialize;
use std::collections::HashSet;
use undo_plan::Result;
use undo_plan::definitions::creation::{Statement, StatementKind};
use undo_plan::definitions::entries::{Address, Entry, PG_CLASS_OID};

/// The indexes of the tables $1, and of the columns $2 and $3. A value is the name of the index's table, if that is in $1.
const LIST_INDEXES: &str = "
SELECT json_object_agg(indexrelid::regclass::text, CASE WHEN indrelid = ANY ($1) THEN indrelid::regclass::text END)::text
FROM pg_index WHERE indrelid = ANY ($1) OR EXISTS (
  SELECT FROM unnest($2::oid[], $3::int2[]) missing (table_oid, number)
  WHERE table_oid = indrelid AND (number = ANY (indkey) OR number IN (
    SELECT refobjsubid FROM pg_depend WHERE (classid, objid, refobjid) = ('pg_class'::regclass, indexrelid, indrelid))))";

const LIST_HOLDERS: &str = "
SELECT key AS qualified_name, oid::int8, relname AS name, relnamespace::int8 AS namespace,
  (SELECT k.oid::int8 FROM pg_constraint k WHERE conindid = c.oid AND contype <> 'f') AS constraint_oid
FROM json_each_text($1::text::json) JOIN pg_class c ON oid = to_regclass(key) WHERE to_regclass(value) IS NULL ORDER BY key";

const LIST_NAMES: &str =
    "SELECT relname::text FROM pg_class UNION SELECT conname FROM pg_constraint";
const NAME_BYTES_MAX: usize = 63;

/// A relation of the new branch with the name of an index that the script recreates.
#[derive(Deserialize)]
pub struct NameHolder {
    qualified_name: String,
    oid: u32,
    name: String,
    namespace: u32,
    constraint_oid: Option<u32>,
}

pub struct ParentChanges {
    /// Old table OIDs and column numbers. They need their old names while a child is attached, which then follows their rename.
    pub renamed_columns: Vec<(u32, i16)>,
}

fn build_address((oid, number): (u32, i16)) -> Address {
    Address {
        oid,
        class: PG_CLASS_OID,
        sub: number.into(),
    }
}

pub(crate) async fn list_name_holders(
    [old, new]: [&Session; 2],
    table_oids: &HashSet<u32>,
    columns: &[(u32, i16)],
) -> Result<Vec<NameHolder>> {
    let table_oids = Vec::from_iter(table_oids.iter().copied());
    let (column_tables, column_numbers): (Vec<u32>, Vec<i16>) = columns.iter().copied().unzip();
    let indexes: Vec<Option<String>> = old
        .query_values(
            LIST_INDEXES,
            &[&table_oids, &column_tables, &column_numbers],
        )
        .await?;
    new.query_records(LIST_HOLDERS, &[&indexes[0]]).await
}

impl NameHolder {
    /// Returns whether `entry` of the new branch belongs to this relation or its constraint.
    pub fn has_entry(&self, entry: &Entry) -> bool {
        let Address { class, oid, .. } = entry.id.address;
        (class, oid) == (PG_CLASS_OID, self.oid)
            || (class, Some(oid)) == (PG_CONSTRAINT_OID, self.constraint_oid)
    }
}

impl SchemaReversal {
    /// Gives `holders` temporary names while the indexes are created. `following` then appends the
    /// lowest unused number to the name of each index.
    pub async fn rename_indexes(
        &mut self,
        sessions: [&Session; 2],
        holders: &[NameHolder],
        following: &mut Self,
    ) -> Result<()> {
        let mut names = HashSet::<String>::new();
        for session in sessions.into_iter().filter(|_| !holders.is_empty()) {
            names.extend(session.query_values(LIST_NAMES, &[]).await?);
        }
        for holder in holders {
            let address = Address::from_relation(holder.oid);
            let (name, namespace) = (
                format!("bunting_diff_{}", holder.oid),
                Some(holder.namespace),
            );
            self.names.insert(address, Name { name, namespace });
            let mut candidates = (1_u32..).map(|number| {
                let length = holder
                    .name
                    .floor_char_boundary(NAME_BYTES_MAX - number.to_string().len());
                format!("{}{number}", &holder.name[..length])
            });
            let name = candidates
                .find(|name| names.insert(name.clone()))
                .unwrap_or_default();
            let command = format!(
                "ALTER INDEX {} RENAME TO {}",
                holder.qualified_name,
                escape_identifier(&name)
            );
            following.creation.statements.push(Statement::new(
                address,
                StatementKind::Property,
                command,
            ));
        }
        Ok(())
    }

    pub async fn adapt_children(&mut self, old: &Session, changes: ParentChanges) -> Result<()> {
        let creation = &mut self.creation;
        creation
            .referenced
            .extend(changes.renamed_columns.into_iter().map(build_address));
        // `statements.sql` aligns only partitions.
        let query = "SELECT json_build_array(inhrelid::regclass, inhparent::regclass)::text
            FROM pg_inherits WHERE inhrelid = $1 AND pg_partition_root(inhrelid) IS NULL ORDER BY inhseqno";
        for index in (creation.early_count..creation.statements.len()).rev() {
            let attachment = creation.statements[index].clone();
            if attachment.kind == StatementKind::Attachment {
                let texts = old
                    .query_values(query, &[&attachment.address.oid])
                    .await?
                    .into_iter();
                let alignments = texts
                    .map(|text| Statement::new(attachment.address, StatementKind::Alignment, text));
                creation.statements.splice(index..index, alignments);
            }
        }
        Ok(())
    }
}
