//! The server's side of the TLS 1.3 record layer (RFC 8446, sections 4.6.3, 5 and 7), for a session
//! whose handshake another process completed.
//!
//! No TLS library can import such a session, and kernel TLS is often unavailable.

#[cfg(feature = "fuzzing")]
pub mod fuzzing;

use ring::{aead, hkdf};
use serde::{Deserialize, Serialize};
use std::{
    io::{self, Read, Write},
    ops::Range,
};

const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const PLAINTEXT_BYTES_MAX: usize = 1 << 14;
const RECORD_BYTES_MAX: usize = HEADER_BYTES + PLAINTEXT_BYTES_MAX + 256;
/// AES-GCM may encrypt 2^24.5 records under one key.
const RECORDS_PER_KEY_MAX: u64 = 1 << 23;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
const CLOSE_NOTIFY: [u8; 2] = [1, 0];
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
const KEY_UPDATE_REQUEST: [u8; 5] = [24, 0, 0, 1, 1];

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum CipherSuite {
    Aes128Gcm,
    Aes256Gcm,
    Chacha20Poly1305,
}

impl CipherSuite {
    fn get_algorithms(self) -> (&'static aead::Algorithm, hkdf::Algorithm) {
        match self {
            Self::Aes128Gcm => (&aead::AES_128_GCM, hkdf::HKDF_SHA256),
            Self::Aes256Gcm => (&aead::AES_256_GCM, hkdf::HKDF_SHA384),
            Self::Chacha20Poly1305 => (&aead::CHACHA20_POLY1305, hkdf::HKDF_SHA256),
        }
    }
}

/// The state of one direction.
#[derive(Serialize, Deserialize)]
pub struct TrafficSecret {
    pub suite: CipherSuite,
    pub secret: Vec<u8>,
    /// The number of the next record.
    pub sequence_number: u64,
}

#[derive(Serialize, Deserialize)]
pub struct TlsSecrets {
    pub client: TrafficSecret,
    pub server: TrafficSecret,
}

struct OutputLength(usize);

impl hkdf::KeyType for OutputLength {
    fn len(&self) -> usize {
        self.0
    }
}

impl TrafficSecret {
    pub fn derive_initialization_vector(&self) -> Vec<u8> {
        self.expand_label(b"iv", aead::NONCE_LEN)
    }

    /// `HKDF-Expand-Label` with an empty context.
    fn expand_label(&self, label: &[u8], length: usize) -> Vec<u8> {
        let header = [0, length as u8, (b"tls13 ".len() + label.len()) as u8];
        let info = [&header, &b"tls13 "[..], label, &[0]];
        let mut output = vec![0; length];
        hkdf::Prk::new_less_safe(self.suite.get_algorithms().1, &self.secret)
            .expand(&info, OutputLength(length))
            .and_then(|material| material.fill(&mut output))
            .expect("length must not exceed 255 hash outputs");
        output
    }
}

struct Cipher {
    state: TrafficSecret,
    key: aead::LessSafeKey,
    initialization_vector: Vec<u8>,
}

impl Cipher {
    fn new(state: TrafficSecret) -> Self {
        let (algorithm, _) = state.suite.get_algorithms();
        let key = state.expand_label(b"key", algorithm.key_len());
        let key = aead::UnboundKey::new(algorithm, &key).expect("key must have key_len bytes");
        Self {
            key: aead::LessSafeKey::new(key),
            initialization_vector: state.derive_initialization_vector(),
            state,
        }
    }

    fn update_key(&mut self) {
        *self = Self::new(TrafficSecret {
            suite: self.state.suite,
            secret: self
                .state
                .expand_label(b"traffic upd", self.state.secret.len()),
            sequence_number: 0,
        });
    }

    fn take_nonce(&mut self) -> aead::Nonce {
        let mut nonce = [0; aead::NONCE_LEN];
        nonce[4..].copy_from_slice(&self.state.sequence_number.to_be_bytes());
        self.state.sequence_number += 1;
        for (byte, mask) in nonce.iter_mut().zip(&self.initialization_vector) {
            *byte ^= mask;
        }
        aead::Nonce::assume_unique_for_key(nonce)
    }

    fn append_record(&mut self, content_type: u8, content: &[u8], output: &mut Vec<u8>) {
        let [high, low] = ((content.len() + 1 + TAG_BYTES) as u16).to_be_bytes();
        let header = [APPLICATION_DATA, 3, 3, high, low];
        output.extend(header);
        let start = output.len();
        output.extend_from_slice(content);
        output.push(content_type);
        let nonce = self.take_nonce();
        let tag = self
            .key
            .seal_in_place_separate_tag(nonce, aead::Aad::from(header), &mut output[start..])
            .expect("content must fit one record");
        output.extend_from_slice(tag.as_ref());
    }

