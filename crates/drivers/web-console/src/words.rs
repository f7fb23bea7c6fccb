//! Numbers and names within sentences.

use ledger::NodeName;

/// `1 shard`, `1,024 shards`.
pub fn counted(count: u64, noun: &str) -> String {
    let digits = count.to_string().into_bytes();
    let groups: Vec<_> = digits.rchunks(3).rev().map(String::from_utf8_lossy).collect();
    format!("{} {noun}{}", groups.join(","), if count == 1 { "" } else { "s" })
}

/// A time in its one largest unit.
pub fn roughly(seconds: f64) -> String {
    let units = [(86_400.0, "day"), (3_600.0, "hour"), (60.0, "minute")];
    let (length, unit) =
        units.into_iter().find(|(length, _)| seconds >= 2.0 * length).unwrap_or((1.0, "second"));
    counted((seconds / length).round() as u64, unit)
}

pub fn sentence(clause: &str) -> String {
    let mut letters = clause.chars();
    letters.next().map(|first| format!("{}{}.", first.to_uppercase(), letters.as_str())).unwrap_or_default()
}

/// `None` for no names.
pub fn listed<'a>(names: impl Iterator<Item = &'a NodeName>) -> Option<String> {
    Some(match &names.collect::<Vec<_>>()[..] {
        [] => return None,
        [only] => only.to_string(),
        [first, second] => format!("{first} and {second}"),
        [first, second, rest @ ..] => {
            format!("{first}, {second} and {}", counted(rest.len() as u64, "other"))
        }
    })
}
