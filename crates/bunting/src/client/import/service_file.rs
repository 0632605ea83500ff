//! Builds a libpq service file, which is the only way besides an argument to pass a secret without an environment variable.

use std::path::PathBuf;

use anyhow::{Context, ensure};

/// libpq rejects a longer line.
const LINE_BYTES_MAX: usize = 1021;

/// Returns the lines of `service` and all later ones, from the first file that defines it in libpq's search order.
fn read_service_lines(service: &[u8]) -> Option<Vec<u8>> {
    let user_path = std::env::var_os("PGSERVICEFILE")
        .map(PathBuf::from)
        .or_else(|| Some(std::env::home_dir()?.join(".pg_service.conf")));
    let system_path = std::iter::once_with(|| {
        let directory = std::env::var_os("PGSYSCONFDIR").or_else(|| {
            let mut command = std::process::Command::new("pg_config");
            let output = command.arg("--sysconfdir").output().ok()?;
            Some(str::from_utf8(&output.stdout).ok()?.lines().next()?.into())
        })?;
        Some(PathBuf::from(directory).join("pg_service.conf"))
    });
    let header = [b"[", service, b"]"].concat();
    let mut paths = user_path.into_iter().chain(system_path.flatten());
    paths.find_map(|path| {
        let contents = std::fs::read(path).ok()?;
        let mut lines = contents.split_inclusive(|byte| *byte == b'\n');
        lines.find(|line| line.trim_ascii_start().starts_with(&header))?;
        Some(lines.flatten().copied().collect())
    })
}

/// Returns a file that defines the service `name` with `secrets`, and with the other parameters of `base_service`.
pub fn build_service_file(
    name: &str,
    secrets: &[(&str, Vec<u8>)],
    base_service: Option<&[u8]>,
) -> anyhow::Result<Vec<u8>> {
    let mut contents = format!("[{name}]\n").into_bytes();
    // libpq uses a parameter's first value in a service, and its last one in a URL.
    for (parameter, value) in secrets.iter().rev() {
        let line = [parameter.as_bytes(), b"=", value].concat();
        ensure!(
            line.len() <= LINE_BYTES_MAX && !line.contains(&b'\n') && line.trim_ascii_end() == line,
            "{parameter} in the URL is too long, has a line break or ends with white space, \
             so libpq accepts it only on a command line, which other users can read"
        );
        contents.extend(line);
        contents.push(b'\n');
    }
    if let Some(service) = base_service {
        contents.extend(read_service_lines(service).with_context(|| {
            format!(
                "no service file defines the service {:?}; name its file in PGSERVICEFILE",
                String::from_utf8_lossy(service)
            )
        })?);
    }
    Ok(contents)
}
