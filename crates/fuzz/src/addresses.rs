//! The parser of a tenant's allowed addresses.

use types::AllowedAddresses;

/// Every list that is printed is valid input.
pub fn check_list(input: &[u8]) {
    if let Ok(list) = AllowedAddresses::parse_list(&[String::from_utf8_lossy(input).into_owned()]) {
        assert_eq!(
            AllowedAddresses::parse_list(&list.format_networks()),
            Ok(list)
        );
    }
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let texts = [
        "10.0.0.0/8, 192.0.2.7",
        "2001:db8::/32 ::ffff:10.0.0.0/104",
        "any",
    ];
    texts.map(Vec::from).into()
}
