//! Most clients give up on a list of topics or a schema that is refused for now, so their question is held until it can
//! be answered.
//!
//! - Client: all but Go for a list, and all but C++ for a schema. Those ask again by themselves, and at another broker if
//!   they know one.
//! - Later releases: kept. It chooses between answers that the protocol allows, and that a mended client takes too.
//! - Timers: none.
//! - Bug: `journal/bugs/a-list-of-topics-was-refused.md`.

use records::catalogue::Question;

use super::client::Client;

impl Client {
    /// Whether its question is better refused than held.
    pub fn repeats(&self, question: &Question) -> bool {
        match question {
            Question::Schema { .. } => self.client_quirks.asks_again_for_a_schema,
            _ => self.client_quirks.asks_again_for_a_list,
        }
    }
}
