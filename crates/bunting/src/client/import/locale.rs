//! Gives the tenant's database the source's sort order, or refuses a source whose order it cannot keep.
//!
//! A tenant can sort by code point or with ICU. The locales of a C library are not installed on every
//! compute host, and a database whose locale is missing accepts no connection.

use anyhow::{bail, ensure};
use serde::Deserialize;

use super::programs::run_psql;
use crate::output::escape_controls;

/// The locale of a new tenant's database.
const DEFAULT_LOCALE: &str = "C.UTF-8";
/// The encodings whose byte order is the order of the code points.
const CODE_POINT_ENCODINGS: [&str; 2] = ["UTF8", "LATIN1"];

/// PostgreSQL 15 accepts any name as an ICU locale, and sorts by the root locale if ICU lacks it.
const COUNT_ICU_LANGUAGES: &str = "
SELECT count(*) FROM pg_catalog.pg_collation
WHERE collname = coalesce(nullif(lower(substring(:'icu_locale' FROM '^[[:alnum:]]+')), 'root'), 'und') || '-x-icu'";

const CREATE_DATABASE: &str = r"
SELECT concat_ws(' ', format('CREATE DATABASE %I TEMPLATE template0 LOCALE %L', :'database', :'locale'),
  'LOCALE_PROVIDER icu ICU_LOCALE ' || quote_literal(nullif(:'icu_locale', '')),
  'ICU_RULES ' || quote_literal(nullif(:'icu_rules', '')),
  'LOCALE_PROVIDER builtin BUILTIN_LOCALE ' || quote_literal(nullif(:'builtin_locale', ''))) \gexec";

#[derive(Default, Deserialize)]
pub struct SourceLocale {
    collation: String,
    character_type: String,
    /// Spaces and punctuation count only between texts that are otherwise equal.
    #[serde(default)]
    ignores_punctuation: bool,
    icu_locale: Option<String>,
    icu_rules: Option<String>,
    /// The locale of PostgreSQL's own provider, which sorts by bytes.
    builtin_locale: Option<String>,
}

#[derive(Debug, PartialEq)]
pub struct TargetLocale {
    /// `LC_COLLATE` and `LC_CTYPE`. With `C`, only ASCII characters are letters.
    locale: &'static str,
    icu_locale: Option<String>,
    icu_rules: Option<String>,
    builtin_locale: Option<String>,
    /// How the locale differs from the source's.
    pub note: Option<String>,
}

fn is_c_locale(name: &str) -> bool {
    let language = name.split('.').next().unwrap_or_default();
    language.eq_ignore_ascii_case("C") || language.eq_ignore_ascii_case("POSIX")
}

/// Converts a name such as `en_US.UTF-8` to ICU's `en-US`.
fn format_icu_locale(name: &str) -> String {
    name.split('.').next().unwrap_or_default().replace('_', "-")
}

impl SourceLocale {
    /// `requested_collation` is the value of `--collation`, and `encoding` that of the source's text.
    pub fn choose_target(
        &self,
        encoding: &str,
        requested_collation: Option<&str>,
    ) -> anyhow::Result<TargetLocale> {
        let sorts_by_bytes = self.builtin_locale.is_some() || is_c_locale(&self.collation);
        let source_name = escape_controls(&match &self.icu_locale {
            Some(name) => format!("the ICU locale {name}"),
            None if sorts_by_bytes => format!("the bytes of {encoding}"),
            None => format!("the C library's locale {}", self.collation),
        });
        let icu_locale = match requested_collation.map(str::trim) {
            Some(name) => (!is_c_locale(name)).then(|| format_icu_locale(name)),
            None if self.icu_locale.is_some() => self.icu_locale.clone(),
            None if !sorts_by_bytes => bail!(
                "the source sorts text by {source_name}, which a tenant cannot keep. Pass --collation {}{} for \
                 the closest order of ICU, which can differ for symbols, or --collation C for code points",
                escape_controls(&format_icu_locale(&self.collation)),
                if self.ignores_punctuation {
                    "-u-ka-shifted"
                } else {
                    ""
                }
            ),
            None if !CODE_POINT_ENCODINGS.contains(&encoding) => bail!(
                "the source sorts text by {source_name}, which a tenant cannot keep. Pass --collation C \
                 to sort by code point, which differs outside ASCII"
            ),
            None => None,
        };
        // ICU's name of the root locale can be empty.
        let icu_locale = icu_locale.map(|name| if name.is_empty() { "und".into() } else { name });
        let target_name = match &icu_locale {
            Some(name) => format!("the ICU locale {}", escape_controls(name)),
            None => "code point".to_owned(),
        };
        let is_ascii_only = matches!(&*self.character_type, "C" | "POSIX");
        Ok(TargetLocale {
            locale: if is_ascii_only { "C" } else { DEFAULT_LOCALE },
            icu_rules: self
                .icu_rules
                .clone()
                .filter(|_| requested_collation.is_none()),
            builtin_locale: self.builtin_locale.clone().filter(|_| icu_locale.is_none()),
            icu_locale,
            note: requested_collation.map(|_| {
                format!("text sorts by {target_name} here, and by {source_name} in the source")
            }),
        })
    }
}

impl TargetLocale {
    /// Creates the database `name` with this locale, on the server of `url`.
    pub async fn create_database(&self, url: &str, name: &str) -> anyhow::Result<()> {
        let icu_locale = self.icu_locale.as_deref().unwrap_or_default();
        let variables = [
            ("database", name),
            ("locale", self.locale),
            ("icu_locale", icu_locale),
            ("icu_rules", self.icu_rules.as_deref().unwrap_or_default()),
            (
                "builtin_locale",
                self.builtin_locale.as_deref().unwrap_or_default(),
            ),
        ];
        if self.icu_locale.is_some() {
            let count = run_psql(url, COUNT_ICU_LANGUAGES, &variables).await?;
            ensure!(
                count.trim_ascii() != b"0",
                "the service has no ICU locale {icu_locale:?}; pass --collation with a name such as en-US, or C"
            );
        }
        run_psql(url, CREATE_DATABASE, &variables).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_c_library_locale_needs_an_explicit_replacement() {
        let mut source = SourceLocale {
            collation: "de_DE.utf8".into(),
            character_type: "de_DE.utf8".into(),
            ..Default::default()
        };
        let message = source.choose_target("UTF8", None).unwrap_err().to_string();
        assert!(message.contains("locale de_DE.utf8") && message.contains("--collation de-DE "));
        source.ignores_punctuation = true;
        let message = source.choose_target("UTF8", None).unwrap_err().to_string();
        assert!(message.contains("--collation de-DE-u-ka-shifted "));
        for (requested, expected) in [
            ("de-DE", Some("de-DE")),
            (" de_DE.UTF-8", Some("de-DE")),
            ("c", None),
            ("C.UTF-8", None),
        ] {
            let target = source.choose_target("UTF8", Some(requested)).unwrap();
            assert_eq!(target.icu_locale.as_deref(), expected);
            assert_eq!(target.locale, DEFAULT_LOCALE);
        }
    }
}
