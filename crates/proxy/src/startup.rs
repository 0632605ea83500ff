//! The packets with which a PostgreSQL client opens a connection.

use crate::refusal::Refusal;
use bytes::Bytes;
use rpc::{compute::ROUTE_PARAMETER, ingress::STARTUP_PACKET_BYTES_MAX};
use tokio::io::{AsyncRead, AsyncReadExt};

const CANCEL_CODE: u32 = 1234 << 16 | 5678;
const TLS_CODE: u32 = 1234 << 16 | 5679;
const GSS_CODE: u32 = 1234 << 16 | 5680;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Route {
    pub tenant: String,
    pub branch: String,
}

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
        CANCEL_CODE if length == 16 => Ok(Packet::Cancel {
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

/// Finds the route in a startup packet: in `options`, or as a parameter of its own. As in
/// PostgreSQL, the last value wins, and a parameter overrides `options`.
pub fn parse_route(packet: &[u8]) -> Result<Route, Refusal> {
    let text = String::from_utf8_lossy(&packet[8..]);
    let fields: Vec<&str> = text.split('\0').collect();
    let parameters = fields
        .as_chunks()
        .0
        .iter()
        .map(|[name, value]| (*name, *value));
    let options = (parameters.clone())
        .filter(|(name, _)| *name == "options")
        .flat_map(|(_, value)| value.split_ascii_whitespace())
        .filter_map(|word| {
            let setting = word.strip_prefix("-c").or(word.strip_prefix("--"));
            setting.unwrap_or(word).split_once('=')
        });
    let (_, value) = options
        .chain(parameters)
        .rfind(|(name, _)| name.eq_ignore_ascii_case(ROUTE_PARAMETER))
        .ok_or_else(|| {
            Refusal::new_rejection(format!(
                "the connection names no branch: use the whole URL from `bunting branch show`, \
                 or set options to -c{ROUTE_PARAMETER}=TENANT.BRANCH"
            ))
        })?;
    let (tenant, branch) = value.split_once('.').ok_or_else(|| {
        Refusal::new_rejection(format!(
            "{ROUTE_PARAMETER} is {value:?}, expected TENANT.BRANCH"
        ))
    })?;
    Ok(Route {
        tenant: node::parse_name(tenant).map_err(Refusal::new_rejection)?,
        branch: node::parse_name(branch).map_err(Refusal::new_rejection)?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_parameters(parameters: &str) -> Result<String, String> {
        let route = parse_route(format!("12345678{parameters}\0").as_bytes());
        route
            .map(|route| format!("{}/{}", route.tenant, route.branch))
            .map_err(|refusal| refusal.message)
    }

    #[test]
    fn finds_the_route_in_every_spelling() {
        for parameters in [
            "user\0owner\0options\0-cbunting.route=acme.main\0",
            "options\0-c work_mem=4MB -c bunting.route=acme.main\0",
            "options\0-cbunting.route=other.main  --Bunting.Route=acme.main\0",
            "bunting.route\0acme.main\0options\0-cbunting.route=other.main\0",
        ] {
            assert_eq!(parse_parameters(parameters).unwrap(), "acme/main");
        }
    }

    #[test]
    fn names_the_cause_of_a_bad_route() {
        for (parameters, expected) in [
            ("user\0bunting.route\0", "names no branch"),
            ("bunting.route\0acme\0", "expected TENANT.BRANCH"),
            ("bunting.route\0a/../b.main\0", "invalid name"),
        ] {
            assert!(parse_parameters(parameters).unwrap_err().contains(expected));
        }
    }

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
