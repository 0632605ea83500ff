//! Refuses a script whose old values may need a conversion in the new branch.
//!
//! The catalog keeps neither a `USING` expression nor, after a rewrite, the first default of an added
//! column. So a script copies values only between columns that are provably unconverted, or whose
//! conversions the log shows to be the same in both branches.

use crate::column_statements::{CatalogCommits, MISSING_CONSTANT, are_same_statements};
use crate::recurring_xids::Wraparound;
use crate::table::{ColumnPair, Side, Table, count_shared_columns};
use crate::{Branches, Comparison};
use serde::Deserialize;
use std::collections::{HashMap, HashSet};
use types::provenance::Statement;
use undo_facts::catalog::list_columns;
use undo_plan::Result;
use undo_plan::catalog::Column;
use undo_plan::refusals::refuse_request;

/// No statement updates the row of the system column `ctid`, so it shows the table's creation.
const LIST_RELATIONS: &str = "
SELECT c.oid::int8, relfilenode::int8 AS filenode, ctid_row.xmin::text AS first_version,
  (SELECT coalesce(json_object_agg(attname, json_build_array(attnum, a.xmin::text)), '{}')
   FROM pg_attribute a WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped) AS columns
FROM pg_class c JOIN pg_attribute ctid_row ON (attrelid, attnum) = (c.oid, -1) WHERE c.oid = ANY ($1)";

/// The definitions of the user-defined types that the columns of table $1 contain.
const LIST_TYPE_PARTS: &str = "
WITH RECURSIVE parts (column_number, oid) AS (
  SELECT attnum, atttypid FROM pg_attribute WHERE attrelid = $1 AND atttypid >= 16384
  UNION
  SELECT column_number, unnest(ARRAY[typbasetype, typelem]
    || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0)
    || ARRAY(SELECT unnest(ARRAY[rngtypid, rngsubtype]) FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)))
  FROM parts, LATERAL (SELECT * FROM pg_type WHERE oid = parts.oid AND oid >= 16384 OFFSET 0) t)
SELECT column_number, label_oid::int8, format('type %s %s', t.oid::regtype, definition) AS definition
FROM parts JOIN pg_type t USING (oid), LATERAL (
  SELECT e.oid, 'with the label ' || quote_literal(enumlabel) FROM pg_enum e WHERE enumtypid = t.oid
  UNION ALL SELECT NULL, 'over ' || format_type(typbasetype, typtypmod) WHERE typtype = 'd'
  UNION ALL SELECT NULL, 'over ' || rngsubtype::regtype FROM pg_range WHERE rngtypid = t.oid
  UNION ALL SELECT NULL, 'with the attributes (' || string_agg(format('%I %s', attname, format_type(atttypid, atttypmod)), ', ' ORDER BY attnum) || ')'
  FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped HAVING count(*) > 0
) definitions (label_oid, definition)";

/// A table, or one of its partitions with rows of its own.
#[derive(Deserialize)]
struct Relation {
    oid: u32,
    /// 0 for a partitioned table. A table's first file has the number of its OID.
    filenode: u32,
    /// The transaction that created it.
    first_version: String,
    /// By name: the column's number, and the transaction that last changed its definition.
    columns: HashMap<String, (i16, String)>,
}

impl Relation {
    fn get_identity(&self) -> (u32, &str) {
        (self.oid, &self.first_version)
    }
}

#[derive(Deserialize)]
struct TypePart {
    column_number: i16,
    label_oid: Option<u32>,
    definition: String,
}

/// A table and its partitions in one branch, and those of them that existed where the branches diverged.
struct TableVersions {
    current: Vec<Relation>,
    inherited: Vec<Relation>,
    /// As in `Wraparound`.
    has_repeated_xids: bool,
}

