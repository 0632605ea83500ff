//! The encoding of the stream between a log client and a log node.
//!
//! Sessions share a stream. Requests are answered in order, and a reply repeats its request's session
//! ID. A message's *head* is that ID (8, little-endian), its first frame's header if it has frames,
//! and its body. A session's heads differ in few bytes, so both ends keep recent ones in numbered
//! slots, and a head is sent as a patch of the previous one with the same session and length.
//!
//! On the wire: a `Prefix` in postcard, the head or its patch, and the rest of the encoded frames.

use crate::{
    encoding,
    traffic::{PeerZone, TrafficCounters, TrafficKind},
};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use log_protocol::{Command, Reply, Request};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{collections::HashMap, io};
use types::{FRAME_HEADER_BYTES, FRAME_PAYLOAD_BYTES_MAX, Frame};

const MESSAGE_BYTES_MAX: usize = 2 * FRAME_PAYLOAD_BYTES_MAX;
const PREFIX_BYTES_MAX: usize = 15;
/// A writer uses about four slots. They are reused in the order of their allocation.
const SLOT_COUNT: usize = 4096;
/// A longer head, such as one with a spec, does not repeat, and leaves its slot unchanged.
const SLOT_BYTES_MAX: usize = 320;
/// A patch is a sequence of runs. A run's first byte has the number of unchanged bytes in its upper
/// bits, and in these lower bits the number of replacement bytes that follow.
const RUN_LENGTH_BITS: u32 = 3;
const RUN_LENGTH_MAX: usize = (1 << RUN_LENGTH_BITS) - 1;
const RUN_SKIP_MAX: usize = u8::MAX as usize >> RUN_LENGTH_BITS;

#[derive(Serialize, Deserialize)]
struct Prefix {
    /// Twice the slot's index, plus one if the head is a patch.
    slot_code: u16,
    head_length: u32,
    /// Includes the header that is in the head.
    frames_length: u32,
}

/// A session ID and the length of a head.
type SlotKey = (u64, usize);

/// One direction of one stream. All of its output must reach one [`StreamDecoder`], in order.
pub struct StreamEncoder {
    slots: Vec<(SlotKey, Vec<u8>)>,
    slot_indexes: HashMap<SlotKey, usize>,
    next_slot_index: usize,
    head: Vec<u8>,
    patch: Vec<u8>,
    traffic: TrafficCounters,
}

impl StreamEncoder {
    pub fn new(zone: PeerZone) -> Self {
        Self {
            slots: Vec::new(),
            slot_indexes: HashMap::new(),
            next_slot_index: 0,
            head: Vec::new(),
            patch: Vec::new(),
            traffic: TrafficCounters::new(zone),
        }
    }

    pub fn encode_request(&mut self, session_id: u64, mut request: Request, output: &mut BytesMut) {
        let frames = match &mut request.command {
            Command::Append { frames, .. } => std::mem::take(frames),
            _ => Vec::new(),
        };
        self.encode_message(session_id, &request, &frames, output);
    }

    pub fn encode_reply(&mut self, session_id: u64, reply: &Reply, output: &mut BytesMut) {
        self.encode_message(session_id, reply, &[], output);
    }

    fn encode_message(
        &mut self,
        session_id: u64,
        body: &impl Serialize,
        frames: &[Frame],
        output: &mut BytesMut,
    ) {
        self.head.clear();
        self.head.put_u64_le(session_id);
        if let Some(first) = frames.first() {
            self.head.put_slice(&first.encode_header());
        }
        encoding::append_value(&mut self.head, body).expect("log messages must serialize");
        let (slot_index, is_patch) = self.store_head(session_id);
        let head = if is_patch { &self.patch } else { &self.head };
        let prefix = Prefix {
            slot_code: (2 * slot_index + usize::from(is_patch)) as u16,
            head_length: head.len() as u32,
            frames_length: frames.iter().map(Frame::get_encoded_length).sum::<usize>() as u32,
        };
        let (start, mut buffer) = (output.len(), [0; PREFIX_BYTES_MAX]);
        output.put_slice(postcard::to_slice(&prefix, &mut buffer).expect("the prefix must fit"));
        output.put_slice(head);
        if let Some((first, others)) = frames.split_first() {
            first.encode_payload(output);
            others.iter().for_each(|frame| frame.encode(output));
        }
        self.traffic
            .record_bytes(TrafficKind::Replication, output.len() - start);
    }

    /// Copies `head` to a slot. Returns its index, and whether `patch` describes the slot's change.
    fn store_head(&mut self, session_id: u64) -> (usize, bool) {
        let key = (session_id, self.head.len());
        if self.head.len() > SLOT_BYTES_MAX {
            return (0, false);
        }
        if let Some(&index) = self.slot_indexes.get(&key) {
            let (_, previous) = &mut self.slots[index];
            build_patch(previous, &self.head, &mut self.patch);
            previous.copy_from_slice(&self.head);
            return (index, true);
        }
        let index = self.next_slot_index;
        self.next_slot_index = (index + 1) % SLOT_COUNT;
        let slot = (key, self.head.clone());
        match self.slots.get_mut(index) {
            Some(oldest) => {
                self.slot_indexes.remove(&std::mem::replace(oldest, slot).0);
            }
            None => self.slots.push(slot),
        }
        self.slot_indexes.insert(key, index);
        (index, false)
    }
}

