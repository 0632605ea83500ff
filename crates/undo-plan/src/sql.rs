//! Pieces of SQL text.

use postgres_protocol::escape::escape_literal;

/// NULL in the text format of `COPY`.
pub const NULL_FIELD: &[u8] = b"\\N";

/// The characters that `COPY TO` escapes, and the letter that follows the backslash.
const COPY_ESCAPES: [(char, char); 7] = [
    ('\\', '\\'),
    ('\u{8}', 'b'),
    ('\u{c}', 'f'),
    ('\n', 'n'),
    ('\r', 'r'),
    ('\t', 't'),
    ('\u{b}', 'v'),
];

pub fn join_with(separator: &str, items: impl IntoIterator<Item: ToString>) -> String {
    let items: Vec<String> = items.into_iter().map(|item| item.to_string()).collect();
    items.join(separator)
}

pub fn join_list(items: impl IntoIterator<Item: ToString>) -> String {
    join_with(", ", items)
}

/// Continues a list: each item is preceded by a comma.
pub fn continue_list(items: impl IntoIterator<Item = String>) -> String {
    items.into_iter().map(|item| format!(", {item}")).collect()
}

/// Is true if there is no condition.
pub fn join_conditions(conditions: impl IntoIterator<Item = String>) -> String {
    let joined = join_with(" AND ", conditions);
    if joined.is_empty() {
        return "true".to_owned();
    }
    joined
}

/// Compares the stored bytes, which needs no equality operator, tells `1.0` from `1.00`, and takes
/// two NULLs as equal.
pub fn format_is_identical(left: &str, right: &str) -> String {
    format!("record_image_eq(ROW({left}), ROW({right}))")
}

/// Makes `statement` search a table once for each row of a temporary table, whatever their sizes. Each
/// of its joins must be by `ctid` or by the key of an index.
pub fn force_nested_loops(statement: &str) -> String {
    let set_methods = |value| {
        let methods = ["hashjoin", "mergejoin", "memoize"];
        join_with(
            "; ",
            methods.map(|method| format!("SET LOCAL enable_{method} = {value}")),
        )
    };
    format!(
        "{};\n{statement};\n{}",
        set_methods("off"),
        set_methods("on")
    )
}

/// Escapes control characters, so that each row is one line, and an editor that converts line endings
/// or trims lines changes no value.
pub fn format_literal(text: &str) -> String {
    let literal = escape_literal(text);
    if !text.bytes().any(|byte| byte.is_ascii_control()) {
        return literal.trim_start().to_owned();
    }
    let mut escaped = String::from("E");
    for character in literal.trim_start_matches(" E").chars() {
        if character.is_ascii_control() {
            escaped.extend((character as u8).escape_ascii().map(char::from));
        } else {
            escaped.push(character);
        }
    }
    escaped
}

pub fn format_nullable(text: &Option<String>) -> String {
    text.as_deref().map_or("NULL".to_owned(), format_literal)
}

/// Returns `value` in the text format of `COPY`.
pub fn encode_field(value: Option<&str>) -> Vec<u8> {
    let Some(value) = value else {
        return NULL_FIELD.to_vec();
    };
    let mut field = String::with_capacity(value.len());
    for character in value.chars() {
        match COPY_ESCAPES.iter().find(|escape| escape.0 == character) {
            Some((_, letter)) => field.extend(['\\', *letter]),
            None => field.push(character),
        }
    }
    field.into()
}

/// Returns the value of a field in the text format of `COPY`.
pub fn decode_field(field: &str) -> Option<String> {
    if field.as_bytes() == NULL_FIELD {
        return None;
    }
    let (mut value, mut characters) = (String::new(), field.chars());
    while let Some(mut character) = characters.next() {
        if character == '\\'
            && let Some(letter) = characters.next()
        {
            let escape = COPY_ESCAPES.iter().find(|escape| escape.1 == letter);
            character = escape.map_or(letter, |escape| escape.0);
        }
        value.push(character);
    }
    Some(value)
}

/// Whether `value`, which has `own_type`, is the same after its text has been a value of `other_type`.
pub fn format_survives_conversion(value: &str, own_type: &str, other_type: &str) -> String {
    format_is_identical(
        &format!("{value}::text::{other_type}::text::{own_type}"),
        value,
    )
}
