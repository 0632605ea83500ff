//! A date and a time of day with a zone, as mail headers, logs, `date` and psql print them.

use jiff::{
    Timestamp, civil,
    fmt::{rfc2822, strtime},
    tz::{self, Offset, TimeZone},
};
use std::collections::BTreeMap;

/// Without commas and the zone. A weekday may precede each, and must agree with the date.
const FORMATS: [&str; 12] = [
    "%d %b %Y %H:%M:%S%.f",
    "%d %b %Y %H:%M",
    "%d %b %Y %I:%M:%S%.f %p",
    "%d %b %H:%M:%S%.f %Y",
    "%b %d %H:%M:%S%.f %Y",
    "%b %d %I:%M:%S%.f %p %Y",
    "%b %d %Y %H:%M:%S%.f",
    "%b %d %Y %I:%M:%S%.f %p",
    "%b %d %Y %H:%M",
    "%b %d %Y %I:%M %p",
    "%Y-%m-%d %I:%M:%S%.f %p",
    "%d/%b/%Y:%H:%M:%S%.f",
];

const ABBREVIATION_LENGTHS: std::ops::RangeInclusive<usize> = 3..=5;

/// RFC 2822 defines these, and makes every other name mean UTC.
const RFC_2822_ZONES: [&str; 8] = ["EST", "EDT", "CST", "CDT", "MST", "MDT", "PST", "PDT"];

/// Returns `None` unless `text` has a date and a time, and an error if its zone is missing, unknown
/// or ambiguous.
pub fn parse_zoned_time(text: &str) -> Option<Result<Timestamp, String>> {
    // A comment follows the offset in a mail header and in JavaScript's form.
    let text = text.split_once(" (").map_or(text, |(time, _)| time);
    let separated = text.replace([',', '[', ']'], " ");
    let mut words = Vec::from_iter(separated.split_whitespace());
    // Go prints the zone's abbreviation after the offset.
    if let [.., offset, name] = words[..]
        && offset.starts_with(['+', '-'])
        && ABBREVIATION_LENGTHS.contains(&name.len())
        && name.bytes().all(|it| it.is_ascii_uppercase())
    {
        words.pop();
    }
    let is_rfc_zone = |word: &&str| RFC_2822_ZONES.contains(&&*word.to_ascii_uppercase());
    if text.contains(", ")
        && words.last().is_some_and(is_rfc_zone)
        && let Ok(time) = rfc2822::parse(text)
    {
        return Some(Ok(time.timestamp()));
    }
    if parse_civil_time(&words).is_some() {
        return Some(Err(
            "it is ambiguous, because it has no UTC offset; append Z for UTC, an offset like +01, \
             or a zone like Europe/Berlin"
                .into(),
        ));
    }
    // `date` prints the zone before the year.
    (0..words.len()).rev().take(2).find_map(|index| {
        let time = parse_civil_time(&[&words[..index], &words[index + 1..]].concat())?;
        let offset = resolve_offset(words[index], time);
        Some(offset.and_then(|offset| offset.to_timestamp(time).map_err(|it| it.to_string())))
    })
}

fn parse_civil_time(words: &[&str]) -> Option<civil::DateTime> {
    let text = words.join(" ");
    // The parser of a civil time ignores an offset.
    let has_offset = text.parse::<Timestamp>().is_ok();
    let iso_time = text.parse().ok().filter(|_| !has_offset);
    iso_time.or_else(|| {
        let formats = FORMATS.iter();
        let mut formats = formats.flat_map(|it| [format!("%a {it}"), (*it).to_owned()]);
        let time =
            formats.find_map(|format| strtime::parse(format, &text).ok()?.to_datetime().ok());
        // `%Y` reads the digits 27 as the year 27.
        time.filter(|time| time.year() >= 100)
    })
}

fn resolve_offset(zone: &str, time: civil::DateTime) -> Result<Offset, String> {
    let name = zone.to_ascii_uppercase();
    let digits = name.trim_start_matches("GMT").trim_start_matches("UTC");
    if ["", "Z", "UT"].contains(&digits) {
        return Ok(Offset::UTC);
    }
    if digits.starts_with(['+', '-']) {
        if digits != name && digits.len() != "+0100".len() {
            return Err(format!(
                "it is ambiguous, because PostgreSQL reads {zone} with the opposite sign; write only the offset"
            ));
        }
        let origin: Result<Timestamp, _> = format!("1970-01-01T00:00:00{digits}").parse();
        return origin
            .and_then(|origin| Offset::from_seconds(-origin.as_second() as i32))
            .map_err(|_| format!("{zone} is not a UTC offset"));
    }
    let offsets = list_abbreviated_offsets(&name, time);
    match Vec::from_iter(&offsets)[..] {
        [] => {}
        [(offset, _)] => return Ok(*offset),
        ref uses => {
            let uses = uses.iter().map(|(offset, it)| format!("{offset} in {it}"));
            return Err(format!(
                "it is ambiguous, because {zone} is {}; write the offset or the zone's name",
                Vec::from_iter(uses).join(" and ")
            ));
        }
    }
    let time_zone = TimeZone::get(zone).map_err(|_| {
        format!("no time zone is called {zone} on that date; write an offset like +01, or a name like Europe/Berlin")
    })?;
    match time_zone.to_ambiguous_timestamp(time).offset() {
        tz::AmbiguousOffset::Unambiguous { offset } => Ok(offset),
        tz::AmbiguousOffset::Fold { before, after } => Err(format!(
            "it is ambiguous, because clocks in {zone} showed it twice; write the offset, {before} or {after}"
        )),
        tz::AmbiguousOffset::Gap { .. } => Err(format!("clocks in {zone} skipped it")),
    }
}

/// Returns each offset that `abbreviation` stands for at `time`, with one zone that uses it.
fn list_abbreviated_offsets(abbreviation: &str, time: civil::DateTime) -> BTreeMap<Offset, String> {
    let mut offsets = BTreeMap::new();
    if !ABBREVIATION_LENGTHS.contains(&abbreviation.len()) {
        return offsets;
    }
    for name in tz::db().available() {
        let Ok(zone) = TimeZone::get(name.as_str()) else {
            continue;
        };
        let candidates = zone.to_ambiguous_timestamp(time);
        for instant in [candidates.earlier(), candidates.later()].iter().flatten() {
            let info = zone.to_offset_info(*instant);
            if info.abbreviation().eq_ignore_ascii_case(abbreviation) {
                offsets
                    .entry(info.offset())
                    .or_insert_with(|| name.to_string());
            }
        }
    }
    offsets
}
