//! All that the depot has sent and the viewers have seen, and the rules that relate the two.

use std::collections::BTreeMap;

use crate::billing::Place;
use crate::check::ensure;

pub const POSITIONS: &str = "persistent://public/default/positions";

/// A message's key, if it has one, and its value. An empty value deletes the key.
pub type Report = (Option<u8>, Vec<u8>);

/// A message, a batch or a chunked message. Its index in the history is its sequence id.
#[derive(Debug)]
pub struct Sending {
    pub reports: Vec<Report>,
    /// What its receipt has named.
    pub place: Option<Place>,
    /// Whether it was sent outside a transaction, or that is known to have committed.
    pub is_committed: bool,
}

/// What happens to one table view.
#[derive(Debug)]
pub enum Sight {
    Report {
        sending: usize,
        index: usize,
        place: Place,
        report: Report,
    },
    /// It has had the last message, for which it asked when so many sendings were known to be readable.
    Ready(usize),
}

#[derive(Default)]
pub struct History {
    pub sendings: Vec<Sending>,
    /// How many of those have been answered, and are behind no open transaction.
    pub settled: usize,
    pub views: Vec<Vec<Sight>>,
    pub is_winding_down: bool,
    /// Whether all are settled, and no more will come.
    pub is_complete: bool,
}

type Table<'a> = BTreeMap<u8, &'a [u8]>;

fn apply<'a>(table: &mut Table<'a>, (key, value): &'a Report) {
    match key {
        Some(key) if value.is_empty() => _ = table.remove(key),
        Some(key) => _ = table.insert(*key, value),
        None => {}
    }
}

impl History {
    pub fn judge(&self) {
        let mut states = vec![Table::new()];
        for sending in &self.sendings {
            let mut next = states[states.len() - 1].clone();
            for report in sending.reports.iter().filter(|_| sending.is_committed && sending.place.is_some()) {
                apply(&mut next, report);
            }
            states.push(next);
        }
        for (number, sights) in self.views.iter().enumerate() {
            self.judge_view(number, sights, &states);
        }
    }

    /// `states` has the true table after each number of sendings.
    fn judge_view(&self, number: usize, sights: &[Sight], states: &[Table]) {
        let (mut table, mut reached) = (Table::new(), 0);
        for sight in sights {
            match sight {
                Sight::Report { sending, index, place, report } => {
                    let sent = &self.sendings[*sending];
                    ensure!(
                        self.sendings[*sending].is_committed,
                        Transactions,
                        "view {number} has {sight:?}, which was aborted"
                    );
                    let is_as_sent = sent.place == Some(*place) && sent.reports.get(*index) == Some(report);
                    ensure!(is_as_sent, Compaction, "view {number} has {sight:?}, but that was {sent:?}");
                    apply(&mut table, report);
                    reached = sending + 1;
                }
                Sight::Ready(settled) => {
                    let possible = &states[reached.max(*settled)..];
                    ensure!(
                        possible.contains(&table),
                        Compaction,
                        "view {number} is ready after {reached} sendings with {table:?}, and not {:?} or a later state",
                        possible[0]
                    );
                }
            }
        }
    }
}
