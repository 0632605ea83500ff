//! Frames on a blocking socket: a length, a body, and an AES-256-GCM tag or, on loopback, a CRC-32C.

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};
use rustix::net::{
    RecvFlags, SendFlags,
    sockopt::{Timeout, set_socket_timeout},
};
use serde::{Deserialize, Serialize};
use std::{io, ops::Range, os::fd::OwnedFd, time::Duration};

const LENGTH_BYTES: usize = size_of::<u32>();
/// Of each direction, and below the limit for one AES-GCM key in RFC 8446. The host then opens
/// a new channel.
const ENCRYPTED_BYTES_MAX: u64 = 64 << 30;

/// Random, and used for one channel only.
#[derive(Clone, Serialize, Deserialize)]
pub struct ChannelKey(pub [u8; 32]);

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Requests,
    Replies,
}

/// A frame's nonce is its direction and its offset in that direction's stream, so none repeats, and a
/// frame that is replayed, reordered or reflected fails its check.
struct Cipher {
    key: LessSafeKey,
    /// Indexed by `Direction`.
    offsets: [u64; 2],
}

impl Cipher {
    fn take_nonce(&mut self, direction: Direction, frame_length: usize) -> io::Result<Nonce> {
        let (offset, mut nonce) = (&mut self.offsets[direction as usize], [0; NONCE_LEN]);
        nonce[0] = direction as u8;
        nonce[4..].copy_from_slice(&offset.to_le_bytes());
        *offset += frame_length as u64;
        (*offset <= ENCRYPTED_BYTES_MAX)
            .then(|| Nonce::assume_unique_for_key(nonce))
            .ok_or_else(|| io::Error::other("the channel has reached ENCRYPTED_BYTES_MAX"))
    }
}

pub(crate) struct Link {
    pub socket: OwnedFd,
    cipher: Option<Cipher>,
    output_direction: Direction,
    output: Vec<u8>,
    /// Has room for the largest frame.
    input: Vec<u8>,
    unread: Range<usize>,
}

impl Link {
    pub fn new(
        socket: OwnedFd,
        key: Option<&ChannelKey>,
        output_direction: Direction,
        input_body_bytes_max: usize,
    ) -> io::Result<Self> {
        rustix::io::ioctl_fionbio(&socket, false)?;
        let cipher = key.map(|key| Cipher {
            key: LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key.0).expect("32 bytes fit")),
            offsets: [0; 2],
        });
        Ok(Self {
            socket,
            cipher,
            output_direction,
            output: Vec::new(),
            input: vec![0; LENGTH_BYTES + input_body_bytes_max + MAX_TAG_LEN],
            unread: 0..0,
        })
    }

    pub fn set_timeout(&self, timeout: Duration) -> io::Result<()> {
        set_socket_timeout(&self.socket, Timeout::Recv, Some(timeout))?;
        Ok(set_socket_timeout(
            &self.socket,
            Timeout::Send,
            Some(timeout),
        )?)
    }

    /// Returns the buffer to which the caller appends the next frame's body.
    pub fn begin_frame(&mut self) -> &mut Vec<u8> {
        self.output.clear();
        self.output.extend([0; LENGTH_BYTES]);
        &mut self.output
    }

    /// Returns the frame's length.
    pub fn send_frame(&mut self, flags: SendFlags) -> io::Result<usize> {
        let body = &mut self.output[LENGTH_BYTES..];
        if let Some(cipher) = &mut self.cipher {
            let nonce = cipher.take_nonce(self.output_direction, body.len() + MAX_TAG_LEN)?;
            let tag = cipher
                .key
                .seal_in_place_separate_tag(nonce, Aad::empty(), body);
            let tag = tag.expect("a frame is shorter than AES-GCM's limit");
            self.output.extend_from_slice(tag.as_ref());
        } else {
            let checksum = crc_fast::crc32_iscsi(body);
            self.output.extend(checksum.to_le_bytes());
        }
        let length = (self.output.len() - LENGTH_BYTES) as u32;
        self.output[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
        let mut unsent = &self.output[..];
        while !unsent.is_empty() {
            let send = || rustix::net::send(&self.socket, unsent, flags | SendFlags::NOSIGNAL);
            unsent = &unsent[rustix::io::retry_on_intr(send)?..];
        }
        Ok(self.output.len())
    }

    /// Returns the next frame's body. After `WouldBlock` or `Interrupted`, a later call continues.
    pub fn receive_frame(&mut self, flags: RecvFlags) -> io::Result<&[u8]> {
        let length = loop {
            if let Some((length, rest)) = self.input[self.unread.clone()].split_first_chunk() {
                let length = u32::from_le_bytes(*length) as usize;
                if length > self.input.len() - LENGTH_BYTES {
                    return Err(io::Error::other(format!("a frame has {length} bytes")));
                } else if length <= rest.len() {
                    break length;
                }
            }
            self.input.copy_within(self.unread.clone(), 0);
            self.unread = 0..self.unread.len();
            match rustix::net::recv(&self.socket, &mut self.input[self.unread.end..], flags)? {
                (0, _) => return Err(io::ErrorKind::UnexpectedEof.into()),
                (byte_count, _) => self.unread.end += byte_count,
            }
        };
        let frame = &mut self.input[self.unread.start + LENGTH_BYTES..][..length];
        self.unread.start += LENGTH_BYTES + length;
        let body = if let Some(cipher) = &mut self.cipher {
            let direction = match self.output_direction {
                Direction::Requests => Direction::Replies,
                Direction::Replies => Direction::Requests,
            };
            let nonce = cipher.take_nonce(direction, length)?;
            let body = cipher.key.open_in_place(nonce, Aad::empty(), frame);
            body.ok().map(|body| &*body)
        } else {
            let parts = frame.split_last_chunk();
            parts.and_then(|(body, checksum)| {
                (crc_fast::crc32_iscsi(body) == u32::from_le_bytes(*checksum)).then_some(body)
            })
        };
        body.ok_or_else(|| io::Error::other("a frame has a wrong tag or checksum"))
    }
}
