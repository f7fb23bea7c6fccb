//! A client, as the workarounds know it. Those that keep no state are its methods, each in its own file.

use smol_str::SmolStr;

use crate::api::Habits;
use crate::stored::Host;

/// Who is at the other end of a connection.
#[derive(Clone, Debug, Default)]
pub struct Client {
    pub(super) habits: Habits,
    pub host: Host,
    /// The subject of its token. It is empty in a cluster without authentication.
    pub subject: SmolStr,
    /// A number that no other connection to any lane has had.
    pub serial: u64,
}

impl Client {
    pub fn set_habits(&mut self, habits: Habits) {
        self.habits = habits;
    }

    /// Whether it speaks Kafka's protocol, so that its sends may say their [series](message::Series).
    pub fn goes_by_index(&self) -> bool {
        self.habits.goes_by_index
    }

    /// For the workarounds of deduplication.
    pub fn habits(&self) -> Habits {
        self.habits
    }
}
