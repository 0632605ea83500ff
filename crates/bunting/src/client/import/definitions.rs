//! Removes the clauses that a tenant rejects from the definitions in an archive's table of contents.
//!
//! The custom format stores an integer as a sign byte and four little-endian bytes, and a string after
//! its length. An entry's type, section and definition are adjacent. Spaces replace the removed text,
//! so no length changes.

use anyhow::Context;

const SECTION_NONE: u8 = 1;
const SECTION_PRE_DATA: u8 = 2;
/// Holds a materialized view that depends on a primary key through its `GROUP BY`.
const SECTION_POST_DATA: u8 = 4;

/// Edits the first `entry_count` definitions of `entry_type`. Any later match is part of a large object.
pub fn edit_definitions(
    mut archive: &mut [u8],
    entry_type: &str,
    entry_count: usize,
) -> anyhow::Result<()> {
    let type_length = [0, entry_type.len() as u8, 0, 0, 0];
    let headers = [SECTION_NONE, SECTION_PRE_DATA, SECTION_POST_DATA].map(|section| {
        let suffix = [0, section, 0, 0, 0, 0];
        [&type_length, entry_type.as_bytes(), &suffix].concat()
    });
    for _ in 0..entry_count {
        let definition;
        (definition, archive) = find_definition(archive, &headers)
            .with_context(|| format!("the archive lacks a listed entry of type {entry_type}"))?;
        let mut open_quote = None;
        let is_terminator = |byte: &u8| {
            match (open_quote, *byte) {
                (None, b'\'' | b'"') => open_quote = Some(*byte),
                (Some(quote), _) if quote == *byte => open_quote = None,
                _ => {}
            }
            open_quote.is_none() && *byte == b';'
        };
        definition
            .split_inclusive_mut(is_terminator)
            .for_each(edit_statement);
    }
    Ok(())
}

/// Returns the string after the first of `headers`, which have one length, and the rest of `archive`.
fn find_definition<'a>(
    archive: &'a mut [u8],
    headers: &[Vec<u8>],
) -> Option<(&'a mut [u8], &'a mut [u8])> {
    let header_length = headers[0].len();
    let index = archive
        .windows(header_length)
        .position(|bytes| headers.iter().any(|header| bytes == header))?;
    let (length, rest) = archive[index + header_length..].split_first_chunk_mut()?;
    rest.split_at_mut_checked(u32::from_le_bytes(*length) as usize)
}

fn edit_statement(statement: &mut [u8]) {
    let has_prefix = |prefix: &str| statement.trim_ascii_start().starts_with(prefix.as_bytes());
    // These need a superuser. Without them, the owner role is the grantor.
    if has_prefix("SET SESSION AUTHORIZATION ") || has_prefix("RESET SESSION AUTHORIZATION;") {
        statement.fill(b' ');
    } else if has_prefix("ALTER ")
        && let Some(replacement) = remove_column_version(statement)
    {
        statement.fill(b' ');
        statement[..replacement.len()].copy_from_slice(&replacement);
    }
}

/// Recent minor versions store the reserved option `pg_attver` with a column. An older `pg_dump`
/// copies it like a user's option, and no server accepts that.
fn remove_column_version(statement: &[u8]) -> Option<Vec<u8>> {
    let (command, list) = statement.split_at(statement.iter().rposition(|byte| *byte == b'(')? + 1);
    let list = str::from_utf8(list).ok()?.strip_suffix(");")?;
    if !command.ends_with(b" SET (") || list.contains(['\'', '"']) {
        return None;
    }
    let options = list.split(", ");
    let options = Vec::from_iter(options.filter(|option| !option.starts_with("pg_attver=")));
    Some(if options.is_empty() {
        Vec::new()
    } else {
        [command, options.join(", ").as_bytes(), b");"].concat()
    })
}
