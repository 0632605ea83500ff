//! A pooled client's startup message and password exchange.

use super::{
    scram::{self, MECHANISM, ServerExchange},
    wire::{self, ErrorBody, PROTOCOL_VERSION, read_short_message, write_message},
};
use bytes::Bytes;
use pool_protocol::MessageReader;
use rpc::Stream;

/// The length precedes it, and the parameters follow it.
const VERSION_RANGE: std::ops::Range<usize> = 4..8;
const PROTOCOL_OPTION_PREFIX: &[u8] = b"_pq_.";
const FALSE_VALUES: [&[u8]; 4] = [b"false", b"off", b"no", b"0"];

/// What a startup message asks for.
#[derive(Debug, PartialEq, Eq)]
pub struct Login {
    pub role: String,
    pub database: String,
    pub is_replication: bool,
    /// The settings, and `options`.
    pub parameters: Vec<(Bytes, Bytes)>,
    /// The body of `NegotiateProtocolVersion`, if the client asks for more than protocol 3.0.
    negotiation: Option<Vec<u8>>,
}

impl Login {
    /// Returns `None` without a role, or for names that are not UTF-8.
    pub fn from_startup(packet: &[u8]) -> Option<Self> {
        let fields = Vec::from_iter(packet.get(VERSION_RANGE.end..)?.split(|byte| *byte == 0));
        let pairs = (fields.as_chunks::<2>().0.iter()).take_while(|[name, _]| !name.is_empty());
        let (options, mut pairs): (Vec<[&[u8]; 2]>, Vec<_>) =
            pairs.partition(|[name, _]| name.starts_with(PROTOCOL_OPTION_PREFIX));
        let mut take_value = |name: &str| {
            let [_, value] = pairs
                .extract_if(.., |[key, _]| *key == name.as_bytes())
                .last()?;
            Some(value).filter(|value| !value.is_empty())
        };
        let decode = |bytes: &[u8]| String::from_utf8(bytes.to_vec()).ok();
        let (role, version) = (take_value("user")?, PROTOCOL_VERSION.to_be_bytes());
        Some(Self {
            role: decode(role)?,
            database: decode(take_value("database").unwrap_or(role))?,
            is_replication: take_value("replication")
                .is_some_and(|value| !FALSE_VALUES.iter().any(|it| it.eq_ignore_ascii_case(value))),
            parameters: Vec::from_iter(
                pairs.iter().map(|it| it.map(Bytes::copy_from_slice).into()),
            ),
            negotiation: (packet[VERSION_RANGE] != version || !options.is_empty()).then(|| {
                let names = options.iter().flat_map(|[name, _]| name.iter().chain(&[0]));
                let count = (options.len() as u32).to_be_bytes();
                version.iter().chain(&count).chain(names).copied().collect()
            }),
        })
    }

    /// Returns the client's key. `AuthenticationOk` is not sent yet.
    pub async fn authenticate_client(
        &self,
        client: &mut Stream,
        reader: &mut MessageReader,
        verifier: &str,
    ) -> Result<scram::Key, ErrorBody> {
        if let Some(body) = &self.negotiation {
            write_message(client, b'v', &[body]).await?;
        }
        let refuse_message = || ErrorBody::new_fatal("08P01", "malformed SCRAM message");
        let mut exchange_messages = async |request: &[&[u8]]| {
            write_message(client, b'R', request).await?;
            match read_short_message(client, reader).await? {
                (b'p', body) => Ok(body),
                _ => Err(refuse_message()),
            }
        };
        let offer = [&wire::AUTHENTICATION_SASL, MECHANISM.as_bytes(), b"\0\0"];
        let response = exchange_messages(&offer).await?;
        let exchange = match response.strip_prefix(MECHANISM.as_bytes()) {
            // The mechanism's terminator and a length precede the text.
            Some([0, _, _, _, _, text @ ..]) => str::from_utf8(text).ok(),
            _ => None,
        };
        let exchange = exchange.and_then(|text| ServerExchange::start(verifier, text));
        let exchange = exchange.ok_or_else(refuse_message)?;
        let challenge = [
            &wire::AUTHENTICATION_SASL_CONTINUE,
            exchange.challenge.as_bytes(),
        ];
        let proof = exchange_messages(&challenge).await?;
        let Some((client_key, signature)) = exchange.verify_proof(&String::from_utf8_lossy(&proof))
        else {
            let message = format!("password authentication failed for user \"{}\"", self.role);
            return Err(ErrorBody::new_fatal("28P01", &message));
        };
        write_message(
            client,
            b'R',
            &[&wire::AUTHENTICATION_SASL_FINAL, signature.as_bytes()],
        )
        .await?;
        Ok(client_key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn login_has_the_last_values_and_declines_protocol_options() {
        let parse =
            |body: &[u8]| Login::from_startup(&[b"\0\0\0\0\0\x03\0\0", body, b"\0"].concat());
        let login = parse(b"user\0a\0options\0user\0user\0b\" \"c\0database\0\0").unwrap();
        assert_eq!((&*login.role, &*login.database), ("b\" \"c", "b\" \"c"));
        assert_eq!(login.parameters, [("options".into(), "user".into())]);
        assert_eq!(login.negotiation, None);
        let login = parse(b"user\0a\0_pq_.x\0y\0").unwrap();
        assert_eq!(login.parameters, []);
        assert_eq!(login.negotiation.unwrap(), b"\0\x03\0\0\0\0\0\x01_pq_.x\0");
        for (value, expected) in [("False", false), ("0", false), ("database", true)] {
            let login = parse(format!("user\0a\0replication\0{value}\0").as_bytes()).unwrap();
            assert_eq!(login.is_replication, expected, "{value}");
        }
        assert_eq!(parse(b"database\0app\0"), None);
    }
}
