//! The replication commands that a tenant may send. A connection with `replication=database` also
//! accepts the physical ones, which read the data directory.

/// `command` must be one that PostgreSQL has parsed. Its keywords are case-sensitive.
pub fn is_command_allowed(command: &[u8]) -> bool {
    let mut rest = command;
    let words = Vec::from_iter(std::iter::from_fn(|| take_word(&mut rest)).take(4));
    matches!(
        words[..],
        [b"IDENTIFY_SYSTEM" | b"SHOW" | b"DROP_REPLICATION_SLOT", ..]
            | [b"ALTER_REPLICATION_SLOT", ..]
            | [b"CREATE_REPLICATION_SLOT", _, b"LOGICAL", ..]
            | [b"CREATE_REPLICATION_SLOT", _, b"TEMPORARY", b"LOGICAL"]
            | [b"START_REPLICATION", b"SLOT", _, b"LOGICAL"]
    )
}

/// Removes a keyword or an identifier, which keeps its quotes. Returns `None` at any other token.
fn take_word<'a>(text: &mut &'a [u8]) -> Option<&'a [u8]> {
    let is_word_byte = |byte: &&u8| byte.is_ascii_alphanumeric() || b"_$".contains(byte);
    let rest = text.trim_ascii_start();
    let length = match rest.strip_prefix(b"\"") {
        Some(quoted) => quoted.iter().position(|byte| *byte == b'"')? + 2,
        None => rest.iter().take_while(is_word_byte).count(),
    };
    let (word, rest) = rest.split_at(length);
    *text = rest;
    (length > 0).then_some(word)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allows_only_logical_commands() {
        for (command, expected) in [
            ("IDENTIFY_SYSTEM;", true),
            ("\n SHOW data_directory_mode", true),
            ("CREATE_REPLICATION_SLOT a LOGICAL pgoutput", true),
            (r#"CREATE_REPLICATION_SLOT"a"TEMPORARY LOGICAL"b""#, true),
            (r#"START_REPLICATION SLOT "a" LOGICAL 0/0 (b 'c')"#, true),
            ("BASE_BACKUP", false),
            ("TIMELINE_HISTORY 1", false),
            ("START_REPLICATION 0/0", false),
            ("START_REPLICATION SLOT a 0/0", false),
            ("START_REPLICATION SLOT a PHYSICAL 0/0", false),
            (r#"CREATE_REPLICATION_SLOT "a LOGICAL b" PHYSICAL"#, false),
            (r#"CREATE_REPLICATION_SLOT "a"" LOGICAL" PHYSICAL"#, false),
            ("CREATE_REPLICATION_SLOT a TEMPORARY PHYSICAL", false),
            ("", false),
        ] {
            let is_allowed = is_command_allowed(command.as_bytes());
            assert_eq!(is_allowed, expected, "{command}");
        }
    }
}