impl TableVersions {
    async fn load(
        comparison: &Comparison<impl Branches>,
        side: Side,
        table: &Table,
    ) -> Result<Self> {
        let (session, oids) = (comparison.get_session(side), table.list_oids());
        let current: Vec<Relation> = session.query_records(LIST_RELATIONS, &[&oids]).await?;
        let mut inherited: Vec<Relation> = match comparison.get_ancestor_session().await? {
            Some(ancestor) => ancestor.query_records(LIST_RELATIONS, &[&oids]).await?,
            None => Vec::new(),
        };
        let identities = HashSet::<_>::from_iter(current.iter().map(Relation::get_identity));
        inherited.retain(|it| identities.contains(&it.get_identity()));
        let columns = inherited.iter().flat_map(|it| it.columns.values());
        let first_versions = inherited.iter().map(|it| &it.first_version);
        let versions = Vec::from_iter(columns.map(|it| &it.1).chain(first_versions));
        let wraparound = Wraparound::load(comparison, side, &versions).await?;
        let recurring = &wraparound.recurring_versions;
        if inherited
            .iter()
            .any(|it| recurring.contains(&it.first_version))
        {
            let commits = &comparison.get_catalog_commits().await?[side as usize];
            inherited.retain(|it| {
                !recurring.contains(&it.first_version)
                    || !commits.may_have_created(it.oid, it.filenode != 0, &it.first_version)
            });
        }
        // A column's later version may have the `xmin` of the inherited one, so that column counts as changed.
        for relation in &mut inherited {
            relation.columns.retain(|_, it| !recurring.contains(&it.1));
        }
        Ok(Self {
            current,
            inherited,
            has_repeated_xids: wraparound.has_repeated_xids,
        })
    }

    /// A conversion both rewrites a table and updates the column's row of `pg_attribute`.
    /// That of a partitioned table rewrites every partition.
    fn may_have_converted(&self, column: &Column) -> bool {
        let inherited = HashMap::<_, _>::from_iter(self.inherited.iter().map(|it| (it.oid, it)));
        let has_inherited_file = |relation: &Relation| {
            let earlier = inherited.get(&relation.oid);
            relation.filenode != 0 && earlier.is_some_and(|it| it.filenode == relation.filenode)
        };
        self.current.iter().any(|relation| {
            let Some(version) = relation.columns.get(&column.name) else {
                return true;
            };
            let (has_same_file, has_same_column) = match inherited.get(&relation.oid) {
                Some(earlier) => (
                    earlier.filenode == relation.filenode,
                    earlier.columns.values().any(|it| it == version),
                ),
                None => (
                    relation.filenode == relation.oid,
                    version.1 == relation.first_version && !self.has_repeated_xids,
                ),
            };
            match relation.filenode {
                _ if has_same_column => false,
                0 => !self.current.iter().any(has_inherited_file),
                _ => !has_same_file,
            }
        })
    }

    /// Returns `None` if `column` may have had a conversion that `commits` lack.
    fn list_conversions<'a>(
        &self,
        column: &Column,
        commits: &'a CatalogCommits,
    ) -> Option<Vec<&'a Statement>> {
        let (mut columns, mut versions) = (HashSet::new(), Vec::new());
        for relation in &self.current {
            let version = relation.columns.get(&column.name)?;
            columns.insert((relation.oid, version.0));
            let earlier = self.inherited.iter().find(|it| it.oid == relation.oid);
            if earlier.is_none_or(|it| it.columns.values().all(|it| it != version)) {
                versions.push(&*version.1);
            }
        }
        // The log has the conversions of a partitioned table only for the partitions that it had then.
        let has_lasting_leaf = self.current.iter().all(|it| it.filenode != 0)
            || self.inherited.iter().any(|it| it.filenode != 0);
        let statements = commits
            .list_conversions(&columns, &versions)
            .filter(|_| has_lasting_leaf);
        statements.or_else(|| (!self.may_have_converted(column)).then(Vec::new))
    }
}

