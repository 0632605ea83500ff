//! What the statements since a cut did to a table's columns, as the log's provenance records it.
//!
//! **Invariant:** only a rewrite changes stored values without a logged update. So a column's history is known
//! exactly if each commit that rewrote the table has provenance, and nothing is concluded otherwise.

use super::Snapshots;
use super::lineage::{CommitPages, Cut};
use super::references::FIRST_USER_OID;
use super::rewrites::{Rewrite, list_rewrites, list_statements};
use crate::Result;
use std::ops::Range;
use types::changes::{Commit, Operation};
use types::provenance::{ColumnOperation, ColumnType, Conversion, FirstValue, Statement};
use types::{Lsn, RelationId};

/// Conversions that were no more than casts.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Casts {
    pub steps: Vec<CastStep>,
    /// Those of the converting sessions, on which a cast can depend.
    pub settings: Vec<(String, String)>,
}

#[derive(Debug, PartialEq)]
pub(crate) struct CastStep {
    pub target: ColumnType,
    /// Only an explicit cast truncates a string.
    pub is_explicit: bool,
}

/// A column that a recorded statement added.
pub(crate) struct Addition<'a> {
    pub commit: &'a Commit,
    pub column_type: ColumnType,
    pub first_value: &'a FirstValue,
}

pub(crate) struct TableLog {
    pub oid: u32,
    pub cuts: Range<Cut>,
    /// Those with catalog changes, in log order.
    commits: Vec<Commit>,
    /// The table's file at `cuts.start`.
    file: RelationId,
    pub rewrites: Vec<Rewrite>,
    /// `rewrites` lead to the table's current file, or to its `DROP`.
    pub is_complete: bool,
}

impl TableLog {
    /// Reads from `start`, where the table has `file`, to the head, where it has `filenode`.
    pub async fn read_to_head(
        snapshots: &dyn Snapshots,
        oid: u32,
        (start, file): (Cut, RelationId),
        filenode: u32,
    ) -> Result<Self> {
        let cuts = start..snapshots.resolve_head().await?;
        let (mut pages, mut commits) =
            (CommitPages::new(snapshots, cuts.clone(), None), Vec::new());
        while let Some(page) = pages.read_page().await? {
            commits.extend(page);
        }
        let mut rewrites = Vec::new();
        if file.file_number != filenode {
            rewrites = list_rewrites(snapshots, oid, file, cuts.clone()).await?;
        }
        let last_file = rewrites.last().map_or(Some(file), |it| it.new_file);
        Ok(Self {
            oid,
            cuts,
            commits,
            file,
            rewrites,
            is_complete: last_file.is_none_or(|it| it.file_number == filenode),
        })
    }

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

    /// Whether a commit after `start` has updated a row of the table, moved one, or both deleted and inserted some.
    pub async fn has_updates(&self, snapshots: &dyn Snapshots, start: Cut) -> Result<bool> {
        let files = self.rewrites.iter().filter_map(|it| it.new_file);
        let mut files = Vec::from_iter(files.chain([self.file]));
        let statements = self.commits.iter().flat_map(list_statements).flatten();
        let replaced = statements.flat_map(|it| &it.replaced_files);
        files.extend(
            replaced
                .filter(|it| it.table_oid == self.oid)
                .map(|it| RelationId {
                    file_number: it.new_file_number,
                    ..self.file
                }),
        );
        let mut pages = CommitPages::new(snapshots, start..self.cuts.end, files);
        let mut has_removals = false;
        while let Some(commits) = pages.read_page().await? {
            for commit in commits {
                let mut truncations = self.rewrites.iter().filter(|it| it.may_truncate());
                has_removals |= truncations.any(|it| it.commit.after == commit.after);
                let operations = || commit.changes.iter().map(|it| it.operation);
                has_removals |= operations().any(|it| it == Operation::Delete);
                if operations().any(|it| match it {
                    Operation::Update(_) | Operation::MoveOut => true,
                    Operation::Insert => has_removals,
                    Operation::Delete | Operation::CancelInsert => false,
                }) {
                    return Ok(true);
                }
            }
        }
        Ok(!self.is_complete)
    }
}

/// Returns false only if no statement of `commit` is a `command` with the consecutive lower-case `keywords`.
pub(crate) fn may_have_run(commit: &Commit, command: &str, keywords: &[&str]) -> bool {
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
