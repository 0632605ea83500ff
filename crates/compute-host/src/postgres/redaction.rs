//! Removes what may be a secret from PostgreSQL's log, before it is stored or passed to the host's.

/// In lower case. The rest of a message is omitted after any of these.
const SECRET_MARKERS: [&str; 5] = [
    "password",
    "scram-sha-256$",
    "postgres://",
    "postgresql://",
    "at or near \"'",
];

/// The state of one message, whose further lines start with a tab.
#[derive(Default)]
pub struct Redactor {
    is_rest_omitted: bool,
    /// Whether the message holds a statement or a plan.
    has_sql: bool,
    has_comment: bool,
    is_in_identifier: bool,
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
            let has_sql =
                prefixes.iter().any(|prefix| line.contains(prefix)) || line.ends_with(" ms  plan:");
            *self = Self {
                has_sql,
                ..Self::default()
            };
        }
        if self.is_rest_omitted {
            return None;
        }
        let mut line = if self.has_sql {
            self.remove_literals(line)
        } else {
            line.to_owned()
        };
        if let Some(offset) = find_secret(&line) {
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

    /// Omits the rest of the message at a string literal whose bounds only a parser could tell.
    fn remove_literals(&mut self, mut line: &str) -> String {
        let mut output = String::new();
        loop {
            let (text, rest) = line.split_at(line.find(['\'', '$']).unwrap_or(line.len()));
            output += text;
            self.has_comment |= text.contains("--") || text.contains("/*");
            self.is_in_identifier ^= text.matches('"').count() % 2 == 1;
            let Some((delimiter, rest)) = rest.split_at_checked(1) else {
                return output;
            };
            if delimiter == "$" && rest.starts_with(|first: char| first.is_ascii_digit()) {
                output += delimiter;
                line = rest;
            } else if delimiter == "'"
                && let Some((literal, rest)) = rest.split_once('\'')
                && !(self.has_comment || self.is_in_identifier || literal.contains('\\'))
            {
                output += "'?'";
                line = rest;
            } else {
                self.omit_rest();
                return output;
            }
        }
    }
}

/// Returns the offset from which `line` may hold a secret.
fn find_secret(line: &str) -> Option<usize> {
    let message = line.split_once("] ").map_or("", |(_, message)| message);
    if line.starts_with("28P01") && message.starts_with("FATAL:  password authentication failed") {
        return None;
    }
    let line = line.to_ascii_lowercase();
    // A data exception quotes the rejected value.
    let value_marker = line.starts_with("22").then_some(&"\"");
    SECRET_MARKERS
        .iter()
        .chain(value_marker)
        .filter_map(|marker| Some(line.find(marker)? + marker.len()))
        .min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removes_each_kind_of_string_literal() {
        for (sql, expected) in [
            ("f('key', $1,\n\t\"a\", 'key')", "f('?', $1,\n\t\"a\", '?')"),
            ("f('\n\tkey')", "f( [redacted]"),
            (r"f(E'\' key')", "f(E [redacted]"),
            ("f($a$key$a$)", "f( [redacted]"),
            ("/*\n\t' */ f('key')", "/*\n\t [redacted]"),
            ("\"'\"('key')", "\" [redacted]"),
        ] {
            let (prefix, mut redactor) = ("00000 [1] LOG:  statement: ", Redactor::default());
            let message = format!("{prefix}{sql}");
            let lines = message
                .lines()
                .filter_map(|line| redactor.redact_line(line));
            assert_eq!(
                Vec::from_iter(lines).join("\n"),
                format!("{prefix}{expected}")
            );
        }
    }
}
