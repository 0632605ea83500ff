//! The frames in which a relay passes on its client's TCP timestamps.

use read_protocol::{RelayDecoder, TcpTimestamp, encode_relay_header};

/// The result does not depend on how the stream is split.
pub fn check_stream(input: &[u8]) {
    let [whole, split] = [input.len().max(1), 5].map(|part_length| {
        let (mut decoder, mut payload) = (RelayDecoder::default(), Vec::new());
        for part in input.to_vec().chunks_mut(part_length) {
            let length = decoder.remove_headers(part);
            payload.extend_from_slice(&part[..length]);
        }
        (payload, decoder.get_timestamp())
    });
    assert_eq!(whole, split);
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let (ticks, is_accepted) = (77, true);
    let header = encode_relay_header(4, Some(TcpTimestamp { ticks, is_accepted }));
    vec![[&header[..], b"body", &encode_relay_header(1, None), b"x"].concat()]
}
