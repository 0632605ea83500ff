//! What provenance says about a commit that replaced a relation's file.

use crate::catalog::Column;
use crate::sql::join_list;
use types::RelationId;
use types::changes::Commit;
use types::provenance::{FileContents, ReplacedFile, Statement};

pub struct Rewrite {
    pub relation_oid: u32,
    /// Without its changes.
    pub commit: Commit,
    pub old_file: RelationId,
    /// `None` if the commit dropped the relation.
    pub new_file: Option<RelationId>,
}

/// Returns `None` unless the log has a record of every statement of `commit`.
pub fn list_statements(commit: &Commit) -> Option<&[Statement]> {
    let effects = &commit.provenance.as_ref()?.effects;
    (!effects.has_unrecorded_statements).then_some(&effects.statements)
}

/// Whether `commit` has replaced files only by truncating their tables, if at all.
pub fn has_only_truncations(commit: &Commit) -> bool {
    list_statements(commit).is_some_and(|statements| {
        let mut files = statements.iter().flat_map(|it| &it.replaced_files);
        files.all(|it| it.contents == FileContents::Empty)
    })
}

impl Rewrite {
    /// Returns the command and the record of each replacement of the relation's file, if the log has them all.
    pub fn list_replacements(&self) -> Option<Vec<(&str, &ReplacedFile)>> {
        let (mut replacements, mut file_number) = (Vec::new(), self.old_file.file_number);
        for statement in list_statements(&self.commit)? {
            for file in statement
                .replaced_files
                .iter()
                .filter(|it| it.table_oid == self.relation_oid)
            {
                if std::mem::replace(&mut file_number, file.new_file_number) != file.old_file_number
                {
                    return None;
                }
                replacements.push((&*statement.command, file));
            }
        }
        (self.new_file?.file_number == file_number).then_some(replacements)
    }

    pub fn may_truncate(&self) -> bool {
        let replacements = self.list_replacements();
        replacements.is_none_or(|it| {
            it.iter()
                .any(|(_, file)| file.contents == FileContents::Empty)
        })
    }
}

pub fn format_digest(column_names: &[String]) -> String {
    format!("md5(ROW({})::text)", join_list(column_names))
}

/// Returns the names, before and after a rewrite, of the columns in which a row must equal its copy.
pub fn list_copied_columns(
    old: &[Column],
    new: &[Column],
    exempt_numbers: &[i16],
) -> [Vec<String>; 2] {
    let find_copy = |column: &Column| new.iter().find(|it| it.number == column.number);
    let copied = old.iter().filter(|column| {
        (column.is_in_primary_key || column.generation_expression.is_none())
            && !exempt_numbers.contains(&column.number)
    });
    let (old_names, new_names) = copied
        .filter_map(|it| Some((it.quoted_name.clone(), find_copy(it)?.quoted_name.clone())))
        .unzip();
    [old_names, new_names]
}
