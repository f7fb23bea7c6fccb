//! What is known of the producer that holds a name: whether it is still resending, and which receipts it has read.

use std::num::NonZeroU64;
use std::ops::Range;

use super::dropped_repeats::Unmatched;
use super::history::{History, Stretches};
use super::naming::Naming;
use super::numbers::Numbers;
use super::quirks::SessionQuirks;
use super::tally::Tally;
use crate::api::{Address, Events, Flow, PingNumber};
use crate::connections::Connections;
use crate::entries::Offset;

/// Beyond this many fingerprints in doubt, a pong no longer counts receipts as read. That is twice a watch for stragglers.
const DOUBTED_MAX: usize = 1_024;

/// How far a session has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Its attach has not been answered, so the name's receipts are still those of earlier producers.
    Attaching,
    Sending,
    /// It had too many unread receipts, or may have repeated a send. Its sends are ignored until it has read all its receipts,
    /// and it must then resend.
    Paused,
}

/// One attachment of a producer.
#[derive(Debug)]
pub struct Session {
    pub producer: Address,
    pub stage: Stage,
    /// What it has had stored.
    pub stored: Flow,
    /// While it may be resending, the offset from which its next send is looked for. This only rises, so an
    /// entry is taken for the original of one send at most, and all of a session's searches together pass over the history once.
    pub resends_from: Option<Offset>,
    /// While it may be resending entries that follow dropped sends, those that it has not.
    pub unmatched: Option<Box<Unmatched>>,
    /// Whether it has returned to such entries, so that its receipts may not be in the order of the topic.
    pub is_unordered: bool,
    pub quirks: SessionQuirks,
    /// The name's numbers, with those of the sends that are not confirmed yet.
    pub accepted: Numbers,
    /// Whether anything has been sent on this attachment.
    pub has_sent: bool,
    /// Whether it has stored a message under a sequence ID that it may have used before.
    pub repeats_numbers: bool,
    /// How many of its sends were dropped for their numbers alone.
    pub used_numbers: u16,
    /// The entries for which it was sent receipts. Others' entries lie between these stretches, never in them.
    receipted: Stretches,
    pub receipts: Tally,
    /// How many of its receipts a ping has followed.
    pinged: u64,
    /// The last ping, if it is on its way, and the end of the entries whose receipts went before it.
    ping: Option<(PingNumber, NonZeroU64)>,
    /// Whether it has been sent no receipt since the last [`Self::has_gone_quiet`].
    is_quiet: bool,
}

impl Session {
    /// For a producer whose attach has yet to be answered.
    pub fn new(producer: Address) -> Self {
        Self {
            producer,
            stage: Stage::Attaching,
            stored: Flow::default(),
            resends_from: None,
            unmatched: None,
            is_unordered: false,
            quirks: SessionQuirks::default(),
            accepted: Numbers::default(),
            has_sent: false,
            repeats_numbers: false,
            used_numbers: 0,
            receipted: Stretches::new(),
            receipts: Tally::default(),
            pinged: 0,
            ping: None,
            is_quiet: false,
        }
    }

    /// Notes that the receipt for the entry at `offset` has been sent.
    pub fn receipt_sent(&mut self, offset: Offset, naming: Naming, history: &History) {
        // The only producer of a name is done with all that it sent earlier. A shared name has others' entries.
        let is_alone = (naming.is_generated() && !self.is_unordered)
            || probe::planted(probe::Bug::PongVouchesForNamesakes);
        match self.receipted.last_mut() {
            // A ping that has gone before this receipt would vouch for it, so its fingerprint is left to expire.
            Some(last) if self.is_unordered && offset < last.end => {}
            Some(last) if is_alone || !history.has_any(last.end..offset) => last.end = offset + 1,
            _ => self.receipted.push(if is_alone { 0 } else { offset }..offset + 1),
        }
        self.receipts.sent += 1;
        self.is_quiet = false;
    }

    /// Whether `history` has no entry but those for which this session was sent receipts.
    pub fn was_receipted_for_all(&self, history: &History) -> bool {
        let own = self.receipted.last().cloned().unwrap_or_default();
        !history.has_any(0..own.start) && !history.has_any(own.end..Offset::MAX)
    }

    /// Whether it has sent something new, and so resends nothing more.
    pub fn has_resent_all(&self) -> bool {
        self.has_sent && self.resends_from.is_none()
    }