/// `previous` and `current` must have the same length.
fn build_patch(previous: &[u8], current: &[u8], patch: &mut Vec<u8>) {
    patch.clear();
    let iter_pairs = |offset: usize| previous[offset..].iter().zip(&current[offset..]);
    let mut offset = 0;
    while let Some(mut skip) = iter_pairs(offset).position(|(old, new)| old != new) {
        offset += skip;
        while skip > RUN_SKIP_MAX {
            patch.push((RUN_SKIP_MAX << RUN_LENGTH_BITS) as u8);
            skip -= RUN_SKIP_MAX;
        }
        let changed = iter_pairs(offset).take_while(|(old, new)| old != new);
        let length = changed.take(RUN_LENGTH_MAX).count();
        patch.push((skip << RUN_LENGTH_BITS | length) as u8);
        patch.put_slice(&current[offset..offset + length]);
        offset += length;
    }
}

fn apply_patch(mut target: &mut [u8], mut patch: &[u8]) -> Option<()> {
    while let Some(&run) = patch.split_off_first() {
        let length = usize::from(run) & RUN_LENGTH_MAX;
        target.split_off_mut(..usize::from(run >> RUN_LENGTH_BITS))?;
        target
            .split_off_mut(..length)?
            .copy_from_slice(patch.split_off(..length)?);
    }
    Some(())
}

/// After an error, the stream must be closed.
#[derive(Default)]
pub struct StreamDecoder {
    slots: Vec<Vec<u8>>,
}

impl StreamDecoder {
    /// Removes one request from `input` if it is complete. Its frames are verified, and share the
    /// allocation of `input`.
    pub fn decode_request(&mut self, input: &mut BytesMut) -> io::Result<Option<(u64, Request)>> {
        let Some((session_id, mut request, decoded_frames)) =
            self.decode_message::<Request>(input)?
        else {
            return Ok(None);
        };
        if let Command::Append { frames, .. } = &mut request.command {
            *frames = decoded_frames;
        }
        Ok(Some((session_id, request)))
    }

    /// Removes one reply from `input` if it is complete.
    pub fn decode_reply(&mut self, input: &mut BytesMut) -> io::Result<Option<(u64, Reply)>> {
        let message = self.decode_message(input)?;
        Ok(message.map(|(session_id, reply, _)| (session_id, reply)))
    }

    /// Skips a message that this version cannot decode, so that the other sessions continue.
    fn decode_message<T: DeserializeOwned>(
        &mut self,
        input: &mut BytesMut,
    ) -> io::Result<Option<(u64, T, Vec<Frame>)>> {
        while let Some((prefix, mut message)) = take_complete_message(input)? {
            let sent_head = message.split_to(prefix.head_length as usize);
            let build_error = || io::Error::other("a log message has an invalid head");
            let head = self.restore_head(prefix.slot_code, &sent_head);
            let (session_id, mut body) = head
                .and_then(<[u8]>::split_first_chunk)
                .ok_or_else(build_error)?;
            let session_id = u64::from_le_bytes(*session_id);
            let mut frames = Vec::new();
            if prefix.frames_length > 0 {
                let header;
                (header, body) = body.split_first_chunk().ok_or_else(build_error)?;
                frames.push(Frame::decode_payload(header, &mut message).map_err(io::Error::other)?);
            }
            while !message.is_empty() {
                frames.push(Frame::decode(&mut message).map_err(io::Error::other)?);
            }
            match encoding::decode_value(body) {
                Ok(body) => return Ok(Some((session_id, body, frames))),
                Err(error) => tracing::warn!(session_id, %error, "skipped a log message"),
            }
        }
        Ok(None)
    }

    fn restore_head<'a>(&'a mut self, slot_code: u16, sent_head: &'a [u8]) -> Option<&'a [u8]> {
        let (index, is_patch) = (usize::from(slot_code / 2), slot_code % 2 == 1);
        if is_patch {
            let head = self.slots.get_mut(index)?;
            apply_patch(head, sent_head)?;
            return Some(head);
        }
        if sent_head.len() <= SLOT_BYTES_MAX {
            if index == self.slots.len() && index < SLOT_COUNT {
                self.slots.push(Vec::new());
            }
            *self.slots.get_mut(index)? = sent_head.to_vec();
        }
        Some(sent_head)
    }
}

/// Returns the first message's prefix and the bytes after it.
fn take_complete_message(input: &mut BytesMut) -> io::Result<Option<(Prefix, Bytes)>> {
    let (prefix, available) = match postcard::take_from_bytes::<Prefix>(input) {
        Ok((prefix, rest)) => (prefix, rest.len()),
        Err(postcard::Error::DeserializeUnexpectedEnd) => return Ok(None),
        Err(error) => return Err(io::Error::other(error)),
    };
    let length = prefix.head_length as usize
        + (prefix.frames_length as usize).saturating_sub(FRAME_HEADER_BYTES);
    if length > MESSAGE_BYTES_MAX {
        return Err(io::Error::other(format!(
            "log message of {length} bytes exceeds the limit of {MESSAGE_BYTES_MAX}"
        )));
    }
    if available < length {
        input.reserve(length - available);
        return Ok(None);
    }
    input.advance(input.len() - available);
    Ok(Some((prefix, input.split_to(length).freeze())))
}
