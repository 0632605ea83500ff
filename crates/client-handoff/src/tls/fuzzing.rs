//! The fuzz target of the record layer. It encrypts the input, so that it passes authentication.
//!
//! An input is a cipher suite, the size of each socket read, the size of each plaintext read, and
//! records. A record is a content type, a big-endian 16-bit length and the content.

use super::*;

/// The content type of bytes that are sent as they are.
const UNENCRYPTED: u8 = 1;

/// Alternates between `WouldBlock` and a short read.
struct FragmentedSocket<'a> {
    bytes: &'a [u8],
    fragment_length: u64,
    is_blocked: bool,
}

impl Read for FragmentedSocket<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.is_blocked = !self.is_blocked;
        if self.is_blocked {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        self.bytes.by_ref().take(self.fragment_length).read(buffer)
    }
}

/// Returns the client's bytes, and the application data that precedes its first alert or invalid record.
fn encrypt_records(mut input: &[u8], mut cipher: Cipher) -> (Vec<u8>, Vec<u8>) {
    let (mut stream, mut expected, mut is_open) = (Vec::new(), Vec::new(), true);
    while let [content_type, high, low, ref rest @ ..] = *input {
        let length = usize::from(u16::from_be_bytes([high, low]));
        let content;
        (content, input) = rest.split_at(length.min(rest.len()).min(RECORD_BYTES_MAX));
        if content_type == UNENCRYPTED {
            stream.extend(content);
            is_open &= content.is_empty();
            continue;
        }
        let start = stream.len();
        cipher.append_record(content_type, content, &mut stream);
        is_open &= stream.len() - start <= RECORD_BYTES_MAX;
        // Trailing zeros are padding.
        let mut plaintext = [content, &[content_type]].concat();
        while plaintext.pop_if(|byte| *byte == 0).is_some() {}
        match plaintext.pop() {
            Some(APPLICATION_DATA) if is_open => expected.extend(plaintext),
            Some(HANDSHAKE) if plaintext == KEY_UPDATE || plaintext == KEY_UPDATE_REQUEST => {
                cipher.update_key()
            }
            _ => is_open = false,
        }
    }
    (stream, expected)
}

fn read_to_end(session: &mut TlsSession, socket: &mut impl Read, buffer: &mut [u8]) -> Vec<u8> {
    let mut plaintext = Vec::new();
    loop {
        match session.read_plaintext(socket, buffer) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Ok(0) | Err(_) => return plaintext,
            Ok(byte_count) => plaintext.extend(&buffer[..byte_count]),
        }
    }
}

/// The server must read exactly the valid application data, and the client must decrypt its echo.
pub fn check_records(input: &[u8]) {
    let [
        suite_index,
        fragment_length,
        buffer_length,
        ref records @ ..,
    ] = *input
    else {
        return;
    };
    let suites = [
        (CipherSuite::Aes128Gcm, 32),
        (CipherSuite::Aes256Gcm, 48),
        (CipherSuite::Chacha20Poly1305, 32),
    ];
    let (suite, secret_length) = suites[usize::from(suite_index) % suites.len()];
    let build_secret = |byte| TrafficSecret {
        suite,
        secret: vec![byte; secret_length],
        sequence_number: 0,
    };
    let [mut server, mut client] = [[1, 2], [2, 1]].map(|bytes| {
        let [client, server] = bytes.map(build_secret);
        TlsSession::new(TlsSecrets { client, server })
    });
    let (stream, expected) = encrypt_records(records, Cipher::new(build_secret(1)));
    let mut socket = FragmentedSocket {
        bytes: &stream,
        fragment_length: 1 + u64::from(fragment_length).pow(2),
        is_blocked: false,
    };
    let buffer = &mut [0; 256][..=usize::from(buffer_length)];
    assert_eq!(read_to_end(&mut server, &mut socket, buffer), expected);

    let (mut echo, mut offset) = (Vec::new(), 0);
    while offset < expected.len() {
        offset += server
            .write_plaintext(&mut echo, &expected[offset..])
            .expect("a vector accepts every write");
    }
    assert_eq!(read_to_end(&mut client, &mut &echo[..], buffer), expected);
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let build_seed = |suite_index: u8| {
        let data = vec![
            7;
            if suite_index == 0 {
                PLAINTEXT_BYTES_MAX + 239
            } else {
                40
            }
        ];
        let mut seed = vec![suite_index, 16 - suite_index, 200];
        for (content_type, content) in [
            (APPLICATION_DATA, &data[..]),
            (HANDSHAKE, &KEY_UPDATE_REQUEST),
            (0, &[7, APPLICATION_DATA, 0]),
            (HANDSHAKE, &KEY_UPDATE),
            (UNENCRYPTED, &[]),
            (APPLICATION_DATA, &[]),
            (APPLICATION_DATA, &data),
            (ALERT, &CLOSE_NOTIFY),
        ] {
            seed.push(content_type);
            seed.extend((content.len() as u16).to_be_bytes());
            seed.extend(content);
        }
        seed
    };
    (0..16).map(build_seed).collect()
}