    /// Whether at least `receipts` wait for a ping, and none is on its way.
    pub fn wants_ping(&self, receipts: u32) -> bool {
        self.ping.is_none() && self.receipts.sent - self.pinged >= u64::from(receipts.max(1))
    }

    /// Whether it has been sent no receipt since the last call.
    pub fn has_gone_quiet(&mut self) -> bool {
        std::mem::replace(&mut self.is_quiet, true)
    }

    /// Call it whenever housekeeping finds it quiet. Whether a pong is in doubt that another could settle now.
    pub fn wants_second_ping(&mut self) -> bool {
        self.ping.is_none() && self.quirks.on_rest()
    }

    /// Sends a ping behind all the receipts so far. The answer to an earlier ping is no longer waited for.
    pub fn ping(&mut self, connections: &mut Connections, events: &mut impl Events) {
        let Some(end) = self.receipted.last().and_then(|last| NonZeroU64::new(last.end)) else { return };
        let ping = connections.ping(self.producer.client, events);
        self.ping = Some((ping, end));
        self.pinged = self.receipts.sent;
        if self.stage == Stage::Paused {
            connections.await_pong(self.producer, ping);
        }
    }

    /// If its ping has been answered, removes from `history` the entries whose receipts went before that.
    pub fn collect_pong(&mut self, connections: &Connections, history: &mut History) {
        let client = self.producer.client;
        if let Some((_, end)) = self.ping.take_if(|(ping, _)| connections.is_answered(client, *ping)) {
            let end = self.quirks.on_pong(end.get(), || connections.commands_before_pong(client));
            let end = if probe::planted(probe::Bug::PongVouchesForLaterReceipts) { Offset::MAX } else { end };
            self.remove_receipted(end, history);
            // Stragglers can keep pongs in doubt for as long as the client likes, so those fingerprints need a bound.
            let has_too_many = |first: &Range<Offset>| history.since(first.start).nth(DOUBTED_MAX).is_some();
            let is_over_bound =
                self.quirks.has_stragglers() && self.receipted.first().is_some_and(has_too_many);
            if !is_over_bound || self.stage == Stage::Paused {
                self.receipts.read = self.pinged;
            }
        }
    }

    /// Removes from `history` the entries before `end` for which this session was sent receipts.
    pub fn remove_receipted(&mut self, end: Offset, history: &mut History) {
        for stretch in &self.receipted {
            history.remove(stretch.start..stretch.end.min(end));
        }
        self.receipted.retain(|stretch| stretch.end > end);
    }
}

#[cfg(test)]
mod tests {
    use super::super::fingerprint::Fingerprint;
    use super::super::history::Entry;
    use super::*;
    use crate::api::{Attachment, ClientId};

    /// A name has the entries `stored`, and its holder has been sent the receipts of `receipted`.
    fn after_receipts(naming: Naming, stored: &[Offset], receipted: &[Offset]) -> (Session, History) {
        let mut history = History::default();
        stored.iter().for_each(|&offset| history.push(Entry { offset, fingerprint: Fingerprint(0) }));
        let mut session = Session::new(Address { client: ClientId(1), attachment: Attachment::Producer(0) });
        receipted.iter().for_each(|&offset| session.receipt_sent(offset, naming, &history));
        (session, history)
    }

    #[test]
    fn receipts_speak_for_the_entries_between_them_only_if_the_name_has_one_producer() {
        for (naming, expected) in [(Naming::Chosen, vec![2]), (Naming::Generated, vec![])] {
            let (mut session, mut history) = after_receipts(naming, &[1, 2, 3], &[1, 3]);
            session.remove_receipted(Offset::MAX, &mut history);
            assert_eq!(Vec::from_iter(history.since(0).map(|entry| entry.offset)), expected, "{naming:?}");
        }
    }

    #[test]
    fn the_entries_of_other_names_do_not_divide_a_session_s_receipts() {
        let (session, history) = after_receipts(Naming::Chosen, &[1, 3, 5], &[1, 3, 5]);
        assert!(session.was_receipted_for_all(&history));
        assert_eq!(session.receipted.len(), 1);
    }

    #[test]
    fn a_stretch_of_receipts_is_dropped_once_all_of_it_has_been_read() {
        let (mut session, mut history) = after_receipts(Naming::Chosen, &[1, 2], &[1, 2]);
        session.remove_receipted(2, &mut history);
        assert_eq!(session.receipted.len(), 1);
        session.remove_receipted(3, &mut history);
        assert_eq!(session.receipted.len(), 0);
    }
}
