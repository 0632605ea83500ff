//! What every command prints, and its exit code.

use std::io::{ErrorKind, Write};
use std::process::ExitCode;

use api::{ApiError, ErrorCode};
use serde::Serialize;
use serde_json::json;

const EXIT_FAILURE: u8 = 1;
const EXIT_INVALID_VALUE: u8 = 2;
const EXIT_TIME_OUT_OF_RANGE: u8 = 3;

#[derive(Clone, Copy, Debug)]
pub struct Output {
    pub is_json: bool,
}

/// The context of an error that a command has already printed as part of its JSON object.
#[derive(Debug)]
pub struct PrintedError;

impl std::fmt::Display for PrintedError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("the output is incomplete")
    }
}

impl Output {
    /// Prints a command's result on stdout: `value` as one line of JSON, or text for a person.
    pub fn print_result(
        self,
        value: &impl Serialize,
        format_text: impl FnOnce() -> String,
    ) -> anyhow::Result<()> {
        let text = if self.is_json {
            serde_json::to_string(value)?
        } else {
            format_text()
        };
        match writeln!(std::io::stdout(), "{}", text.trim_end()) {
            // The reader, such as `head`, has what it needs.
            Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
            result => Ok(result?),
        }
    }

    /// Prints `error`. An [`ApiError`] inside it supplies the code and the exit code.
    pub fn report_error(self, error: &anyhow::Error) -> ExitCode {
        let api_error = error.downcast_ref::<ApiError>();
        let mut body = match api_error {
            Some(api_error) => json!(api_error),
            None => json!({ "code": get_local_code(error) }),
        };
        body["message"] = format!("{error:#}").into();
        if self.is_json && !error.is::<PrintedError>() {
            let _ = self.print_result(&json!({ "error": body }), String::new);
        } else {
            eprintln!("error: {error:#}");
        }
        ExitCode::from(match serde_json::from_value(body["code"].take()) {
            Ok(ErrorCode::InvalidValue) => EXIT_INVALID_VALUE,
            Ok(ErrorCode::TimeOutOfRange) => EXIT_TIME_OUT_OF_RANGE,
            _ => EXIT_FAILURE,
        })
    }
}

fn get_local_code(error: &anyhow::Error) -> &'static str {
    use local_cluster::Error;
    match error.downcast_ref() {
        Some(Error::NoCluster(_)) => "no_cluster",
        Some(Error::UnknownNode { .. }) => "not_found",
        Some(Error::AlreadyRunning { .. }) => "already_running",
        Some(Error::PortInUse { .. }) => "port_in_use",
        Some(Error::InvalidValue(_)) => "invalid_value",
        None => "failed",
    }
}

/// Prints help, the version, or a usage error. The last honours `--json` like any other error.
pub fn report_usage_error(error: &clap::Error) -> ExitCode {
    let is_json = std::env::args_os().any(|argument| argument == "--json");
    if !is_json || !error.use_stderr() {
        error.exit();
    }
    let message = error.to_string();
    let message = message.trim().trim_start_matches("error: ");
    Output { is_json }.report_error(&ErrorCode::InvalidValue.with_message(message).into())
}

/// Keeps a name or a value from a database from acting on the terminal.
pub fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() {
            escaped.extend(character.escape_default())
        } else {
            escaped.push(character)
        }
    }
    escaped
}

/// Formats `rows` under `header` as left-aligned columns.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = [header.map(str::to_owned)]
        .into_iter()
        .chain(rows)
        .collect();
    let widths: [usize; N] = std::array::from_fn(|index| {
        let widths = rows.iter().map(|row| row[index].chars().count());
        widths.max().unwrap_or_default()
    });
    let format_row = |row: &[String; N]| {
        let cells = row.iter().zip(widths);
        let line: String = cells
            .map(|(cell, width)| format!("{cell:width$}  "))
            .collect();
        format!("{}\n", line.trim_end())
    };
    rows.iter().map(format_row).collect()
}

/// Formats the fields that have a value, one on each line, with the values aligned.
pub fn format_fields(fields: impl IntoIterator<Item = (&'static str, Option<String>)>) -> String {
    let mut rows = fields
        .into_iter()
        .filter_map(|(name, value)| Some([format!("{name}:"), value?]));
    let first = rows.next().unwrap_or_default();
    format_table([&first[0], &first[1]], rows)
}
