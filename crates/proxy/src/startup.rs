//! The packets with which a PostgreSQL client opens a connection.

use crate::refusal::Refusal;
use bytes::Bytes;
use rpc::ingress::STARTUP_PACKET_BYTES_MAX;
use std::ops::RangeInclusive;
use tokio::io::{AsyncRead, AsyncReadExt};

const CANCEL_CODE: u32 = 1234 << 16 | 5678;
const TLS_CODE: u32 = 1234 << 16 | 5679;
const GSS_CODE: u32 = 1234 << 16 | 5680;
/// The key has 4 bytes in protocol 3.0, and up to 256 in 3.2.
const CANCEL_PACKET_BYTES: RangeInclusive<u32> = 16..=12 + 256;

/// The first byte of a TLS handshake. As that of a packet, it would give an invalid length.
pub const TLS_HANDSHAKE_TYPE: u8 = 22;
pub const ALPN_PROTOCOL: &[u8] = b"postgresql";

#[derive(Debug, PartialEq, Eq)]
pub enum Packet {
    TlsRequest,
    GssRequest,
    Cancel { backend_pid: u32, bytes: Bytes },
    Startup { bytes: Bytes },
}

/// Reads exactly one packet, so no cleartext that follows it can enter a later TLS session.
pub async fn read_packet(input: &mut (impl AsyncRead + Unpin)) -> Result<Packet, Refusal> {
    let length = input.read_u32().await?;
    if !(8..=STARTUP_PACKET_BYTES_MAX).contains(&(length as usize)) {
        return Err(Refusal::protocol_violation(format!(
            "startup packet length {length} is not between 8 and {STARTUP_PACKET_BYTES_MAX}"
        )));
    }
    let mut bytes = vec![0; length as usize];
    bytes[..4].copy_from_slice(&length.to_be_bytes());
    input.read_exact(&mut bytes[4..]).await?;
    let bytes = Bytes::from(bytes);
    let get_word = |index: usize| u32::from_be_bytes(bytes.as_chunks().0[index]);
    match get_word(1) {
        TLS_CODE => Ok(Packet::TlsRequest),
        GSS_CODE => Ok(Packet::GssRequest),
        CANCEL_CODE if CANCEL_PACKET_BYTES.contains(&length) => Ok(Packet::Cancel {
            backend_pid: get_word(2),
            bytes,
        }),
        version if version >> 16 == 3 => Ok(Packet::Startup { bytes }),
        version => Err(Refusal::protocol_violation(format!(
            "unsupported protocol version {}.{}",
            version >> 16,
            version & 0xffff
        ))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn refuses_oversized_and_unknown_packets() {
        for packet in [
            &b"GET / HTTP/1.1"[..],
            b"\0\0\0\x08\0\x02\0\0",
            b"\0\0\0\x04",
        ] {
            assert!(read_packet(&mut { packet }).await.is_err());
        }
        let packet = read_packet(&mut &b"\0\0\0\x08\x04\xd2\x16\x2f"[..]).await;
        assert_eq!(packet, Ok(Packet::TlsRequest));
    }
}
