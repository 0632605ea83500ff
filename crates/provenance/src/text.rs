//! Removes from a statement's text what must not reach the log.

/// What becomes of string constants.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Constants {
    Keep,
    Redact,
}

/// Returns the length of the quoted token that `text` starts with.
fn measure_quoted(text: &[u8], has_escapes: bool) -> usize {
    let (quote, mut index) = (text[0], 1);
    while let Some(&byte) = text.get(index) {
        let is_doubled = byte == quote && text.get(index + 1) == Some(&quote);
        if byte == quote && !is_doubled {
            return index + 1;
        }
        index += 1 + usize::from(is_doubled || (byte == b'\\' && has_escapes));
    }
    text.len()
}

/// Such comments nest.
fn measure_block_comment(text: &[u8]) -> usize {
    let (mut depth, mut index) = (1, 2);
    while depth > 0 && index < text.len() {
        match &text[index..] {
            [b'/', b'*', ..] => (depth, index) = (depth + 1, index + 2),
            [b'*', b'/', ..] => (depth, index) = (depth - 1, index + 2),
            _ => index += 1,
        }
    }
    index
}

fn is_word_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || character == '_' || !character.is_ascii()
}

/// Returns `None` if `text` does not start with a dollar-quoted constant.
fn measure_dollar_quoted(text: &str) -> Option<usize> {
    let tag_end = 1 + text[1..].find(|character| !is_word_character(character))?;
    let tag = Some(&text[..=tag_end]).filter(|tag| tag.ends_with('$'))?;
    let body_bytes = text[tag.len()..].find(tag);
    Some(body_bytes.map_or(text.len(), |byte_count| byte_count + 2 * tag.len()))
}

/// Replaces each comment by a space, because a migration's comments can quote other statements.
/// `text` is lexed as with `standard_conforming_strings = on`.
pub fn clean_statement_text(mut text: &str, constants: Constants) -> String {
    let mut output = String::new();
    let constant = (constants == Constants::Redact).then_some("'?'");
    // A constant that follows another one on a new line continues it, with the same escapes.
    let mut has_escapes = false;
    while let Some(first) = text.chars().next() {
        let bytes = text.as_bytes();
        let (byte_count, replacement) = match bytes {
            [b'-', b'-', ..] => (text.find(['\n', '\r']).unwrap_or(text.len()), Some(" ")),
            [b'/', b'*', ..] => (measure_block_comment(bytes), Some(" ")),
            [b'\'', ..] => (measure_quoted(bytes, has_escapes), constant),
            [b'"', ..] => (measure_quoted(bytes, false), None),
            [b'$', ..] => measure_dollar_quoted(text).map_or((1, None), |count| (count, constant)),
            _ if is_word_character(first) => {
                let end = text.find(|it| !is_word_character(it) && it != '$');
                (end.unwrap_or(text.len()), None)
            }
            _ => (1, None),
        };
        let token;
        (token, text) = text.split_at(byte_count);
        if !(first == '\'' || first.is_ascii_whitespace() || token.starts_with("--")) {
            has_escapes = token.eq_ignore_ascii_case("e") && text.starts_with('\'');
        }
        output.push_str(replacement.unwrap_or(token));
    }
    output.trim().to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removes_comments_and_keeps_quoted_text() {
        for (text, expected) in [
            (
                "-- CREATE ROLE r PASSWORD 'p'\nDROP TABLE t",
                "DROP TABLE t",
            ),
            ("DROP/* a /* 'b */ c */TABLE é -- d", "DROP TABLE é"),
            (
                r#"x '--''/*' "--""/*" $a$ -- $$ $a$"#,
                r#"x '--''/*' "--""/*" $a$ -- $$ $a$"#,
            ),
            (r"E'\'--' '\'--'", r"E'\'--' '\'--'"),
            (r"a '\'-- b", r"a '\'"),
            ("a$b$ -- $b$", "a$b$"),
        ] {
            assert_eq!(clean_statement_text(text, Constants::Keep), expected);
        }
    }

    #[test]
    fn redacts_every_form_of_constant() {
        let text = "USING f(\"k'\", 'a''b', e'c\\'d'\n'e\\'f', $$g$$, $t$h$t$, 1)";
        let expected = "USING f(\"k'\", '?', e'?'\n'?', '?', '?', 1)";
        assert_eq!(clean_statement_text(text, Constants::Redact), expected);
    }
}
