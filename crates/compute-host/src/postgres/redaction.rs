//! Removes what may be a secret from PostgreSQL's log, before it is stored or passed to the host's.
//! The shim has already removed the values from errors and warnings.

use super::sql_literals::LiteralRemover;
use error_redaction::SECRET_MARKERS;

#[derive(Default)]
enum Content {
    #[default]
    Text,
    /// The next line shows the format of the plan.
    PlanHeading,
    /// A statement, or a plan as text or XML.
    Sql(LiteralRemover),
    /// A plan as JSON or YAML, whose strings are SQL.
    QuotedSql,
}

/// The state of one message, whose further lines start with a tab.
#[derive(Default)]
pub struct Redactor {
    is_rest_omitted: bool,
    content: Content,
}

impl Redactor {
    /// Returns `None` if the whole line is omitted.
    pub fn redact_line(&mut self, line: &str) -> Option<String> {
        if !line.starts_with('\t') {
            let prefixes = [
                "] LOG:  duration: ",
                "] LOG:  statement: ",
                "] LOG:  execute ",
                "] STATEMENT:  ",
            ];
            *self = Self::default();
            let heading = line.split_once(":  duration: ").map(|(_, rest)| {
                rest.trim_start_matches(|character: char| {
                    character == '.' || character.is_ascii_digit()
                })
            });
            if heading == Some(" ms  plan:") && !line.contains(['\'', '$']) {
                self.content = Content::PlanHeading;
            } else if prefixes.iter().any(|prefix| line.contains(prefix)) {
                self.content = Content::Sql(LiteralRemover::default());
            }
        } else if matches!(self.content, Content::PlanHeading) {
            self.content = if line == "\t{" || line.starts_with("\tQuery Text: \"") {
                Content::QuotedSql
            } else {
                Content::Sql(LiteralRemover::default())
            };
        }
        if self.is_rest_omitted {
            return None;
        }
        let result = match &mut self.content {
            Content::Text | Content::PlanHeading => Ok(line.to_owned()),
            Content::Sql(remover) => remover.remove_literals(line),
            Content::QuotedSql => remove_quoted_literals(line),
        };
        self.is_rest_omitted = result.is_err();
        let (Ok(mut line) | Err(mut line)) = result;
        if let Some(offset) = find_secret(&line, !matches!(self.content, Content::Text)) {
            line.truncate(offset);
            self.omit_rest();
        }
        Some(
            line + if self.is_rest_omitted {
                " [redacted]"
            } else {
                ""
            },
        )
    }

    pub fn omit_rest(&mut self) {
        self.is_rest_omitted = true;
    }
}

/// Removes the literals of the SQL in each JSON string. An error holds the text before an invalid one.
fn remove_quoted_literals(mut line: &str) -> Result<String, String> {
    let mut output = String::new();
    while let Some(start) = line.find('"') {
        output += &line[..start];
        let mut strings = serde_json::Deserializer::from_str(&line[start..]).into_iter::<String>();
        let Some(Ok(sql)) = strings.next() else {
            return Err(output);
        };
        let result = LiteralRemover::default().remove_literals(&sql);
        let sql = result.unwrap_or_else(|prefix| prefix + " [redacted]");
        output += &serde_json::Value::from(sql).to_string();
        line = &line[start + strings.byte_offset()..];
    }
    Ok(output + line)
}

/// Whether `rest`, which follows a word with "password" in SQL without literals, shows that the word names a column.
fn follows_column_name(rest: &str) -> bool {
    let rest = rest.strip_prefix(['"', '\\']).unwrap_or(rest);
    let rest = rest.strip_prefix('"').unwrap_or(rest).trim_start();
    let value = rest.trim_start_matches(['=', ' ']);
    rest.starts_with([',', ')'])
        || rest.starts_with("from ")
        || value.starts_with("'?'")
        || value
            .strip_prefix('$')
            .is_some_and(|it| it.starts_with(|it: char| it.is_ascii_digit()))
}

/// Returns the offset from which `line` may hold a secret.
fn find_secret(line: &str, is_sql: bool) -> Option<usize> {
    let message = line.split_once("] ").map_or("", |(_, message)| message);
    if line.starts_with("28P01") && message.starts_with("FATAL:  password authentication failed") {
        return None;
    }
    let line = line.to_ascii_lowercase();
    let find_marker_end = |marker: &&str| {
        let mut end = 0;
        loop {
            end += line[end..].find(marker)? + marker.len();
            // Each word is scanned once, however often it holds the marker.
            let rest =
                line[end..].trim_start_matches(|it: char| it.is_ascii_alphanumeric() || it == '_');
            if !(is_sql && *marker == "password" && follows_column_name(rest)) {
                return Some(end);
            }
            end = line.len() - rest.len();
        }
    };
    SECRET_MARKERS.iter().filter_map(find_marker_end).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_redaction(prefix: &str, text: &str, expected: &str) {
        let (message, mut redactor) = (format!("{prefix}{text}"), Redactor::default());
        let lines = message
            .lines()
            .filter_map(|line| redactor.redact_line(line));
        assert_eq!(
            Vec::from_iter(lines).join("\n"),
            format!("{prefix}{expected}")
        );
    }

    #[test]
    fn removes_each_kind_of_string_literal() {
        for (sql, expected) in [
            ("f('key', $1,\n\t\"a\", 'key')", "f('?', $1,\n\t\"a\", '?')"),
            ("f('\n\tkey', 'k''ey')", "f('?'\n\t, '?')"),
            (r"f(E'\' key', 'key\\', 1)", "f(E'?', '?', 1)"),
            (r"f('\' key')", "f('?' [redacted]"),
            ("f($a$key $$ ' $a$, a$b$, $$key$$)", "f('?', a$b$, '?')"),
            ("/* /* */\n\t' */ f('key')", "/* /* */\n\t' */ f('?')"),
            (
                "SELECT u.\"password\", password_hash FROM u WHERE password = $1 OR password = 'key'",
                "SELECT u.\"password\", password_hash FROM u WHERE password = $1 OR password = '?'",
            ),
            (
                "ALTER ROLE a PASSWORD \"key\", b",
                "ALTER ROLE a PASSWORD [redacted]",
            ),
            ("/* password=key, a */", "/* password [redacted]"),
            ("-- '\n\tf('key')", "-- '\n\tf('?')"),
            ("\"'\"('kéy', é)", "\"'\"('?', é)"),
        ] {
            assert_redaction("00000 [1] LOG:  statement: ", sql, expected);
        }
    }

    /// A scan that is quadratic in the length of this line does not end within the test's timeout.
    #[test]
    fn scans_a_word_that_repeats_a_marker_once() {
        let word = "password".repeat(500_000);
        assert_eq!(find_secret(&word, true), Some("password".len()));
        assert_eq!(find_secret(&(word + ","), true), None);
    }

    #[test]
    fn keeps_a_plan_in_each_format() {
        for plan in [
            "\tQuery Text: /* a */ f('key')\n\tResult\n\t  Filter: (a = 'key'::text)",
            "\t{\n\t  \"Query Text\": \"-- \\\"\\nf('key')\",\n\t  \"Output\": [\"'key'\", \"a\"]\n\t}",
            "\tQuery Text: \"f('key')\"\n\tPlan: \n\t  Filter: \"(a = 'key'::text)\"",
            "\t<explain xmlns=\"a\">\n\t  <Query-Text>--&#x0d;f('key')</Query-Text>\n\t</explain>",
        ] {
            let heading = "00000 [1] LOG:  duration: 0.1 ms  plan:\n";
            assert_redaction(heading, plan, &plan.replace("key", "?"));
        }
    }
}
