//! The readers of text that PostgreSQL prints: error messages, definitions and `COPY` fields.

use error_redaction::{ErrorMessage, redact_message};
use undo_plan::deparsed_sql::preserve_expressions;
use undo_plan::sql::{decode_field, encode_field, format_literal};

/// The input's lines are a position, an SQLSTATE, a format, the message and the statement.
pub fn check_error(input: &[u8]) {
    let input = String::from_utf8_lossy(input);
    if let [position, sqlstate, format, text, statement] = Vec::from_iter(input.splitn(5, '\n'))[..]
    {
        redact_message(&ErrorMessage {
            sqlstate,
            format,
            text,
            statement,
            position: position.parse().ok(),
        });
    }
}

pub fn build_error_seeds() -> Vec<Vec<u8>> {
    let texts = [
        "7\n42601\n%s at or near \"%s\"\nsyntax error at or near \"é\"\nSELECT é, 'value'",
        "\n22P02\ninvalid input for type %s: \"%.*s\" (%d%%)\ninvalid input for type uuid: \"a\" (5%)\nSELECT $1",
    ];
    texts.map(Vec::from).into()
}

/// A value survives `COPY`, its literal has one line, and a definition only gains casts.
pub fn check_sql(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    let field = String::from_utf8(encode_field(Some(&text))).unwrap();
    assert!(!field.contains(['\t', '\n', '\r']));
    assert_eq!(decode_field(&field).as_deref(), Some(&*text));
    decode_field(&text);
    assert!(!format_literal(&text).contains(['\n', '\r']));
    let corrected = preserve_expressions(&text);
    let mut remaining = corrected.chars();
    assert!(
        text.chars()
            .all(|expected| remaining.any(|it| it == expected))
    );
}

pub fn build_sql_seeds() -> Vec<Vec<u8>> {
    let texts = [
        "CHECK ((((a >= 1) AND (a <= 2)) AND (\"b)\" <> 'é(')))",
        "(s)::text = ANY ((ARRAY['a'::character varying])::text[]) AS $function$",
        "a\\N\t\\\r\n",
    ];
    texts.map(Vec::from).into()
}
