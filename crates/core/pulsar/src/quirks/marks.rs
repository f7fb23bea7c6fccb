//! Making a consumer say that it is returning, by giving it a name with a mark.
//!
//! - Client: Go 0.21 and 0.22.
//! - Later releases: kept. One that ignores the name looks like a consumer that has never had one.
//! - Timers: none.
//! - Bug: `journal/bugs/a-go-restart-was-taken-for-a-return.md`, `journal/bugs/go-namesakes-shared-a-place.md`.
//!
//! The client takes its name from the answer to its subscribe, and shows it whenever it subscribes again.

use topics::{Mark, MessageId};

/// What the broker appends to the name of a consumer that takes a name, and removes again when that consumer returns.
const RETURNING: &str = "#ledgerline-returning";

/// A consumer's name with its mark.
pub fn marked(name: &str, mark: Mark) -> String {
    match mark {
        Mark::Plain => format!("{name}{RETURNING}"),
        Mark::Sought(id) => format!("{name}{RETURNING}@{}:{}", id.ledger, id.entry),
        Mark::Reader(serial) => format!("{name}{RETURNING}-{serial:x}"),
    }
}

/// What a name was [marked] from. `None` if it has no mark.
pub fn unmarked(name: &str) -> Option<(&str, Mark)> {
    let (name, rest) = name.rsplit_once(RETURNING)?;
    let mark = if rest.is_empty() {
        Mark::Plain
    } else if let Some(serial) = rest.strip_prefix('-') {
        Mark::Reader(u64::from_str_radix(serial, 16).ok()?)
    } else {
        let (ledger, entry) = rest.strip_prefix('@')?.split_once(':')?;
        Mark::Sought(MessageId { ledger: ledger.parse().ok()?, entry: entry.parse().ok()? })
    };
    Some((name, mark))
}
