//! Passes a connection URL to a client program. libpq's syntax has lists of hosts, which a general parser rejects.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStringExt;
use std::sync::Mutex;

use anyhow::Context;
use percent_encoding::percent_decode_str;
use tokio::process::Command;

use super::service_file::build_service_file;

/// The parameters of libpq 18 whose values are credentials.
const SECRET_PARAMETERS: [&str; 5] = [
    "password",
    "sslpassword",
    "oauth_client_secret",
    "scram_client_key",
    "scram_server_key",
];
const SERVICE_NAME: &str = "bunting-import";

/// Ends a connection to a lost machine after two minutes. A later parameter of the URL overrides them.
const KEEPALIVE_PARAMETERS: &str = "keepalives_idle=30&keepalives_interval=10&keepalives_count=9";

/// Splits the text after the scheme at the `@` that ends its user name and password, if it has those.
fn split_credentials(text: &str) -> Option<(&str, &str)> {
    let authority = text.split('/').next()?;
    let first_index = authority.find('@')?;
    let parameters = authority[..first_index].split(['?', '&']).skip(1);
    let mut pairs = parameters.filter_map(|parameter| parameter.split_once('='));
    if pairs.any(|(name, _)| SECRET_PARAMETERS.contains(&name)) {
        return None;
    }
    let index = first_index + authority[first_index..].split('?').next()?.rfind('@')?;
    Some((&text[..index], &text[index + 1..]))
}

/// Returns `url` as libpq reads it, without the password before its host, and that password.
pub fn split_password(url: &str) -> (String, Vec<u8>) {
    let (scheme, mut location) = url.split_once("://").unwrap_or_default();
    let (mut user, mut password) = (String::new(), "");
    if let Some((credentials, rest)) = split_credentials(location) {
        let (name, value) = credentials.split_once(':').unwrap_or((credentials, ""));
        (user, password, location) = (name.replace('@', "%40") + "@", value, rest);
    }
    let url = format!("{scheme}://{user}{location}").replace(' ', "%20");
    (url, percent_decode_str(password).collect())
}

/// Returns the path of an unlinked file with `contents`, which exists until this process exits.
fn open_private_file(contents: &[u8]) -> std::io::Result<String> {
    static FILES: Mutex<BTreeMap<Vec<u8>, File>> = Mutex::new(BTreeMap::new());
    let mut files = FILES.lock().expect("no holder of FILES panics");
    if !files.contains_key(contents) {
        let mut file = tempfile::NamedTempFile::new()?.into_file();
        file.write_all(contents)?;
        files.insert(contents.to_vec(), file);
    }
    let descriptor = files[contents].as_raw_fd();
    let path = format!("/proc/{}/fd/{descriptor}", std::process::id());
    std::fs::metadata(&path).map(|_| path)
}

fn open_password_file(password: &[u8]) -> std::io::Result<String> {
    let mut line = b"*:*:*:*:".to_vec();
    line.extend(password.iter().flat_map(|byte| [b'\\', *byte]));
    open_private_file(&line)
}

/// Moves each secret into the environment or a file, because other users can read a command line.
pub fn add_connection_url(command: &mut Command, url: &str) -> anyhow::Result<()> {
    let (url, mut password) = split_password(url);
    let (location, query) = url.split_once('?').unwrap_or((&url, ""));
    let (mut parameters, mut secrets) = (vec![KEEPALIVE_PARAMETERS], Vec::new());
    let mut service = std::env::var_os("PGSERVICE").map(OsString::into_vec);
    for parameter in query.split_terminator('&') {
        let (name, value) = parameter.split_once('=').unwrap_or_default();
        let name = percent_decode_str(name).decode_utf8_lossy();
        let secret_name = SECRET_PARAMETERS.iter().find(|it| **it == name);
        match secret_name {
            Some(&"password") => password = percent_decode_str(value).collect(),
            Some(name) => secrets.push((*name, percent_decode_str(value).collect())),
            None => parameters.push(parameter),
        }
        if name == "service" {
            service = Some(percent_decode_str(value).collect());
        }
    }
    // The URL or a service would override `PGCLIENTENCODING`.
    parameters.push("client_encoding=UTF8");
    let mut url = format!("{location}?{}", parameters.join("&"));
    if !secrets.is_empty() {
        let contents = build_service_file(SERVICE_NAME, &secrets, service.as_deref())?;
        let path = open_private_file(&contents).context("cannot write a temporary service file")?;
        command.env("PGSERVICEFILE", path);
        command.env("PGSERVICE", SERVICE_NAME);
        url += &format!("&service={SERVICE_NAME}");
    }
    if !password.is_empty() {
        // A service's password overrides `PGPASSWORD`. An empty `password` overrides both, and selects `passfile`.
        if service.is_some()
            && let Ok(path) = open_password_file(&password)
        {
            url += &format!("&password=&passfile={path}");
        } else {
            command.env("PGPASSWORD", OsString::from_vec(password));
        }
    }
    command.arg(format!("--dbname={url}"));
    Ok(())
}
