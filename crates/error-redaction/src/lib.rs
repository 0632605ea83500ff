//! Decides what the server's log keeps of an error or a warning.
//!
//! Any message can quote a value: a literal, a bound parameter or a stored row. Its format string
//! cannot. So each argument is replaced, unless it is known to be a name.

/// The prefixes of the SQLSTATEs whose messages name only existing objects, roles, files and limits.
const VALUE_FREE_SQLSTATES: [&str; 13] = [
    "08", "23", "25", "28", "2B", "40", "42501", "53", "55P03", "57", "58", "XX001", "XX002",
];
/// The formats of those SQLSTATEs that can quote a value. A function can raise any SQLSTATE with a text of its own.
const VALUE_FORMATS: [&str; 3] = [
    "%s",
    "COPY from stdin failed: %s",
    "access to library \"%s\" is not allowed",
];
/// In lower case. What follows one of these can be a secret.
pub const SECRET_MARKERS: [&str; 4] =
    ["password", "scram-sha-256$", "postgres://", "postgresql://"];
/// The objects whose commands take a password, which can follow a misspelled or an omitted keyword.
const CREDENTIAL_OBJECTS: [&str; 5] = ["role", "user", "group", "subscription", "server"];
const PLACEHOLDER: &str = "?";
/// Its first argument is the parser's constant text, and its second a token.
const SYNTAX_ERROR_FORMAT: &str = "%s at or near \"%s\"";

pub struct ErrorMessage<'a> {
    pub sqlstate: &'a str,
    /// The untranslated `printf` format of `text`. It is empty in the leader's copy of a parallel worker's message.
    pub format: &'a str,
    pub text: &'a str,
    /// A prefix of the client's current statement.
    pub statement: &'a str,
    /// The index of the character of `statement` at which the parser raised the error.
    pub position: Option<usize>,
}

/// Returns the text to log instead of `message.text`, or `None` if that text holds no value.
pub fn redact_message(message: &ErrorMessage) -> Option<String> {
    let sqlstate = message.sqlstate;
    let format = match message.format {
        "" => "%s",
        format => format,
    };
    // A password that is quoted wrongly is a name or any other token.
    let statement = if may_hold_secret(message) {
        ""
    } else {
        message.statement
    };
    let text_at_position = message.position.map_or("", |index| {
        let offset = statement.char_indices().nth(index);
        cut_at_literal(offset.map_or("", |(offset, _)| &statement[offset..]))
    });
    // The analysis of a statement reports names and types, except where it converts a literal.
    let is_name_error = sqlstate.starts_with("42")
        && sqlstate != "42601"
        && text_at_position
            .chars()
            .any(|it| !"bBeEnNuUxX&".contains(it));
    let is_value_free = VALUE_FREE_SQLSTATES
        .iter()
        .any(|it| sqlstate.starts_with(it));
    if !VALUE_FORMATS.contains(&format) && (is_name_error || is_value_free) {
        return None;
    }
    let constants = split_format(format);
    let arguments = find_arguments(&constants, message.text).unwrap_or_default();
    let known_texts = [cut_at_literal(statement), text_at_position].map(str::to_lowercase);
    let mut output = constants[0].clone();
    for (index, constant) in constants[1..].iter().enumerate() {
        let is_name = |argument: &&str| {
            let argument = argument.to_lowercase();
            constants[index].ends_with(" for type ")
                || constants[index].ends_with(" for enum ")
                || (index == 0 && format == SYNTAX_ERROR_FORMAT)
                || known_texts.iter().any(|text| text.contains(&argument))
        };
        output += arguments
            .get(index)
            .copied()
            .filter(is_name)
            .unwrap_or(PLACEHOLDER);
        output += constant;
    }
    (output != message.text).then_some(output)
}

fn may_hold_secret(message: &ErrorMessage) -> bool {
    let statement = message.statement.to_ascii_lowercase();
    let words = statement.split(|it: char| !it.is_alphanumeric() && it != '_');
    // A comment can separate the verb from its object.
    let mut words = words.skip_while(|word| !matches!(*word, "create" | "alter"));
    SECRET_MARKERS.iter().any(|it| statement.contains(it))
        || (message.sqlstate == "42601" && words.any(|it| CREDENTIAL_OBJECTS.contains(&it)))
}

/// Returns the start of `sql`, up to where a string literal or a parameter may begin.
fn cut_at_literal(sql: &str) -> &str {
    &sql[..sql.find(['\'', '$']).unwrap_or(sql.len())]
}

