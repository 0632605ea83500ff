//! The parser of times as users type them.

use api::time::parse_time;
use types::Timestamp;

/// A zone's abbreviation is looked up in every zone of the database, which then stay in memory.
pub const ZONE_DATABASE_BYTES: usize = 64 << 20;

/// Every time that is printed is valid input.
pub fn check_time(input: &[u8]) {
    let now = Timestamp(1_799_241_309_120_000);
    if let Ok(time) = parse_time(&String::from_utf8_lossy(input), now) {
        assert_eq!(parse_time(&time.to_string(), now), Ok(time));
    }
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let texts = [
        "2027-01-06 14:05:09.12+01",
        "2027-01-06T14:05:60[Europe/Berlin]",
        "Wed, 06 Jan 2027 14:05:09 +0100 (CET)",
        "Wed Jan  6 01:05:09 PM UTC 2027",
        "10 minutes ago",
    ];
    texts.map(Vec::from).into()
}
