//! Sessions that work in a database of any encoding, including names that have no form in UTF-8.
//!
//! The server converts nothing for them. In their statements and results, each byte of the server is one
//! character from U+0000 to U+00FF.

use std::io;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};

const BUFFER_BYTES: usize = 64 << 10;
const MESSAGE_BYTES_MAX: usize = 1 << 20;
/// Ends a startup message, and overrides an earlier value of the parameter.
const ENCODING_PARAMETER: &[u8] = b"client_encoding\0SQL_ASCII\0\0";
const LENGTH_BYTES: u32 = 4;
/// The field count of a `DataRow`, and the length of its first field.
const ROW_HEADER_BYTES: usize = 6;

/// Returns the form in which page nodes and users see `name`.
pub fn decode_name(name: &str) -> String {
    String::from_utf8_lossy(&encode_text(name.as_bytes())).into_owned()
}

/// Returns a stream for a client whose queries have no parameter and one column, which is not NULL.
pub fn relay_without_conversion(server: DuplexStream) -> DuplexStream {
    let (client_end, relay_end) = tokio::io::duplex(BUFFER_BYTES);
    let (client_reader, client_writer) = tokio::io::split(relay_end);
    let (server_reader, server_writer) = tokio::io::split(server);
    tokio::spawn(async move {
        tokio::select! {
            _ = relay_requests(client_reader, server_writer) => {}
            _ = relay_responses(server_reader, client_writer) => {}
        }
    });
    client_end
}

fn encode_text(text: &[u8]) -> Vec<u8> {
    String::from_utf8_lossy(text)
        .chars()
        .map(|character| character as u8)
        .collect()
}

async fn relay_requests(
    mut client: impl AsyncRead + Unpin,
    mut server: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let mut startup = encode_text(&read_body(&mut client).await?);
    startup.pop();
    startup.extend(ENCODING_PARAMETER);
    write_message(&mut server, &[], &startup).await?;
    loop {
        let (tag, mut body) = (client.read_u8().await?, read_body(&mut client).await?);
        if matches!(tag, b'Q' | b'P') {
            body = encode_text(&body);
        }
        write_message(&mut server, &[tag], &body).await?;
    }
}

async fn relay_responses(
    mut server: impl AsyncRead + Unpin,
    mut client: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    loop {
        let (tag, mut body) = (server.read_u8().await?, read_body(&mut server).await?);
        if let Some(value) = body.get(ROW_HEADER_BYTES..).filter(|_| tag == b'D') {
            let text = String::from_iter(value.iter().copied().map(char::from));
            body = [
                &1u16.to_be_bytes()[..],
                &(text.len() as u32).to_be_bytes(),
                text.as_bytes(),
            ]
            .concat();
        }
        write_message(&mut client, &[tag], &body).await?;
    }
}

async fn read_body(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let length = reader.read_u32().await?.saturating_sub(LENGTH_BYTES) as usize;
    if length > MESSAGE_BYTES_MAX {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut body = vec![0; length];
    reader.read_exact(&mut body).await?;
    Ok(body)
}

async fn write_message(
    writer: &mut (impl AsyncWrite + Unpin),
    tag: &[u8],
    body: &[u8],
) -> io::Result<()> {
    let length = (body.len() as u32 + LENGTH_BYTES).to_be_bytes();
    writer.write_all(&[tag, &length, body].concat()).await
}