/// Returns the texts before, between and after the conversions of `format`.
fn split_format(mut format: &str) -> Vec<String> {
    let (mut constants, mut current) = (Vec::new(), String::new());
    while let Some((text, rest)) = format.split_once('%') {
        current += text;
        let conversion = rest.trim_start_matches(|it| "0123456789$.*+-lz".contains(it));
        let mut characters = conversion.chars();
        match characters.next() {
            Some('%') => current.push('%'),
            _ => constants.push(std::mem::take(&mut current)),
        }
        format = characters.as_str();
    }
    constants.push(current + format);
    constants
}

/// Returns the parts of `text` between `constants`, or `None` if `text` has another form.
fn find_arguments<'a>(constants: &[String], text: &'a str) -> Option<Vec<&'a str>> {
    let [first, middle @ .., last] = constants else {
        return None;
    };
    let mut rest = text.strip_prefix(first)?.strip_suffix(last)?;
    let mut arguments = Vec::new();
    for constant in middle {
        let (argument, remainder) = rest.split_once(constant)?;
        arguments.push(argument);
        rest = remainder;
    }
    arguments.push(rest);
    Some(arguments)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `^` in `statement` marks the position of the error.
    fn get_logged_text(sqlstate: &str, format: &str, text: &str, statement: &str) -> String {
        let message = ErrorMessage {
            sqlstate,
            format,
            text,
            statement: &statement.replace('^', ""),
            position: statement.chars().position(|it| it == '^'),
        };
        redact_message(&message).unwrap_or(text.into())
    }

    #[test]
    fn replaces_values() {
        for (sqlstate, format, text, statement) in [
            (
                "42601",
                "in tsquery: \"%s\"",
                "in tsquery: \"KEY\"",
                "f($1)",
            ),
            ("42P01", "relation \"%s\"", "relation \"KEY\"", "é, ^'KEY'"),
            ("42P01", "relation \"%s\"", "relation \"KEY\"", "^U&'KEY'"),
            (
                "42601",
                SYNTAX_ERROR_FORMAT,
                "bad at or near \"KEY\"",
                "^$$KEY",
            ),
            ("22P02", "bad for type %s: %s", "bad for type uuid: KEY", ""),
            ("23505", "%s", "KEY", "CALL raise_error($1)"),
            ("42501", "", "KEY", "SELECT raise_in_worker(name) FROM t"),
            (
                "57014",
                "COPY from stdin failed: %s",
                "COPY from stdin failed: KEY",
                "COPY t FROM STDIN",
            ),
        ] {
            let logged = get_logged_text(sqlstate, format, text, statement);
            assert_eq!(logged, text.replace("KEY", "?"));
        }
        assert_eq!(
            get_logged_text("22003", "%.*s > 9%%", "10 > 9%", ""),
            "? > 9%"
        );
    }

    #[test]
    fn keeps_no_token_of_a_statement_that_can_hold_a_password() {
        for (sqlstate, format, statement) in [
            ("42601", "at \"%s\"", "CREATE ROLE a PASSWORD ^KEY"),
            ("42601", "at \"%s\"", "create role a Password ^\"KEY\""),
            ("42601", "at \"%s\"", "ALTER ROLE a PASSWORD 'it'^KEY'"),
            ("42601", "at \"%s\"", "DO $$ALTER ROLE a PASSWORD ^KEY$$"),
            ("42601", "option \"%s\"", "ALTER\nUSER a WITH ^KEY"),
            ("42601", "option \"%s\"", "ALTER /* c */ USER a ^KEY"),
            ("42703", "column \"%s\"", "UPDATE t SET password = ^\"KEY\""),
            ("42703", "column \"%s\"", "SELECT ^KEY = t.password FROM t"),
        ] {
            let logged = get_logged_text(sqlstate, format, &format.replace("%s", "KEY"), statement);
            assert_eq!(logged, format.replace("%s", "?"), "{statement}");
        }
    }

    #[test]
    fn replaces_every_argument_of_a_text_that_differs_from_its_format() {
        assert_eq!(get_logged_text("22000", "%d row", "7 rows", "7"), "? row");
    }

    #[test]
    fn keeps_names() {
        for (sqlstate, format, text, statement) in [
            ("22012", "division by zero", "division by zero", ""),
            ("23505", "violates \"%s\"", "violates \"t_pkey\"", "f($1)"),
            (
                "42P01",
                "table \"%s\"",
                "table \"items\"",
                "DROP TABLE Items",
            ),
            ("42883", "function %s", "function g(text)", "f($1, ^g('a'))"),
            (
                "42601",
                SYNTAX_ERROR_FORMAT,
                "bad at or near \"TO\"",
                "'a' ^TO",
            ),
        ] {
            assert_eq!(get_logged_text(sqlstate, format, text, statement), text);
        }
    }
}
