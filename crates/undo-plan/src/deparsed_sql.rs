//! Corrects the expressions whose text, as PostgreSQL prints it, parses to another tree.

/// Adds casts to `statement` that leave no node, so that its object gets the definition that was printed.
///
/// Without them, the parser moves the cast of the array of a `varchar IN (...)` to its elements, and merges the
/// `AND` of a leading `BETWEEN`, or the `OR` of a `NOT BETWEEN`, with the enclosing one.
pub fn preserve_expressions(statement: &str) -> String {
    let (mut result, mut quote) = (String::new(), None);
    // For each open parenthesis: the Boolean operator directly inside it.
    let mut operators: Vec<Option<&str>> = Vec::new();
    for (index, character) in statement.char_indices() {
        let (head, tail) = statement.split_at(index);
        if quote.is_none() && (tail.starts_with(" $function") || tail.starts_with(" $procedure")) {
            return result + tail;
        }
        result.push(character);
        match character {
            _ if quote == Some(character) => quote = None,
            _ if quote.is_some() => {}
            '\'' | '"' => quote = Some(character),
            '(' => operators.push(None),
            ')' => {
                let operator = operators.pop().flatten();
                if operator.is_some_and(|it| tail[1..].starts_with(it)) {
                    result += "::boolean";
                }
            }
            ']' if head.ends_with("::character varying") && tail.starts_with("])::text[]") => {
                result += "::character varying[]";
            }
            ' ' => {
                let operator = [" AND ", " OR "]
                    .into_iter()
                    .find(|it| tail.starts_with(it));
                if let Some(last) = operators.last_mut() {
                    *last = last.or(operator);
                }
            }
            _ => {}
        }
    }
    result
}
