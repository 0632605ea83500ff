//! Times as users type them.

mod zoned;

use crate::{ApiError, ErrorCode};
use jiff::{Span, tz::TimeZone};
use std::time::Duration;
use types::{Timestamp, check_duration_units};

const EXAMPLES: &str = "2027-01-06T13:05:09Z, \"2027-01-06 14:05:09 Europe/Berlin\", \
    \"Wed, 06 Jan 2027 13:05:09 GMT\" or \"10 minutes ago\"";

/// Parses an instant with a UTC offset or a zone, `now`, or a duration that ends in `ago`.
pub fn parse_time(text: &str, now: Timestamp) -> Result<Timestamp, ApiError> {
    match parse_expression(text)? {
        Expression::Instant(time) => Ok(time),
        Expression::Offset(span) if span.is_positive() => Err(refuse_text(
            text,
            &format!(
                "a relative time ends in \"ago\", as in \"{} ago\"",
                text.trim()
            ),
        )),
        Expression::Offset(span) => add_span(text, now, span),
    }
}

/// Parses a future instant with a UTC offset, or a duration from `now`.
pub fn parse_expiry(text: &str, now: Timestamp) -> Result<Timestamp, ApiError> {
    let time = match parse_expression(text.trim().trim_start_matches("in "))? {
        Expression::Instant(time) => time,
        Expression::Offset(span) => add_span(text, now, span)?,
    };
    if time > now {
        Ok(time)
    } else {
        Err(refuse_text(text, "an expiry time must be in the future"))
    }
}

/// Returns whether `text` is valid, and counts from the present.
pub fn is_relative_time(text: &str) -> bool {
    let text = text.trim().trim_start_matches("in ");
    matches!(parse_expression(text), Ok(Expression::Offset(_)))
}

enum Expression {
    Instant(Timestamp),
    Offset(Span),
}

fn parse_expression(text: &str) -> Result<Expression, ApiError> {
    let words = text.split_whitespace().collect::<Vec<_>>().join(" ");
    let lowercase = words.to_ascii_lowercase();
    if lowercase == "now" {
        return Ok(Expression::Offset(Span::new()));
    }
    // psql and `date` separate the offset with a space, or print the zone's name.
    let instant = words
        .to_ascii_uppercase()
        .replace(" UTC", "Z")
        .replace(" +", "+")
        .replace(" -", "-");
    if let Ok(time) = instant.parse::<jiff::Timestamp>() {
        // The parser reads second 60 as 59. As in PostgreSQL, it is the next minute's second 0.
        let carry = Duration::from_secs(has_second_60(&instant).into());
        return Ok(Expression::Instant(truncate_to_microseconds(time) + carry));
    }
    if let Some(result) = zoned::parse_zoned_time(&words) {
        let time = result.map_err(|reason| refuse_text(text, &reason))?;
        let carry = Duration::from_secs(words.contains(":60").into());
        return Ok(Expression::Instant(truncate_to_microseconds(time) + carry));
    }
    if words.contains(':') && words.bytes().all(|byte| b"0123456789:.".contains(&byte)) {
        return Err(refuse_text(text, "it is ambiguous, because it has no date"));
    }
    check_duration_units(&words).map_err(|reason| refuse_text(text, reason))?;
    lowercase.parse().map(Expression::Offset).map_err(|_| {
        refuse_text(
            text,
            &format!(
                "expected a date and time with an offset or a zone, or a relative time: {EXAMPLES}"
            ),
        )
    })
}

fn has_second_60(instant: &str) -> bool {
    let (_, time) = instant.split_once(['T', ' ']).unwrap_or_default();
    let characters = time.chars().filter(|character| *character != ':');
    let digits = characters.take_while(char::is_ascii_digit);
    digits.skip(4).eq(['6', '0'])
}

fn add_span(text: &str, now: Timestamp, span: Span) -> Result<Timestamp, ApiError> {
    jiff::Timestamp::from_microsecond(now.0)
        .and_then(|now| now.to_zoned_datetime(TimeZone::UTC).checked_add(span))
        .map(|time| truncate_to_microseconds(time.timestamp()))
        .map_err(|error| refuse_text(text, &error.to_string()))
}

/// Commit timestamps are whole microseconds, so truncation selects the same commits.
fn truncate_to_microseconds(time: jiff::Timestamp) -> Timestamp {
    Timestamp(time.as_microsecond())
}

