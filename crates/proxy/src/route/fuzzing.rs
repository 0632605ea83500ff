//! The fuzz target of a startup message's route, for the crate `fuzz`.

use super::{HEADER_BYTES, Route, extract_route};

/// The input is a message without its header. The message for PostgreSQL has a correct length, and
/// starts with the role.
pub fn check_startup(input: &[u8]) {
    let packet = [&[0; HEADER_BYTES], input].concat();
    for host_route in [None, Some(Route::new("shop".into(), "main".into()))] {
        if let Ok((route, message)) = extract_route(&packet, host_route) {
            assert_eq!(message[..4], (message.len() as u32).to_be_bytes());
            assert!(message[HEADER_BYTES..].starts_with(b"user\0"));
            assert!(route.time.is_none() || message[HEADER_BYTES..].starts_with(b"user\0owner\0"));
        }
    }
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let texts = [
        "user\0owner.shop.main~2027-01-06T14:05:09_12Z\0database\0app\0\0",
        "user\0a.b.shop.main~pooled\0\0",
        "user\0owner\0options\0-c bunting.route=shop.main~replica\0\0",
    ];
    texts.map(Vec::from).into()
}