/// Refuses unless each of `columns` that a script can match or write has one type in both branches,
/// and either both have had the same conversions of it or the request has `without_conversion`.
pub(crate) async fn check_shared_columns(
    comparison: &Comparison<impl Branches>,
    [old_table, new_table]: [&Table; 2],
    columns: &[ColumnPair],
) -> Result<()> {
    let Comparison { old, new, .. } = comparison;
    let pairs = columns
        .iter()
        .filter_map(|it| Some((&it.old, it.new.as_ref()?)));
    let pairs = Vec::from_iter(
        pairs.filter(|(old, new)| new.generation_expression.is_none() || old.is_in_primary_key),
    );
    let old_parts: Vec<TypePart> = old
        .query_records(LIST_TYPE_PARTS, &[&old_table.oid])
        .await?;
    let new_parts: Vec<TypePart> = new
        .query_records(LIST_TYPE_PARTS, &[&new_table.oid])
        .await?;
    let mut suspected_names = Vec::new();
    for (old_column, new_column) in &pairs {
        let name = &old_column.quoted_name;
        if old_column.type_name != new_column.type_name {
            let cause = format!(
                "column {name} is {} in branch {:?}, and {} in branch {:?}",
                old_column.type_name, old.branch, new_column.type_name, new.branch
            );
            return refuse_table(comparison, [old_table, new_table], &cause).await;
        }
        let new_parts = Vec::from_iter(
            new_parts
                .iter()
                .filter(|it| it.column_number == new_column.number),
        );
        for part in old_parts
            .iter()
            .filter(|it| it.column_number == old_column.number)
        {
            if new_parts.iter().all(|it| it.definition != part.definition) {
                let cause = format!(
                    "column {name} has {} only in branch {:?}",
                    part.definition, old.branch
                );
                return refuse_table(comparison, [old_table, new_table], &cause).await;
            }
            // Another label has taken the name of a renamed one.
            let is_renamed = |it: &&TypePart| {
                it.label_oid.is_some()
                    && it.label_oid == part.label_oid
                    && it.definition != part.definition
            };
            suspected_names.extend(new_parts.iter().any(is_renamed).then_some(&**name));
        }
    }
    if comparison.request.without_conversion {
        return Ok(());
    }
    let old_versions = TableVersions::load(comparison, Side::Old, old_table).await?;
    let new_versions = TableVersions::load(comparison, Side::New, new_table).await?;
    for (old_column, new_column) in pairs {
        if old_versions.may_have_converted(old_column)
            || new_versions.may_have_converted(new_column)
        {
            let [old_commits, new_commits] = comparison.get_catalog_commits().await?;
            let lists = old_versions
                .list_conversions(old_column, old_commits)
                .zip(new_versions.list_conversions(new_column, new_commits));
            if !lists.is_some_and(|(old, new)| are_same_statements(&old, &new)) {
                suspected_names.push(&old_column.quoted_name);
            }
        }
    }
    suspected_names.sort();
    suspected_names.dedup();
    if suspected_names.is_empty() {
        return Ok(());
    }
    let cause = format!(
        "a branch may have converted these columns since the two diverged: {}",
        suspected_names.join(", ")
    );
    refuse_table(comparison, [old_table, new_table], &cause).await
}

/// Refuses a stored column that only `new_table` has, because a row that the script inserts has no value for it.
pub(crate) async fn check_added_columns(
    comparison: &Comparison<impl Branches>,
    [old_table, new_table]: [&Table; 2],
    columns: &[ColumnPair],
) -> Result<()> {
    let mut added = list_columns(&comparison.new, new_table.oid).await?;
    added.retain(|column| {
        let mut shared = columns.iter().flat_map(|pair| &pair.new);
        column.generation_expression.is_none() && shared.all(|it| it.number != column.number)
    });
    if added.is_empty() {
        return check_replaced_columns(comparison, [old_table, new_table], columns).await;
    }
    let cause = format!(
        "only branch {:?} has these columns: {}",
        comparison.new.branch,
        Vec::from_iter(added.into_iter().map(|it| it.quoted_name)).join(", ")
    );
    refuse_table(comparison, [old_table, new_table], &cause).await
}

