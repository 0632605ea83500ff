//! Determines the encoding of the source's text. A SQL_ASCII database stores any bytes, and does not
//! record their encoding.

use anyhow::{Context, anyhow, bail, ensure};

use super::programs::{query_lines, run_psql};
use crate::output::escape_controls;

const UTF8: &str = "UTF8";

const NAME_BYTES_MAX: usize = 63;

const ENCODING_HINT: &str =
    "name the encoding of its text with --source-encoding, such as LATIN1 or WIN1252";

/// The second column is the canonical name of `encoding`, or empty if there is none.
const READ_ENCODINGS: &str =
    "SELECT getdatabaseencoding(), pg_encoding_to_char(pg_char_to_encoding(:'encoding'))";

/// Matches well-formed UTF-8. In SQL_ASCII, each byte is one character.
const UTF8_PATTERN: &str = r"(?x)^(?: [\x01-\x7f] | (?:
    [\xc2-\xdf] | \xe0[\xa0-\xbf] | \xed[\x80-\x9f]
    | (?: [\xe1-\xec\xee\xef] | \xf0[\x90-\xbf] | [\xf1-\xf3][\x80-\xbf] | \xf4[\x80-\x8f] ) [\x80-\xbf]
  ) [\x80-\xbf] )*$";

/// Scans each table once, and prints the columns with a non-ASCII value whose validity as UTF-8
/// contradicts `encoding`. The excluded type categories hold no text. Other multibyte encodings are
/// not checked, because their text is often valid UTF-8 by chance.
const FIND_COLUMNS: &str = r#"
\encoding SQL_ASCII
SET statement_timeout = 0;
SELECT format('SELECT name FROM unnest((SELECT ARRAY[%s] FROM ONLY %s)) name WHERE name IS NOT NULL',
  string_agg(format(
    'CASE WHEN bool_or(%1$I::text COLLATE "C" ~ %2$L AND (%1$I::text COLLATE "C" ~ %3$L) = %4$L) THEN %5$L END',
    attname, E'[\\x80-\\xff]', :'pattern', :'encoding' <> 'UTF8',
    encode(convert_to(format('%I.%I.%I', nspname, relname, attname), 'SQL_ASCII'), 'escape')), ', ' ORDER BY attnum),
  c.oid::regclass)
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 JOIN pg_type t ON t.oid = atttypid
WHERE relkind = 'r' AND c.oid >= 16384 AND relpersistence <> 't' AND has_table_privilege(c.oid, 'SELECT')
  AND typcategory NOT IN ('B', 'D', 'G', 'I', 'N', 'T', 'V') AND typname NOT IN ('bytea', 'uuid')
  AND (:'encoding' = 'UTF8' OR pg_encoding_max_length(pg_char_to_encoding(:'encoding')) = 1)
GROUP BY c.oid ORDER BY c.oid \gexec"#;

#[derive(Default)]
pub struct SourceEncoding {
    is_sql_ascii: bool,
    /// The encoding of the stored text.
    pub text_encoding: String,
}

impl SourceEncoding {
    /// `declared_encoding` is the value of `--source-encoding`.
    pub async fn read_from(url: &str, declared_encoding: Option<&str>) -> anyhow::Result<Self> {
        let name = declared_encoding.unwrap_or(UTF8);
        let output =
            String::from_utf8(run_psql(url, READ_ENCODINGS, &[("encoding", name)]).await?)?;
        let (database_encoding, canonical_name) = output
            .trim()
            .split_once('|')
            .context("psql printed no encoding")?;
        ensure!(
            !matches!(canonical_name, "" | "SQL_ASCII"),
            "PostgreSQL cannot convert from {name:?}; {ENCODING_HINT}"
        );
        let is_sql_ascii = database_encoding == "SQL_ASCII";
        let text_encoding = if is_sql_ascii {
            canonical_name
        } else {
            database_encoding
        };
        ensure!(
            declared_encoding.is_none() || text_encoding == canonical_name,
            "its encoding is {database_encoding}, and --source-encoding applies only to SQL_ASCII"
        );
        Ok(Self {
            is_sql_ascii,
            text_encoding: text_encoding.to_owned(),
        })
    }

    /// A SQL_ASCII server converts nothing, so the tenant converts its dump.
    pub fn get_dump_encoding(&self) -> &str {
        if self.is_sql_ascii {
            &self.text_encoding
        } else {
            UTF8
        }
    }

    /// Refuses a SQL_ASCII source with values that should be UTF-8 and are not, or with UTF-8 values
    /// that a conversion from `text_encoding` would corrupt.
    pub async fn check_columns(&self, url: &str) -> anyhow::Result<()> {
        if !self.is_sql_ascii {
            return Ok(());
        }
        let encoding = self.text_encoding.as_str();
        let variables = [("pattern", UTF8_PATTERN), ("encoding", encoding)];
        let output = String::from_utf8(run_psql(url, FIND_COLUMNS, &variables).await?)?;
        let columns = escape_controls(&output.trim().replace('\n', ", "));
        match encoding {
            _ if columns.is_empty() => Ok(()),
            UTF8 => bail!(
                "its encoding is SQL_ASCII, and values of {columns} are not UTF-8; {ENCODING_HINT}"
            ),
            _ => bail!(
                "values of {columns} are UTF-8, which a conversion from {encoding} would corrupt; \
                 if the source mixes encodings, first update its rows to one of them"
            ),
        }
    }

    /// Refuses identifiers, `roles` and values of the type `name` that PostgreSQL would silently
    /// truncate after their conversion.
    pub async fn check_name_lengths(&self, url: &str, roles: &[String]) -> anyhow::Result<()> {
        if self.text_encoding == UTF8 {
            return Ok(());
        }
        let variables = [("encoding", self.text_encoding.as_str())];
        let mut columns = query_lines(url, include_str!("long_names.sql"), &variables).await?;
        columns.dedup();
        if roles.iter().any(|role| role.len() > NAME_BYTES_MAX) {
            columns.push("pg_catalog.pg_roles.rolname".to_owned());
        }
        ensure!(
            columns.is_empty(),
            "names in {} exceed {NAME_BYTES_MAX} bytes in UTF-8, and would be truncated; \
             shorten them, or change the type name to text",
            columns.join(", ")
        );
        Ok(())
    }

    /// Explains an error for a name, comment or definition that is not UTF-8. The server's message
    /// names that encoding in every language.
    pub fn add_hint(&self, error: anyhow::Error) -> anyhow::Error {
        if self.is_sql_ascii && error.to_string().contains(UTF8) {
            anyhow!("{error}\nthe source's encoding is SQL_ASCII; {ENCODING_HINT}")
        } else {
            error
        }
    }
}
