//! Separates the arguments that choose psql's connection from the rest.
//!
//! psql uses `getopt_long`: short options combine (`-Atd NAME`), a value may be attached, a long
//! option may be abbreviated, and options may follow `DATABASE [USER]`. Other arguments are
//! forwarded as typed, so psql reports those that are unknown, ambiguous or incomplete.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;

use api::{ApiError, ErrorCode};
use types::names::DEFAULT_DATABASE;

/// The short and long names of psql's options that require a value.
const VALUE_OPTIONS: [(u8, &str); 14] = [
    (b'c', "command"),
    (b'd', "dbname"),
    (b'f', "file"),
    (b'F', "field-separator"),
    (b'h', "host"),
    (b'L', "log-file"),
    (b'o', "output"),
    (b'p', "port"),
    (b'P', "pset"),
    (b'R', "record-separator"),
    (b'T', "table-attr"),
    (b'U', "username"),
    (b'v', "set"),
    (b'v', "variable"),
];

#[derive(Debug, PartialEq)]
pub enum Database {
    Name(String),
    /// Names no host, port, service or user.
    ConnectionString(String),
}

pub struct PsqlArguments {
    pub database: Database,
    pub user: Option<String>,
    /// The value of `--at`, which is no option of psql.
    pub time: Option<String>,
    pub forwarded: Vec<OsString>,
}

struct ValueOption<'a> {
    short_name: u8,
    /// The hyphen and the flags that precede the option in the same argument, or nothing.
    flags: &'a [u8],
    attached_value: Option<&'a [u8]>,
}

pub fn parse_arguments(arguments: Vec<OsString>) -> Result<PsqlArguments, ApiError> {
    let (mut database, mut user, mut time) = (None, None, None);
    let (mut operands, mut forwarded) = (Vec::new(), Vec::new());
    let mut arguments = arguments.into_iter();
    while let Some(argument) = arguments.next() {
        let Some(option) = find_value_option(argument.as_bytes()) else {
            match argument.as_bytes() {
                b"--" => operands.extend(arguments.by_ref()),
                b"--at" => time = Some(arguments.next().unwrap_or_default()),
                [b'-', b'-', b'a', b't', b'=', value @ ..] => {
                    time = Some(OsStr::from_bytes(value).into());
                }
                [b'-', _, ..] => forwarded.push(argument),
                _ => operands.push(argument),
            }
            continue;
        };
        let attached = option.attached_value.map(OsStr::from_bytes);
        let separate = attached.is_none().then(|| arguments.next()).flatten();
        let destination = match option.short_name {
            b'd' => &mut database,
            b'U' => &mut user,
            b'h' | b'p' => {
                return Err(ErrorCode::InvalidValue.with_message(format!(
                    "psql option {argument:?} is not allowed: the branch determines the host and the port"
                )));
            }
            _ => {
                forwarded.push(argument);
                forwarded.extend(separate);
                continue;
            }
        };
        *destination = Some(separate.or(attached.map(OsString::from)).ok_or_else(|| {
            ErrorCode::InvalidValue.with_message(format!("psql option {argument:?} needs a value"))
        })?);
        if !option.flags.is_empty() {
            forwarded.push(OsStr::from_bytes(option.flags).into());
        }
    }
    let mut operands = operands.into_iter();
    let database = decode_value(database.or_else(|| operands.next()))?;
    let user = decode_value(user.or_else(|| operands.next()))?;
    if let Some(operand) = operands.next() {
        return Err(ErrorCode::InvalidValue.with_message(format!(
            "unexpected argument {operand:?}: the database and the user are already given"
        )));
    }
    Ok(PsqlArguments {
        time: time.map(|text| text.to_string_lossy().into_owned()),
        database: parse_database(database.unwrap_or_else(|| DEFAULT_DATABASE.to_owned()))?,
        user,
        forwarded,
    })
}

fn find_value_option(argument: &[u8]) -> Option<ValueOption<'_>> {
    if let Some(text) = argument.strip_prefix(b"--") {
        let mut parts = text.splitn(2, |byte| *byte == b'=');
        let prefix = parts.next().filter(|prefix| !prefix.is_empty())?;
        let mut options = VALUE_OPTIONS.into_iter();
        let (short_name, _) = options.find(|(_, name)| name.as_bytes().starts_with(prefix))?;
        return Some(ValueOption {
            short_name,
            flags: &[],
            attached_value: parts.next(),
        });
    }
    let letters = argument.strip_prefix(b"-")?;
    let requires_value = |letter: &u8| VALUE_OPTIONS.iter().any(|(name, _)| name == letter);
    let index = letters.iter().position(requires_value)?;
    Some(ValueOption {
        short_name: letters[index],
        flags: if index == 0 { &[] } else { &argument[..=index] },
        attached_value: Some(&letters[index + 1..]).filter(|value| !value.is_empty()),
    })
}

/// As in libpq, an empty value selects the default.
fn decode_value(value: Option<OsString>) -> Result<Option<String>, ApiError> {
    let value = value.filter(|value| !value.is_empty());
    value
        .map(OsString::into_string)
        .transpose()
        .map_err(|value| {
            ErrorCode::InvalidValue.with_message(format!("the name {value:?} is not valid UTF-8"))
        })
}

/// Tells a connection string from a name by libpq's rule. The text can contain a password, so no
/// error repeats it.
fn parse_database(text: String) -> Result<Database, ApiError> {
    let is_url = text.starts_with("postgresql://") || text.starts_with("postgres://");
    if !is_url && !text.contains('=') {
        return Ok(Database::Name(text));
    }
    // The parser refuses `service` as unknown.
    let config: tokio_postgres::Config = text.parse().map_err(|error| {
        let error = anyhow::Error::new(error);
        ErrorCode::InvalidValue.with_message(format!("--dbname is not allowed: {error:#}"))
    })?;
    let has_address = !config.get_hosts().is_empty()
        || !config.get_hostaddrs().is_empty()
        || !config.get_ports().is_empty();
    if has_address || config.get_user().is_some() {
        return Err(ErrorCode::InvalidValue.with_message(
            "a host, port or user in --dbname is not allowed: the branch determines the host and \
             the port, and --username selects the role",
        ));
    }
    Ok(Database::ConnectionString(text))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn value_of_another_option_is_not_a_connection_option() {
        for text in [
            "-c -dother",
            "-Atc --host=x",
            "-F-d -R -p",
            "--comm -h --set=a=-d",
            "--field-separator-zero --single-line --help=commands",
        ] {
            let expected: Vec<_> = text.split(' ').map(OsString::from).collect();
            let parsed = parse_arguments(expected.clone()).unwrap();
            assert_eq!(parsed.forwarded, expected);
            assert_eq!(parsed.database, Database::Name("app".to_owned()));
        }
    }
}
