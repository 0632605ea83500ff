//! A `psql` process whose connection stays open between scripts.

use anyhow::bail;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdout};

use super::programs::{build_psql_command, format_failure, send_script, spawn_command};

/// Follows the output of each script. It also ends the rows of a `COPY`, whose text format has no such line.
const END_LINE: &[u8] = b"\\.\n";
const READ_BUFFER_BYTES: usize = 256 << 10;

/// Dropping it closes the connection. So does the first error.
pub struct Session {
    process: Child,
    stdout: BufReader<ChildStdout>,
    /// What the first script has printed, without the last line break.
    pub output: String,
}

impl Session {
    pub async fn open(url: &str, script: &str, variables: &[(&str, &str)]) -> anyhow::Result<Self> {
        let mut process = spawn_command(&mut build_psql_command(url)?)?;
        let stdout = process.stdout.take().expect("stdout is piped");
        let mut session = Self {
            process,
            stdout: BufReader::with_capacity(READ_BUFFER_BYTES, stdout),
            output: String::new(),
        };
        let output = session.run_script(script, variables).await?;
        session.output = str::from_utf8(output.trim_ascii_end())?.to_owned();
        Ok(session)
    }

    /// Returns the output of `script`.
    pub async fn run_script(
        &mut self,
        script: &str,
        variables: &[(&str, &str)],
    ) -> anyhow::Result<Vec<u8>> {
        let mut output = Vec::new();
        self.relay_output(script, variables, &mut output, |_| {})
            .await?;
        output.truncate(output.len() - END_LINE.len());
        Ok(output)
    }

    /// Writes the output of `script` and `END_LINE` to `writer`, and passes each part to `on_read`.
    pub async fn relay_output(
        &mut self,
        script: &str,
        variables: &[(&str, &str)],
        writer: &mut (impl AsyncWrite + Unpin),
        mut on_read: impl FnMut(&[u8]),
    ) -> anyhow::Result<()> {
        let script = format!("{script}\n;\n\\echo '\\\\.'\n");
        send_script(&mut self.process, &script, variables).await;
        // The last bytes of the output. Nothing follows `END_LINE` before the next script.
        let mut tail = vec![b'\n'];
        while tail.strip_suffix(END_LINE) != Some(b"\n") {
            let bytes = self.stdout.fill_buf().await?;
            if bytes.is_empty() {
                bail!(self.read_failure().await?);
            }
            writer.write_all(bytes).await?;
            on_read(bytes);
            let (length, tail_length) = (bytes.len(), END_LINE.len() + 1);
            tail.extend(&bytes[length.saturating_sub(tail_length)..]);
            tail.drain(..tail.len().saturating_sub(tail_length));
            self.stdout.consume(length);
        }
        Ok(())
    }

    async fn read_failure(&mut self) -> std::io::Result<String> {
        let mut stderr = Vec::new();
        let pipe = self.process.stderr.as_mut().expect("stderr is piped");
        pipe.read_to_end(&mut stderr).await?;
        Ok(format_failure(&std::process::Output {
            status: self.process.wait().await?,
            stdout: Vec::new(),
            stderr,
        }))
    }

    pub async fn close_connection(mut self) -> std::io::Result<()> {
        self.process.wait().await.map(drop)
    }
}