    /// Decrypts in place, and returns the content's type and length.
    fn open_record(&mut self, record: &mut [u8]) -> io::Result<(u8, usize)> {
        let (header, body) = record.split_at_mut(HEADER_BYTES);
        let nonce = self.take_nonce();
        let plaintext = self
            .key
            .open_in_place(nonce, aead::Aad::from(header), body)
            .map_err(|_| create_protocol_error("a TLS record failed authentication"))?;
        let length = plaintext
            .iter()
            .rposition(|byte| *byte != 0)
            .ok_or_else(|| create_protocol_error("a TLS record has no content type"))?;
        Ok((plaintext[length], length))
    }
}

fn create_protocol_error(message: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

/// Works on a non-blocking socket. After an error other than `WouldBlock`, drop the connection.
pub struct TlsSession {
    client: Cipher,
    server: Cipher,
    input: Box<[u8]>,
    /// The parts of `input` that are decrypted but unread, and received but not decrypted.
    plaintext: Range<usize>,
    ciphertext: Range<usize>,
    is_input_closed: bool,
    is_key_update_requested: bool,
    output: Vec<u8>,
    /// How many of the caller's bytes `output` holds.
    pending_byte_count: usize,
}

impl TlsSession {
    pub fn new(secrets: TlsSecrets) -> Self {
        Self {
            client: Cipher::new(secrets.client),
            server: Cipher::new(secrets.server),
            input: vec![0; 2 * RECORD_BYTES_MAX].into(),
            plaintext: 0..0,
            ciphertext: 0..0,
            is_input_closed: false,
            is_key_update_requested: false,
            output: Vec::new(),
            pending_byte_count: 0,
        }
    }

    /// Returns 0 at the end of the stream.
    pub fn read_plaintext(
        &mut self,
        socket: &mut impl Read,
        buffer: &mut [u8],
    ) -> io::Result<usize> {
        while self.plaintext.is_empty() && !self.is_input_closed {
            match self.find_record_length()? {
                Some(length) => self.process_record(length)?,
                None => self.receive_ciphertext(socket)?,
            }
        }
        let byte_count = (&self.input[self.plaintext.clone()]).read(buffer)?;
        self.plaintext.start += byte_count;
        Ok(byte_count)
    }

    /// Returns `None` unless a whole record has arrived.
    fn find_record_length(&self) -> io::Result<Option<usize>> {
        let [_, _, _, high, low, ..] = self.input[self.ciphertext.clone()] else {
            return Ok(None);
        };
        let length = HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]));
        if length > RECORD_BYTES_MAX {
            return Err(create_protocol_error("a TLS record is too long"));
        }
        Ok((length <= self.ciphertext.len()).then_some(length))
    }

    fn receive_ciphertext(&mut self, socket: &mut impl Read) -> io::Result<()> {
        self.input.copy_within(self.ciphertext.clone(), 0);
        self.ciphertext = 0..self.ciphertext.len();
        let byte_count = socket.read(&mut self.input[self.ciphertext.end..])?;
        self.ciphertext.end += byte_count;
        self.is_input_closed = byte_count == 0;
        Ok(())
    }

    fn process_record(&mut self, length: usize) -> io::Result<()> {
        let start = self.ciphertext.start;
        let record = &mut self.input[start..start + length];
        let (content_type, content_length) = self.client.open_record(record)?;
        self.ciphertext.start += length;
        let range = start + HEADER_BYTES..start + HEADER_BYTES + content_length;
        let content = &self.input[range.clone()];
        match content_type {
            APPLICATION_DATA => self.plaintext = range,
            ALERT => self.is_input_closed = true,
            HANDSHAKE if content == KEY_UPDATE || content == KEY_UPDATE_REQUEST => {
                self.is_key_update_requested |= content == KEY_UPDATE_REQUEST;
                self.client.update_key();
            }
            _ => return Err(create_protocol_error("a TLS record has unexpected content")),
        }
        Ok(())
    }

    /// After `WouldBlock`, the next call must pass data that starts with the same bytes.
    pub fn write_plaintext(&mut self, socket: &mut impl Write, data: &[u8]) -> io::Result<usize> {
        if self.output.is_empty() {
            if std::mem::take(&mut self.is_key_update_requested)
                || self.server.state.sequence_number >= RECORDS_PER_KEY_MAX
            {
                self.server
                    .append_record(HANDSHAKE, &KEY_UPDATE, &mut self.output);
                self.server.update_key();
            }
            let content = &data[..data.len().min(PLAINTEXT_BYTES_MAX)];
            self.server
                .append_record(APPLICATION_DATA, content, &mut self.output);
            self.pending_byte_count = content.len();
        }
        self.flush_output(socket)?;
        Ok(self.pending_byte_count)
    }

    /// Tells the client that the stream is complete.
    pub fn send_close_notify(&mut self, socket: &mut impl Write) -> io::Result<()> {
        self.server
            .append_record(ALERT, &CLOSE_NOTIFY, &mut self.output);
        self.flush_output(socket)
    }

    fn flush_output(&mut self, socket: &mut impl Write) -> io::Result<()> {
        while !self.output.is_empty() {
            match socket.write(&self.output)? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                byte_count => self.output.drain(..byte_count),
            };
        }
        Ok(())
    }
}
