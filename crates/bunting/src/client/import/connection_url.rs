//! Passes a connection URL to a client program. libpq's syntax has lists of hosts, which a general parser rejects.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStringExt;
use std::sync::Mutex;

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

/// Returns the path of an unlinked password file, which exists until this process exits.
fn open_password_file(password: &[u8]) -> std::io::Result<String> {
    static FILES: Mutex<BTreeMap<Vec<u8>, File>> = Mutex::new(BTreeMap::new());
    let mut files = FILES.lock().expect("no holder of FILES panics");
    if !files.contains_key(password) {
        let mut file = tempfile::NamedTempFile::new()?.into_file();
        let mut line = b"*:*:*:*:".to_vec();
        line.extend(password.iter().flat_map(|byte| [b'\\', *byte]));
        file.write_all(&line)?;
        files.insert(password.to_vec(), file);
    }
    let descriptor = files[password].as_raw_fd();
    let path = format!("/proc/{}/fd/{descriptor}", std::process::id());
    std::fs::metadata(&path).map(|_| path)
}

/// Moves the password into the environment or a file, because other users can read a command line.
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
    let has_service = std::env::var_os("PGSERVICE").is_some()
        || parameters
            .iter()
            .any(|parameter| parameter.starts_with("service="));
    let mut url = format!("{scheme}://{user}{location}?{}", parameters.join("&"));
    if !password.is_empty() {
        let password = Vec::from_iter(percent_decode_str(password));
        // A service's password overrides `PGPASSWORD`. An empty `password` overrides both, and selects `passfile`.
        if has_service && let Ok(path) = open_password_file(&password) {
            url += &format!("&password=&passfile={path}");
        } else {
            command.env("PGPASSWORD", OsString::from_vec(password));
        }
    }
    command.arg(format!("--dbname={}", url.replace(' ', "%20")));
}
