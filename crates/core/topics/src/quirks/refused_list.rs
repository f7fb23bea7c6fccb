//! Most clients give up on a list of topics that is refused for now, so their question is held until it can be answered.
//!
//! - Client: all but Go, which asks again by itself, and at another broker if it knows one.
//! - Later releases: kept. It chooses between answers that the protocol allows, and that a mended client takes too.
//! - Timers: none.
//! - Bug: `journal/bugs/a-list-of-topics-was-refused.md`.

use super::client::Client;

impl Client {
    /// Whether its question is better refused than held.
    pub fn asks_again_for_a_list(&self) -> bool {
        self.habits.asks_again_for_a_list
    }
}