/// Refuses a column that has taken the name of a dropped one in one branch, as when a migration fills
/// a new column with converted values and then renames it.
async fn check_replaced_columns(
    comparison: &Comparison<impl Branches>,
    [old_table, new_table]: [&Table; 2],
    columns: &[ColumnPair],
) -> Result<()> {
    if comparison.request.without_conversion || old_table.oid != new_table.oid {
        return Ok(());
    }
    let shared_count = count_shared_columns(comparison, old_table.oid).await?;
    let is_replaced = |pair: &&ColumnPair| {
        pair.new.as_ref().is_some_and(|new| {
            new.generation_expression.is_none()
                && new.number != pair.old.number
                && Some(new.number.min(pair.old.number)) <= shared_count
        })
    };
    let replaced = columns.iter().filter(is_replaced);
    let names = Vec::from_iter(replaced.map(|pair| &*pair.old.quoted_name));
    if names.is_empty() {
        return Ok(());
    }
    let cause = format!(
        "a branch has dropped these columns and given their names to new ones, whose values may be converted: {}",
        names.join(", ")
    );
    refuse_table(comparison, [old_table, new_table], &cause).await
}

/// Refuses unless each of `new_oids`, which are `new_table` or its partitions, is the same relation in
/// both branches. Another one may hold a converted copy of the old rows, which no catalog shows.
pub(crate) async fn check_same_relations(
    comparison: &Comparison<impl Branches>,
    [old_table, new_table]: [&Table; 2],
    new_oids: &[u32],
) -> Result<()> {
    if comparison.request.without_conversion || new_oids.is_empty() {
        return Ok(());
    }
    let Comparison { old, new, .. } = comparison;
    let ancestor = comparison.get_ancestor_session().await?;
    let old_versions = TableVersions::load(comparison, Side::Old, old_table).await?;
    let new_versions = TableVersions::load(comparison, Side::New, new_table).await?;
    // Relations that were created after the branches diverged can have equal OIDs by chance.
    let [old_identities, new_identities] = [&old_versions, &new_versions].map(|versions| {
        let relations = match ancestor {
            Some(_) => &versions.inherited,
            None => &versions.current,
        };
        HashSet::<_>::from_iter(relations.iter().map(Relation::get_identity))
    });
    let is_replaced = |it: &&Relation| {
        let identity = it.get_identity();
        new_oids.contains(&it.oid)
            && !(old_identities.contains(&identity) && new_identities.contains(&identity))
    };
    let Some(replaced) = new_versions.current.iter().find(is_replaced) else {
        return Ok(());
    };
    let leaf = new_table.leaves.iter().find(|it| it.oid == replaced.oid);
    Err(refuse_request(format!(
        "a script cannot restore the rows of {}, because {} of branch {:?} is not the relation that has them in branch {:?}, \
         and may be a converted copy. If a migration converted the values, run it in branch {:?} first. \
         Then repeat this command with --without-conversion, which states that the old values fit",
        old_table.name,
        leaf.map_or(&new_table.name, |it| &it.name),
        new.branch,
        old.branch,
        old.branch
    )))
}

/// Returns an error that has the statements which each branch lacks, as far as the log knows them.
async fn refuse_table(
    comparison: &Comparison<impl Branches>,
    tables: [&Table; 2],
    cause: &str,
) -> Result<()> {
    let commits = comparison.get_catalog_commits().await?;
    let [old, new] =
        [0, 1].map(|index| commits[index].format_statements(&tables[index].list_oids()));
    let shared_count = old
        .iter()
        .zip(&new)
        .take_while(|(old, new)| old == new)
        .count();
    let mut message = format!(
        "a script cannot restore the rows of {}, because {cause}. Run the same ALTER statements, and any UPDATE that fills a column, \
         in the branch that lacks them, and repeat this command. If the log cannot confirm that, state it with --without-conversion",
        tables[0].name
    );
    let mut lacking_statements = old[shared_count..].iter().chain(&new[shared_count..]);
    if lacking_statements.any(|it| it.contains(MISSING_CONSTANT)) {
        message += &format!(
            ". The log omits string constants, so replace each {MISSING_CONSTANT} with the migration's own"
        );
    }
    for (session, statements) in [
        (&comparison.old, &new[shared_count..]),
        (&comparison.new, &old[shared_count..]),
    ] {
        if !statements.is_empty() {
            message += &format!(
                ". Branch {:?} lacks: {}",
                session.branch,
                statements.join(" ")
            );
        }
    }
    Err(refuse_request(message))
}