fn refuse_text(text: &str, reason: &str) -> ApiError {
    let text: String = text.chars().take(100).collect();
    ErrorCode::InvalidValue.with_message(format!("invalid time {text:?}: {reason}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 2027-01-06T13:15:09.12Z
    const NOW: Timestamp = Timestamp(1_799_241_309_120_000);

    #[test]
    fn accepts_every_spelling_of_one_instant() {
        for text in [
            "2027-01-06T13:05:09.120000Z",
            "2027-01-06t13:05:09.120000999z",
            "2027-01-06 14:05:09.12+01",
            "2027-01-06 18:35:09.12+05:30",
            "2027-01-06 08:05:09.12 -0500",
            " 2027-01-06  13:05:09.12 UTC\r\n",
            "10 minutes ago",
            "10 Minutes  AGO",
            "10m ago",
            "9 minutes 60 seconds ago",
        ] {
            let time = parse_time(text, NOW).unwrap();
            assert_eq!(time.to_string(), "2027-01-06T13:05:09.120000Z", "{text}");
        }
        assert_eq!(parse_time("now", NOW), Ok(NOW));
        let time = parse_time("2 days ago", NOW).unwrap();
        assert_eq!(time.to_string(), "2027-01-04T13:15:09.120000Z");
    }

    #[test]
    fn accepts_times_as_programs_print_them() {
        for text in [
            "Wed, 06 Jan 2027 14:05:09 +0100",
            "Wed, 6 Jan 2027 14:05:09 +0100 (CET)",
            "Wed, 06 Jan 2027 13:05:09 GMT",
            "Wed, 06 Jan 2027 07:05:09 CST",
            "Wed, 06 Jan 2027 14:05:09 CET",
            "6 Jan 2027 13:05:09 -0000",
            "Wed Jan  6 13:05:09 UTC 2027",
            "Wed Jan  6 14:05:09 CET 2027",
            "Wed Jan  6 08:05:09 AM EST 2027",
            "Wed Jan  6 10:05:09 -03 2027",
            "Wed 06 Jan 2027 10:05:09 PM JST",
            "Wed  6 Jan 13:05:09 GMT 2027",
            "Wed Jan 6 14:05:09 2027 +0100",
            "Wed Jan 06 2027 14:05:09 GMT+0100 (Central European Standard Time)",
            "[06/Jan/2027:14:05:09 +0100]",
            "2027-01-06 13:05:09 GMT",
            "2027-01-06 13:05:09.000 +0000 UTC",
            "2027-01-06 14:05:09 +0100 CET",
            "2027-01-06 1:05:09 PM UTC",
            "2027-01-06 14:05:09 europe/berlin",
            "2027-01-06 14:05:09.000 CET",
            "2027-01-06 10:05:09 America/Argentina/Buenos_Aires",
            "2027-01-06 08:05:09 Etc/GMT+5",
            "2027-01-06T14:05:09[Europe/Berlin]",
            "2027-01-06T14:05:09+01:00[Europe/Berlin]",
        ] {
            let time = parse_time(text, NOW).unwrap();
            assert_eq!(time.to_string(), "2027-01-06T13:05:09.000000Z", "{text}");
        }
        for (text, expected) in [
            ("2026-07-01 12:00 Europe/Berlin", "2026-07-01T10:00:00"),
            ("Jul 1, 2026, 1:05 PM UTC", "2026-07-01T13:05:00"),
            ("Jul 1, 2026 13:05 UTC", "2026-07-01T13:05:00"),
            ("2026-10-25 02:30:00 CEST", "2026-10-25T00:30:00"),
            ("2026-10-25 02:30:00 CET", "2026-10-25T01:30:00"),
            ("2026-12-31 23:59:60 GMT", "2027-01-01T00:00:00"),
        ] {
            let actual = parse_time(text, NOW).unwrap().to_string();
            assert_eq!(actual, format!("{expected}.000000Z"), "{text}");
        }
    }

    #[test]
    fn reads_second_60_as_the_next_minute() {
        for (text, expected) in [
            ("2026-12-31T23:59:60Z", "2027-01-01T00:00:00.000000Z"),
            ("2027-01-06 14:05:60.5 +01", "2027-01-06T13:06:00.500000Z"),
            ("20270106t130560z", "2027-01-06T13:06:00.000000Z"),
            ("2027-01-06T13:05:59.60Z", "2027-01-06T13:05:59.600000Z"),
        ] {
            assert_eq!(parse_time(text, NOW).unwrap().to_string(), expected);
        }
    }

    #[test]
    fn names_the_cause_of_a_bad_time() {
        for (text, expected) in [
            ("2027-01-06 14:05:09", "no UTC offset"),
            ("2027-01-06", "no UTC offset"),
            ("Wed Jan  6 13:05:09 2027", "no UTC offset"),
            ("Wed Jan  6 13:05:09 IST 2027", "IST is +02 in"),
            ("2027-01-06 13:05:09 CST", "and +08 in"),
            ("2027-01-06 13:05:09 UTC+1", "opposite sign"),
            ("2026-10-25 02:30 Europe/Berlin", "twice"),
            ("2026-03-29 02:30 Europe/Berlin", "skipped"),
            ("Wed, 06 Jan 2027 13:05:09 XYZ", "no time zone"),
            ("Thu, 06 Jan 2027 13:05:09 GMT", "expected a date and time"),
            ("10 minutes", "\"10 minutes ago\""),
            ("2027-02-30T00:00:00Z", "expected a date and time"),
            ("6 Jan 27 13:05:09 UTC", "expected a date and time"),
            ("06/01/2027 14:05", "expected a date and time"),
            ("", "expected a date and time"),
        ] {
            let error = parse_time(text, NOW).unwrap_err();
            assert!(error.message.contains(expected), "{text}: {error}");
        }
    }

    #[test]
    fn accepts_only_future_expiry_times() {
        for text in [
            "2 hours",
            "in 2h",
            "PT120M",
            "120 MINUTES",
            "2027-01-06T15:15:09.12Z",
        ] {
            assert_eq!(
                parse_expiry(text, NOW),
                Ok(Timestamp(NOW.0 + 7_200_000_000))
            );
        }
        for text in ["2 hours ago", "9:00:00", "24:00:00"] {
            assert!(parse_expiry(text, NOW).is_err(), "{text}");
        }
    }
}
