//! Passes a connection URL to a client program. libpq's syntax has lists of hosts, which a general parser rejects.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;

use percent_encoding::percent_decode_str;
use tokio::process::Command;

/// Ends a connection to a lost machine after two minutes. A later parameter of the URL overrides them.
const KEEPALIVE_PARAMETERS: &str = "keepalives_idle=30&keepalives_interval=10&keepalives_count=9";

/// Splits the text after the scheme at the `@` that ends its user name and password, if it has those.
fn split_credentials(text: &str) -> Option<(&str, &str)> {
    let authority = text.split('/').next()?;
    let first_index = authority.find('@')?;
    let has_parameter = |name| authority[..first_index].contains(name);
    if has_parameter("?password=") || has_parameter("&password=") {
        return None;
    }
    let index = first_index + authority[first_index..].split('?').next()?.rfind('@')?;
    Some((&text[..index], &text[index + 1..]))
}

/// Moves the password into the environment, because other users can read a command line.
pub fn add_connection_url(command: &mut Command, url: &str) {
    let (scheme, mut location) = url.split_once("://").unwrap_or_default();
    let (mut user, mut password) = (String::new(), "");
    if let Some((credentials, rest)) = split_credentials(location) {
        let (name, value) = credentials.split_once(':').unwrap_or((credentials, ""));
        (user, password, location) = (name.replace('@', "%40") + "@", value, rest);
    }
    let (location, query) = location.split_once('?').unwrap_or((location, ""));
    let mut parameters = vec![KEEPALIVE_PARAMETERS];
    for parameter in query.split_terminator('&') {
        match parameter.split_once('=') {
            Some((name, value)) if percent_decode_str(name).eq(*b"password") => password = value,
            _ => parameters.push(parameter),
        }
    }
    if !password.is_empty() {
        command.env(
            "PGPASSWORD",
            OsString::from_vec(percent_decode_str(password).collect()),
        );
    }
    let url = format!("{scheme}://{user}{location}?{}", parameters.join("&"));
    command.arg(format!("--dbname={}", url.replace(' ', "%20")));
}
