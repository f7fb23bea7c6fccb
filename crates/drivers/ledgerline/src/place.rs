//! A place in a topic, as a command takes it.

use std::time::{Duration, SystemTime};

#[derive(Clone, Copy)]
pub enum Place {
    Id(i64, i64),
    Time(SystemTime),
}

pub const EARLIEST: i64 = -1;
pub const LATEST: i64 = i64::MAX;

/// A seek forwards drops messages, so whatever could be meant in two ways is refused.
pub fn place(text: &str) -> Result<Place, &'static str> {
    let id = text.split_once(':').and_then(|(ledger, entry)| ledger.parse().ok().zip(entry.parse().ok()));
    match (text, id, humantime::parse_rfc3339(text)) {
        ("earliest", ..) => Ok(Place::Id(EARLIEST, EARLIEST)),
        ("latest", ..) => Ok(Place::Id(LATEST, LATEST)),
        (_, Some((ledger @ 1.., _)), _) if ledger != LATEST && !::topics::has_tag(ledger) => {
            Err("no message has so low an id; write a time of day with its date, as 2027-01-04T09:00:00Z")
        }
        (_, Some((ledger, entry)), _) => Ok(Place::Id(ledger, entry)),
        (.., Ok(time)) if time > SystemTime::now() => {
            Err("that time is still to come in UTC; for the end of the topic, write `latest`")
        }
        (.., Ok(time)) => Ok(Place::Time(time)),
        _ => {
            let time = age(text).ok().and_then(|age| SystemTime::now().checked_sub(age));
            time.map(Place::Time)
                .ok_or("write `earliest`, `latest`, a message's id, a time, or an age with its unit")
        }
    }
}

/// The library would take a lone 0, which may as well mean the first offset, or no limit.
pub fn age(text: &str) -> Result<Duration, String> {
    if !text.contains(char::is_alphabetic) {
        return Err("write an age with its unit, such as 2h".into());
    }
    humantime::parse_duration(text).map_err(|error| error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_or_an_age_with_two_meanings_is_refused() {
        for text in ["0", "120", "7:120", "09:30", "2999-01-04T09:00:00Z"] {
            assert!(place(text).is_err(), "{text}");
        }
        for text in ["earliest", "latest", "-1:-1", "68719476737:120", "0s", "2h", "2020-01-04T09:00:00Z"] {
            assert!(place(text).is_ok(), "{text}");
        }
        assert!(age("0").is_err() && age("0s").is_ok());
    }
}
