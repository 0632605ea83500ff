//! Replaces the string literals of SQL that arrives line by line, and may be invalid or incomplete.

#[derive(Default)]
enum Token {
    #[default]
    None,
    BlockComment {
        depth: u32,
    },
    QuotedIdentifier,
    Literal {
        has_escape_prefix: bool,
    },
    DollarLiteral {
        delimiter: String,
    },
}

/// Holds the token that is open at the end of the previous line.
#[derive(Default)]
pub struct LiteralRemover(Token);

impl LiteralRemover {
    /// An error holds the text before a literal whose end depends on `standard_conforming_strings`.
    pub fn remove_literals(&mut self, line: &str) -> Result<String, String> {
        // The tab that marks a continuation line is not part of the SQL.
        let (indentation, mut rest) = line.split_at(line.starts_with('\t').into());
        let mut output = indentation.to_owned();
        while let Some(first) = rest.chars().next() {
            let was_in_literal = self.is_in_literal();
            let Some(length) = self.advance_token(first, rest) else {
                return Err(output);
            };
            if !was_in_literal && self.is_in_literal() {
                output.extend(first.is_ascii_alphabetic().then_some(first));
                output += "'?'";
            } else if !was_in_literal {
                output += &rest[..length];
            }
            rest = &rest[length..];
        }
        Ok(output)
    }

    fn is_in_literal(&self) -> bool {
        matches!(self.0, Token::Literal { .. } | Token::DollarLiteral { .. })
    }

    /// Returns the number of bytes consumed from `text`, which starts with `first`.
    fn advance_token(&mut self, first: char, text: &str) -> Option<usize> {
        let (token, length) = match (&self.0, text.as_bytes()) {
            (Token::None, [b'-', b'-', ..]) => {
                // A plan in XML escapes a carriage return.
                let mut ends = text
                    .match_indices(['\n', '\r', '&'])
                    .map(|(index, _)| index);
                let end = ends.find(|&index| {
                    !text[index..].starts_with('&') || text[index..].starts_with("&#x0d;")
                });
                return Some(end.unwrap_or(text.len()));
            }
            (Token::None, [b'/', b'*', ..]) => (Token::BlockComment { depth: 1 }, 2),
            (Token::None, [b'"', ..]) => (Token::QuotedIdentifier, 1),
            (Token::None, [b'\'', ..] | [b'E' | b'e', b'\'', ..]) => {
                let has_escape_prefix = first != '\'';
                (
                    Token::Literal { has_escape_prefix },
                    1 + usize::from(has_escape_prefix),
                )
            }
            (Token::None, [b'$', ..]) if let Some(delimiter) = find_dollar_delimiter(text) => (
                Token::DollarLiteral {
                    delimiter: delimiter.to_owned(),
                },
                delimiter.len(),
            ),
            (Token::None, _) if is_name_character(first) && !first.is_ascii_digit() => {
                let end = text.find(|character| !is_name_character(character) && character != '$');
                return Some(end.unwrap_or(text.len()));
            }
            (Token::BlockComment { depth: 1 }, [b'*', b'/', ..]) => (Token::None, 2),
            (Token::BlockComment { depth }, [b'*', b'/', ..]) => {
                (Token::BlockComment { depth: depth - 1 }, 2)
            }
            (Token::BlockComment { depth }, [b'/', b'*', ..]) => {
                (Token::BlockComment { depth: depth + 1 }, 2)
            }
            (Token::Literal { has_escape_prefix }, [b'\\', b'\'', ..]) => {
                return has_escape_prefix.then_some(2);
            }
            (Token::Literal { .. }, [b'\\', b'\\', ..] | [b'\'', b'\'', ..]) => return Some(2),
            (Token::Literal { .. }, [b'\'', ..]) | (Token::QuotedIdentifier, [b'"', ..]) => {
                (Token::None, 1)
            }
            (Token::DollarLiteral { delimiter }, _) if text.starts_with(delimiter) => {
                (Token::None, delimiter.len())
            }
            _ => return Some(first.len_utf8()),
        };
        self.0 = token;
        Some(length)
    }
}

fn is_name_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || character == '_' || !character.is_ascii()
}

/// `text` starts with a dollar sign.
fn find_dollar_delimiter(text: &str) -> Option<&str> {
    let end = 1 + text[1..].find(|character| !is_name_character(character))?;
    let is_parameter = text.as_bytes()[1].is_ascii_digit();
    (!is_parameter && text[end..].starts_with('$')).then(|| &text[..=end])
}
