//! SCRAM-SHA-256 (RFC 5802) without channel binding, which the proxy's TLS session rules out. No I/O.
//!
//! A client's proof reveals its key, with which the pool logs in to PostgreSQL. The libraries that
//! implement the exchange need a password instead.

use aws_lc_rs::{constant_time, digest, hmac};
use base64::prelude::{BASE64_STANDARD, Engine};

pub const MECHANISM: &str = "SCRAM-SHA-256";

pub type Key = [u8; digest::SHA256_OUTPUT_LEN];

fn sign_message(key: &[u8], message: &str) -> hmac::Tag {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message.as_bytes())
}

/// Turns a client's key into its proof, and the proof back into the key.
fn apply_signature(bytes: &Key, stored_key: &[u8], transcript: &str) -> Key {
    let signature = sign_message(stored_key, transcript);
    std::array::from_fn(|index| bytes[index] ^ signature.as_ref()[index])
}

fn decode_key(text: &str) -> Option<Key> {
    BASE64_STANDARD.decode(text).ok()?.try_into().ok()
}

fn find_attribute<'a>(message: &'a str, prefix: &str) -> Option<&'a str> {
    message.split(',').find_map(|it| it.strip_prefix(prefix))
}

fn generate_nonce() -> String {
    BASE64_STANDARD.encode(rand::random::<[u8; 18]>())
}

pub struct ServerExchange {
    /// `server-first-message`.
    pub challenge: String,
    transcript: String,
    /// How `client-final-message` must start.
    expected_prefix: String,
    stored_key: Key,
    server_key: Key,
}

impl ServerExchange {
    /// `verifier` has the form of `pg_authid.rolpassword`. Returns `None` if either text is malformed.
    pub fn start(verifier: &str, client_first: &str) -> Option<Self> {
        let fields = Vec::from_iter(verifier.split(['$', ':']));
        let [MECHANISM, iteration_count, salt, stored_key, server_key] = fields[..] else {
            return None;
        };
        let (header @ ("n,," | "y,,"), bare) = client_first.split_at_checked(3)? else {
            return None;
        };
        let nonce = format!("r={}{}", find_attribute(bare, "r=")?, generate_nonce());
        let challenge = format!("{nonce},s={salt},i={iteration_count}");
        Some(Self {
            transcript: format!("{bare},{challenge}"),
            challenge,
            expected_prefix: format!("c={},{nonce},", BASE64_STANDARD.encode(header)),
            stored_key: decode_key(stored_key)?,
            server_key: decode_key(server_key)?,
        })
    }

    /// Returns the client's key and `server-final-message`, or `None` for a wrong password.
    pub fn verify_proof(&self, client_final: &str) -> Option<(Key, String)> {
        let (signed, proof) = client_final.rsplit_once(",p=")?;
        client_final.strip_prefix(&self.expected_prefix)?;
        let transcript = format!("{},{signed}", self.transcript);
        let client_key = apply_signature(&decode_key(proof)?, &self.stored_key, &transcript);
        let hash = digest::digest(&digest::SHA256, &client_key);
        constant_time::verify_slices_are_equal(hash.as_ref(), &self.stored_key).ok()?;
        let signature = BASE64_STANDARD.encode(sign_message(&self.server_key, &transcript));
        Some((client_key, format!("v={signature}")))
    }
}

pub fn format_client_first() -> String {
    format!("n,,n=,r={}", generate_nonce())
}

/// Returns `None` if `challenge` is malformed.
pub fn format_client_final(
    client_key: &Key,
    client_first: &str,
    challenge: &str,
) -> Option<String> {
    let signed = format!("c=biws,r={}", find_attribute(challenge, "r=")?);
    let transcript = format!("{},{challenge},{signed}", client_first.strip_prefix("n,,")?);
    let stored_key = digest::digest(&digest::SHA256, client_key);
    let proof = apply_signature(client_key, stored_key.as_ref(), &transcript);
    Some(format!("{signed},p={}", BASE64_STANDARD.encode(proof)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};

    #[test]
    fn only_the_right_password_reveals_a_key_that_logs_in() {
        let verifier = postgres_protocol::password::scram_sha_256(b"secret");
        let log_in = |password: &[u8]| {
            let mut client = ScramSha256::new(password, ChannelBinding::unrequested());
            let first = str::from_utf8(client.message()).unwrap();
            let (server, other) = [(); 2]
                .map(|()| ServerExchange::start(&verifier, first).unwrap())
                .into();
            client.update(server.challenge.as_bytes()).unwrap();
            let proof = str::from_utf8(client.message()).unwrap();
            assert!(
                other.verify_proof(proof).is_none(),
                "a proof must not be replayable"
            );
            let (key, signature) = server.verify_proof(proof)?;
            client.finish(signature.as_bytes()).unwrap();
            Some(key)
        };
        assert_eq!(log_in(b"wrong"), None);
        let (key, first) = (log_in(b"secret").unwrap(), format_client_first());
        let server = ServerExchange::start(&verifier, &first).unwrap();
        let proof = format_client_final(&key, &first, &server.challenge).unwrap();
        assert!(server.verify_proof(&proof).is_some());
    }
}
