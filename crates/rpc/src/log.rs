//! Requests that a log node serves to writers and controllers, and the encoding of its streams.

use crate::encoding;
use bytes::{Buf, BufMut, BytesMut};
use log_protocol::{Command, LogPosition, Reply, Request};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::io;
use types::{BranchKey, FRAME_PAYLOAD_BYTES_MAX, Frame, Lsn};

crate::define_requests! {
    CallAcceptor => Reply,
    ReadStoredFrames => Vec<Frame>,
    ArchiveLog => LogPosition,
    ExchangeArchived => PeerLog,
}

/// One protocol request, handled like one that arrives on a stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CallAcceptor(pub Request);

/// Returns consecutive frames from `start_lsn`, committed or not: at least one, and no more once
/// `max_bytes` or the node's own limit is reached. Returns none, without waiting, if no stored frame
/// starts there. The caller checks each frame's term against its history, so a concurrent
/// truncation is harmless.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadStoredFrames {
    pub key: BranchKey,
    pub start_lsn: Lsn,
    pub max_bytes: u32,
}

/// Uploads at once, and returns the archived position when it has reached `lsn`. Fails with
/// `Unavailable` if `lsn` exceeds the node's commit position or the upload fails.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchiveLog {
    pub key: BranchKey,
    pub lsn: Lsn,
}

/// Sent between the members of a log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExchangeArchived {
    pub key: BranchKey,
    pub archived: LogPosition,
    /// The sender's rank, if its own upload has just advanced `archived`.
    pub uploader_rank: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerLog {
    Absent,
    Deleted,
    Archived(LogPosition),
}

/// A stream message: the lengths of its body (4) and of its frames (4), a session ID (8), all
/// little-endian, then the body and the encoded frames. A reply repeats its request's session
/// ID. Sessions share a stream; the requests of one are handled, and answered, in order.
const HEADER_BYTES: usize = 16;
const MESSAGE_BYTES_MAX: usize = 2 * FRAME_PAYLOAD_BYTES_MAX;

pub fn encode_request(session_id: u64, mut request: Request, output: &mut BytesMut) {
    let frames = match &mut request.command {
        Command::Append { frames, .. } => std::mem::take(frames),
        _ => Vec::new(),
    };
    encode_message(session_id, &request, &frames, output);
}

pub fn encode_reply(session_id: u64, reply: &Reply, output: &mut BytesMut) {
    encode_message(session_id, reply, &[], output);
}

/// Removes one request from `input` if it is complete. Its frames are verified, and share the
/// allocation of `input`.
pub fn decode_request(input: &mut BytesMut) -> io::Result<Option<(u64, Request)>> {
    let Some((session_id, mut request, decoded_frames)) = decode_message::<Request>(input)? else {
        return Ok(None);
    };
    if let Command::Append { frames, .. } = &mut request.command {
        *frames = decoded_frames;
    }
    Ok(Some((session_id, request)))
}

/// Removes one reply from `input` if it is complete.
pub fn decode_reply(input: &mut BytesMut) -> io::Result<Option<(u64, Reply)>> {
    Ok(decode_message(input)?.map(|(session_id, reply, _)| (session_id, reply)))
}

fn encode_message(session_id: u64, body: &impl Serialize, frames: &[Frame], output: &mut BytesMut) {
    let start = output.len();
    output.put_bytes(0, HEADER_BYTES);
    encoding::append_value(&mut output.writer(), body).expect("log messages must serialize");
    let body_length = output.len() - start - HEADER_BYTES;
    frames.iter().for_each(|frame| frame.encode(output));
    let frames_length = output.len() - start - HEADER_BYTES - body_length;
    let mut header = &mut output[start..];
    header.put_u32_le(body_length as u32);
    header.put_u32_le(frames_length as u32);
    header.put_u64_le(session_id);
}

/// Skips a message that this version cannot decode, so that the other sessions continue.
fn decode_message<T: DeserializeOwned>(
    input: &mut BytesMut,
) -> io::Result<Option<(u64, T, Vec<Frame>)>> {
    while let Some((session_id, body_end, length)) = find_complete_message(input)? {
        let body = match encoding::decode_value(&input[HEADER_BYTES..body_end]) {
            Ok(body) => body,
            Err(error) => {
                tracing::warn!(session_id, %error, "skipped a log message");
                input.advance(length);
                continue;
            }
        };
        input.advance(body_end);
        let mut encoded_frames = input.split_to(length - body_end).freeze();
        let mut frames = Vec::new();
        while !encoded_frames.is_empty() {
            frames.push(Frame::decode(&mut encoded_frames).map_err(io::Error::other)?);
        }
        return Ok(Some((session_id, body, frames)));
    }
    Ok(None)
}

/// Returns the first message's session ID, the end of its body, and its length.
fn find_complete_message(input: &mut BytesMut) -> io::Result<Option<(u64, usize, usize)>> {
    let Some(mut header) = input.get(..HEADER_BYTES) else {
        return Ok(None);
    };
    let body_end = HEADER_BYTES + header.get_u32_le() as usize;
    let length = body_end + header.get_u32_le() as usize;
    let session_id = header.get_u64_le();
    if length > MESSAGE_BYTES_MAX {
        return Err(io::Error::other(format!(
            "log message of {length} bytes exceeds the limit of {MESSAGE_BYTES_MAX}"
        )));
    }
    if input.len() < length {
        input.reserve(length - input.len());
        return Ok(None);
    }
    Ok(Some((session_id, body_end, length)))
}
