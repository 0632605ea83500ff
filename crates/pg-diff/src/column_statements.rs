//! Reads from a branch's log the statements that added or converted a table's columns since the branches diverged.

use crate::Branches;
use crate::table::Side;
use pg_session::Session;
use std::collections::HashSet;
use types::RelationId;
use types::changes::Commit;
use types::provenance::{ColumnOperation, Statement};
use undo_plan::Result;
use undo_plan::sql::format_literal;

const DEFAULT_SETTINGS: [(&str, &str); 6] = [
    ("TimeZone", "UTC"),
    ("DateStyle", "ISO, MDY"),
    ("IntervalStyle", "postgres"),
    ("extra_float_digits", "1"),
    ("bytea_output", "hex"),
    ("lc_monetary", "C"),
];

/// Marks a string constant that the log lacks. Unlike the log's own `'?'`, it is a syntax error.
pub(crate) const MISSING_CONSTANT: &str = "{constant}";

/// The commits of one branch that changed the catalogs of the compared database.
pub(crate) struct CatalogCommits {
    commits: Vec<Commit>,
    /// If false, that history has expired, and `commits` is empty.
    is_known: bool,
}

impl CatalogCommits {
    pub async fn load(branches: &impl Branches, side: Side, session: &Session) -> Result<Self> {
        let query = "SELECT oid FROM pg_database WHERE datname = current_database()";
        let database = session.query_values(query, &[]).await?[0];
        // No file has this number, so the commits come without their row changes.
        let file = RelationId {
            database,
            file_number: 0,
        };
        let commits = branches.list_diverged_commits(side, file).await?;
        let (is_known, mut commits) = (commits.is_some(), commits.unwrap_or_default());
        commits.retain(|commit| commit.database == database && commit.has_catalog_changes);
        Ok(Self { commits, is_known })
    }

    /// Whether a transaction with the 32 bits of `version` may have created a relation with the OID `oid`.
    /// PostgreSQL numbers a relation's first file with its OID.
    pub fn may_have_created(&self, oid: u32, has_file: bool, version: &str) -> bool {
        let creates_relation = |commit: &Commit| {
            let mut files = commit.created_relations.iter();
            commit.iter_xids().any(|xid| xid.to_string() == version)
                && (!has_file || files.any(|it| it.file_number == oid))
        };
        !self.is_known || self.commits.iter().any(creates_relation)
    }

    /// Returns the statements that converted one of `columns`, which are table OIDs and column numbers.
    /// `versions` are the transactions that last changed those columns. Returns `None` unless the log
    /// reaches them, and has every statement of every commit.
    pub fn list_conversions(
        &self,
        columns: &HashSet<(u32, i16)>,
        versions: &[&str],
    ) -> Option<Vec<&Statement>> {
        let xids = self.commits.iter().flat_map(Commit::iter_xids);
        let xids = HashSet::<String>::from_iter(xids.map(|xid| xid.to_string()));
        let is_recorded = |it: &Commit| {
            it.provenance
                .as_ref()
                .is_some_and(|it| !it.effects.has_unrecorded_statements)
        };
        let converts_column = |statement: &&Statement| {
            statement.columns.iter().any(|it| {
                matches!(it.operation, ColumnOperation::Convert { .. })
                    && columns.contains(&(it.table_oid, it.number))
            })
        };
        (versions.iter().all(|it| xids.contains(*it)) && self.commits.iter().all(is_recorded))
            .then(|| self.iter_statements().filter(converts_column).collect())
    }

    /// Returns the known statements that added or converted a column of one of `table_oids`, each with the settings that it needs.
    pub fn format_statements(&self, table_oids: &[u32]) -> Vec<String> {
        let format_statement = |statement: &Statement| {
            let mut changes = statement.columns.iter();
            let is_selected = changes.any(|it| {
                it.operation != ColumnOperation::Drop && table_oids.contains(&it.table_oid)
            });
            let mut text = statement.text.clone().filter(|_| is_selected)?;
            if statement.is_text_redacted {
                text = text.replace("'?'", MISSING_CONSTANT);
            }
            let settings = statement.settings.iter();
            let settings =
                settings.filter(|(name, value)| !DEFAULT_SETTINGS.contains(&(name, value)));
            let settings = String::from_iter(
                settings.map(|(name, value)| format!("SET {name} = {}; ", format_literal(value))),
            );
            Some(format!("{settings}{};", text.trim()))
        };
        self.iter_statements()
            .filter_map(format_statement)
            .collect()
    }

    fn iter_statements(&self) -> impl Iterator<Item = &Statement> {
        let records = self.commits.iter().flat_map(|commit| &commit.provenance);
        records.flat_map(|it| &it.effects.statements)
    }
}

/// Returns whether two branches have run the same complete texts, in one order and with equal settings.
pub(crate) fn are_same_statements(old: &[&Statement], new: &[&Statement]) -> bool {
    let has_redacted_constant =
        |it: &Statement| it.is_text_redacted && it.text.iter().any(|text| text.contains("'?'"));
    let is_same = |(old, new): (&&Statement, &&Statement)| {
        old.text.is_some()
            && !(has_redacted_constant(old) || has_redacted_constant(new))
            && (&old.text, &old.settings) == (&new.text, &new.settings)
    };
    old.len() == new.len() && old.iter().zip(new).all(is_same)
}
