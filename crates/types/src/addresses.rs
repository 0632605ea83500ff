//! The networks from which a tenant's clients may connect.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use std::net::IpAddr;

const NETWORK_COUNT_MAX: usize = 256;
/// Stands for the empty list.
const ANY_ADDRESS: &str = "any";
const IPV4_MAPPED_PREFIX_BITS: u8 = 96;

/// An empty list allows every address.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AllowedAddresses(Vec<IpNet>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("address {0} is not among the tenant's allowed addresses")]
pub struct ForbiddenAddress(pub IpAddr);

impl AllowedAddresses {
    /// Each of `texts` has addresses or CIDR networks, separated by commas or white space.
    pub fn parse_list(texts: &[String]) -> Result<Self, String> {
        let is_separator = |character: char| character == ',' || character.is_whitespace();
        let words = texts.iter().flat_map(|text| text.split(is_separator));
        let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
        if words.is_empty() && !texts.is_empty() {
            return Err(format!(
                "an allowed address is blank; {ANY_ADDRESS:?} allows every address"
            ));
        }
        if matches!(words[..], [word] if word.eq_ignore_ascii_case(ANY_ADDRESS)) {
            return Ok(Self::default());
        }
        let mut networks: Vec<_> = words
            .into_iter()
            .map(parse_network)
            .collect::<Result<_, _>>()?;
        networks.sort_unstable();
        networks.dedup();
        if networks.len() > NETWORK_COUNT_MAX {
            return Err(format!(
                "{} networks exceed the limit of {NETWORK_COUNT_MAX}",
                networks.len()
            ));
        }
        Ok(Self(networks))
    }

    pub fn is_unrestricted(&self) -> bool {
        self.0.is_empty()
    }

    pub fn format_networks(&self) -> Vec<String> {
        self.0.iter().map(IpNet::to_string).collect()
    }

    /// Returns whether each network of `earlier` lies within one of this list.
    pub fn covers_list(&self, earlier: &Self) -> bool {
        let is_covered = |old: &IpNet| self.0.iter().any(|network| network.contains(old));
        self.is_unrestricted() || !earlier.is_unrestricted() && earlier.0.iter().all(is_covered)
    }

    /// `None` stands for a node of the cluster, which is always allowed.
    pub fn check_address(&self, client: Option<IpAddr>) -> Result<(), ForbiddenAddress> {
        let is_listed = |address| self.0.iter().any(|network| network.contains(&address));
        match client.map(|address| address.to_canonical()) {
            Some(address) if !self.is_unrestricted() && !is_listed(address) => {
                Err(ForbiddenAddress(address))
            }
            _ => Ok(()),
        }
    }
}

fn parse_network(text: &str) -> Result<IpNet, String> {
    let describe_syntax = || {
        format!(
            "{text:?} is not an address or a network; expected 203.0.113.7, 10.0.0.0/8 or 2001:db8::/32, \
             or only {ANY_ADDRESS:?}"
        )
    };
    let (address_text, prefix) = text
        .split_once('/')
        .map_or((text, None), |(a, b)| (a, Some(b)));
    // `IpAddr` refuses leading zeros, which other programs read as octal.
    let address: IpAddr = address_text.parse().map_err(|_| describe_syntax())?;
    let mut network = IpNet::from(address);
    if let Some(prefix) = prefix {
        let bit_count = prefix.parse().map_err(|_| describe_syntax())?;
        network = IpNet::new(address, bit_count).map_err(|_| describe_syntax())?;
    }
    if network != network.trunc() {
        return Err(format!(
            "{text} has bits set after its prefix; use {} for the network, or {address} for one machine",
            network.trunc()
        ));
    }
    if address != address.to_canonical() {
        let bit_count = network.prefix_len() - IPV4_MAPPED_PREFIX_BITS;
        network = IpNet::new_assert(address.to_canonical(), bit_count);
    }
    Ok(network)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_text(text: &str) -> Result<AllowedAddresses, String> {
        AllowedAddresses::parse_list(&[text.to_owned()])
    }

    #[test]
    fn allows_exactly_the_listed_networks() {
        let list = parse_text(" 10.1.0.0/16, 192.0.2.7\r\n2001:DB8::/32 ::ffff:198.51.100.0/120");
        let list = list.unwrap();
        for (address, expected) in [
            ("10.1.255.255", true),
            ("::ffff:10.1.0.1", true),
            ("10.2.0.0", false),
            ("192.0.2.7", true),
            ("192.0.2.8", false),
            ("198.51.100.9", true),
            ("2001:db8:1::1", true),
            ("::1", false),
        ] {
            let result = list.check_address(address.parse().ok());
            assert_eq!(result.is_ok(), expected, "{address}");
        }
        assert!(parse_text("ANY").unwrap().is_unrestricted());
    }

    #[test]
    fn refuses_ambiguous_input() {
        for text in [
            "",
            " , ",
            "10.0.0.5/24",
            "010.0.0.1",
            "10.0.0.0/33",
            "10.0.0.0/",
            "::ffff:10.0.0.0/8",
            "any,10.0.0.1",
            "example.com",
        ] {
            assert!(parse_text(text).is_err(), "{text}");
        }
    }
}
