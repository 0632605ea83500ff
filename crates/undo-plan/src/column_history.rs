//! What the statements since a cut did to a table's columns, as the log's provenance records it.
//!
//! **Invariant:** only a rewrite changes stored values without a logged update. So a column's history is known
//! exactly if each commit that rewrote the table has provenance, and nothing is concluded otherwise.

use crate::positions::Cut;
use crate::references::FIRST_USER_OID;
use crate::rewrites::{Rewrite, list_statements};
use std::ops::Range;
use types::changes::Commit;
use types::provenance::{ColumnOperation, ColumnType, Conversion, FirstValue, Statement};
use types::{Lsn, RelationId};

/// Conversions that were no more than casts.
#[derive(Debug, Default, PartialEq)]
pub struct Casts {
    pub steps: Vec<CastStep>,
    /// Those of the converting sessions, on which a cast can depend.
    pub settings: Vec<(String, String)>,
}

#[derive(Debug, PartialEq)]
pub struct CastStep {
    pub target: ColumnType,
    /// Only an explicit cast truncates a string.
    pub is_explicit: bool,
}

/// A column that a recorded statement added.
pub struct Addition<'a> {
    pub commit: &'a Commit,
    pub column_type: ColumnType,
    pub first_value: &'a FirstValue,
}

pub struct TableLog {
    pub oid: u32,
    pub cuts: Range<Cut>,
    /// Those with catalog changes, in log order.
    pub commits: Vec<Commit>,
    /// The table's file at `cuts.start`.
    pub file: RelationId,
    pub rewrites: Vec<Rewrite>,
    /// `rewrites` lead to the table's current file, or to its `DROP`.
    pub is_complete: bool,
}

impl TableLog {
    pub fn is_rewritten(&self) -> bool {
        !self.is_complete || !self.rewrites.is_empty()
    }

    /// Whether each rewrite at or after `lsn` has provenance.
    pub fn is_recorded_since(&self, lsn: Lsn) -> bool {
        let mut commits = self.rewrites.iter().map(|it| &it.commit);
        self.is_complete && commits.all(|it| it.before < lsn || list_statements(it).is_some())
    }

    fn iter_operations(
        &self,
        number: i16,
    ) -> impl Iterator<Item = (&Commit, &Statement, &ColumnOperation)> {
        self.commits.iter().flat_map(move |commit| {
            list_statements(commit)
                .into_iter()
                .flatten()
                .flat_map(move |statement| {
                    let changes = statement.columns.iter();
                    let own =
                        changes.filter(move |it| (it.table_oid, it.number) == (self.oid, number));
                    own.map(move |it| (commit, statement, &it.operation))
                })
        })
    }

    pub fn find_addition(&self, number: i16) -> Option<Addition<'_>> {
        self.iter_operations(number)
            .find_map(|(commit, _, operation)| match operation {
                ColumnOperation::Add {
                    column_type,
                    first_value,
                } => Some(Addition {
                    commit,
                    column_type: *column_type,
                    first_value,
                }),
                _ => None,
            })
    }

    /// Returns `None` if a recorded conversion of the column was more than a cast, if two had different settings, or
    /// if a cast may give another value now. `first_type_oid` is the column's type before them.
    pub fn find_casts(&self, number: i16, first_type_oid: u32) -> Option<Casts> {
        let mut casts = Casts::default();
        for (_, statement, operation) in self.iter_operations(number) {
            let ColumnOperation::Convert {
                new_type,
                conversion,
            } = operation
            else {
                continue;
            };
            let Conversion::Casts(types) = conversion else {
                return None;
            };
            if !casts.steps.is_empty() && casts.settings != statement.settings {
                return None;
            }
            casts.settings.clone_from(&statement.settings);
            let explicit = types.iter().map(|it| (*it, true));
            let steps = explicit.chain([(*new_type, false)]);
            casts
                .steps
                .extend(steps.map(|(target, is_explicit)| CastStep {
                    target,
                    is_explicit,
                }));
        }
        let has_user_type = casts
            .steps
            .iter()
            .any(|it| it.target.oid.max(first_type_oid) >= FIRST_USER_OID);
        let may_differ =
            has_user_type && (self.may_alter_type_text() || self.may_change_cast("DROP CAST"));
        (!may_differ).then_some(casts)
    }

    /// Whether a commit may have run `command`, which is `CREATE CAST` or `DROP CAST`.
    pub fn may_change_cast(&self, command: &str) -> bool {
        let mut commits = self.commits.iter();
        commits.any(|commit| may_have_run(commit, command, &["cast"]))
    }

    /// Whether a statement may have changed which enum or composite value a text stands for.
    pub fn may_alter_type_text(&self) -> bool {
        self.commits.iter().any(|commit| {
            may_have_run(commit, "ALTER TYPE", &["rename", "value"])
                || may_have_run(commit, "ALTER TYPE", &["attribute"])
        })
    }
}

/// Returns false only if no statement of `commit` is a `command` with the consecutive lower-case `keywords`.
pub fn may_have_run(commit: &Commit, command: &str, keywords: &[&str]) -> bool {
    let has_keywords = |text: &String| {
        let text = text.to_ascii_lowercase();
        let words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
        let words = Vec::from_iter(words.filter(|it| !it.is_empty()));
        words.windows(keywords.len()).any(|it| it == keywords)
    };
    list_statements(commit).is_none_or(|statements| {
        let mut statements = statements.iter().filter(|it| it.command == command);
        statements.any(|it| it.text.as_ref().is_none_or(has_keywords))
    })
}

/// Whether `commits` have converted a column only by casts that do not depend on their session's time zone. Rows that
/// were written since then return to its earlier type by their text.
pub fn has_only_casts(
    commits: &[Commit],
    (table_oid, number): (u32, i16),
    has_time_zone: bool,
) -> bool {
    let is_cast = |statement: &Statement| {
        let is_in_utc = statement
            .settings
            .iter()
            .all(|(name, value)| name != "TimeZone" || value == "UTC");
        let mut own = statement
            .columns
            .iter()
            .filter(|it| (it.table_oid, it.number) == (table_oid, number));
        own.all(|it| match &it.operation {
            ColumnOperation::Convert { conversion, .. } => {
                matches!(conversion, Conversion::Casts(_)) && (is_in_utc || !has_time_zone)
            }
            _ => true,
        })
    };
    let mut commits = commits.iter().filter(|it| it.has_catalog_changes);
    commits.all(|commit| list_statements(commit).is_some_and(|it| it.iter().all(is_cast)))
}
