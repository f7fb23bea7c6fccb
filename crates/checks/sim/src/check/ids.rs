//! Message ids, which are opaque to the checker: it compares them, as clients do, and never takes them apart.
//!
//! Only here is the product asked where an id points. That answer is not trusted. A delivery must carry the bytes that
//! were written at that position, and [`Ids`] holds each entry to one id, and the ids to the order of the log.

use std::collections::BTreeMap;

use ledger::Position;
use pulsar_wire::MessageId;

use super::ensure;

fn of_topics(id: MessageId) -> topics::MessageId {
    topics::MessageId { ledger: id.ledger, entry: id.entry }
}

/// The first position that is not before this id. `None` is before them all.
pub fn position_of(ledger: i64, entry: i64) -> Option<Position> {
    topics::position_of(topics::MessageId { ledger, entry })
}

/// Whether this is an id that early chunks get instead of their own, and that leads to their message.
pub fn is_stand_in(id: MessageId) -> bool {
    topics::is_stand_in(of_topics(id))
}

/// The position of the entry that a client means by an id that it was given. A stand-in means none.
pub fn entry_of(ledger: i64, entry: i64) -> Option<Position> {
    position_of(ledger, entry).filter(|_| !topics::is_stand_in(topics::MessageId { ledger, entry }))
}

/// The id under which clients have heard of each entry of one true log.
#[derive(Default)]
pub struct Ids(BTreeMap<Position, (i64, i64)>);

impl Ids {
    pub fn note(&mut self, topic: &str, position: Position, id: MessageId) {
        let id = (id.ledger, id.entry);
        if let Some(first) = self.0.insert(position, id) {
            ensure!(first == id, Order, "{topic}: {position:?} is called both {first:?} and {id:?}");
            return;
        }
        let before = self.0.range(..position).next_back().map(|(_, &id)| id);
        let after = self.0.range(position..).nth(1).map(|(_, &id)| id);
        ensure!(
            before < Some(id) && after.is_none_or(|after| id < after),
            Order,
            "{topic}: {position:?} is called {id:?}, between {before:?} and {after:?}"
        );
    }
}
