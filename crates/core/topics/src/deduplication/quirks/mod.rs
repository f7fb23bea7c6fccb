//! The workarounds that judge a producer's sends, one in each file.
//!
//! [`Count`] belongs to a name, since it outlives attachments. The others belong to one attachment, which reaches them
//! through the hooks of [`SessionQuirks`].

mod doubted_pongs;
mod early_sends;
mod own_count;
mod stragglers;

use self::doubted_pongs::{DoubtedPongs, Pong};
use self::early_sends::EarlySends;
pub use self::own_count::Count;
pub use self::stragglers::Objection;
use self::stragglers::Stragglers;
use super::fingerprint::Fingerprint;
use super::numbers::{Numbers, Sequence};
use super::tally::Tally;
use crate::api::{ClientQuirks, Counting};
use crate::entries::Offset;

/// The workarounds of one attachment of a producer.
#[derive(Debug, Default)]
pub struct SessionQuirks {
    suspicion: Suspicion,
    /// Whether its client gives out sequence IDs in another order than it sends them.
    may_overtake: bool,
}

/// Why an attachment's sends or pongs are not taken at face value. No client gives cause for both.
#[derive(Debug, Default)]
enum Suspicion {
    #[default]
    None,
    /// It may have sent before it had read the answer to its attach. That outlasts the watch over its first sends, since a
    /// starved client can write its copies at any time.
    SentEarly(Option<Box<EarlySends>>),
    /// It may repeat its attach at any time.
    Reconnected(Box<Reconnected>),
}

#[derive(Debug, Default)]
struct Reconnected {
    pongs: DoubtedPongs,
    /// Present for a while after it has repeated its attach.
    stragglers: Option<Box<Stragglers>>,
}

impl Suspicion {
    fn early_sends(&self) -> Option<&EarlySends> {
        if let Self::SentEarly(watch) = self { watch.as_deref() } else { None }
    }

    fn stragglers(&self) -> Option<&Stragglers> {
        if let Self::Reconnected(it) = self { it.stragglers.as_deref() } else { None }
    }

    fn reconnected(&mut self) -> Option<&mut Reconnected> {
        if let Self::Reconnected(it) = self { Some(it) } else { None }
    }
}

/// What a client says, or leaves unsaid, about its resends.
#[derive(Clone, Copy, Debug)]
pub struct Resending {
    /// It says when it is reconnecting, so a producer that does not say so has nothing to resend.
    pub counts_reconnections: bool,
    /// A resend has another publish time than its original.
    pub restamps: bool,
    /// A producer that it closes after sending never comes back.
    pub closes_for_good: bool,
}

impl Resending {
    pub fn of(client_quirks: ClientQuirks) -> Self {
        let ClientQuirks { counts_reconnections, restamps_resends, closes_for_good, .. } = client_quirks;
        Self { counts_reconnections, restamps: restamps_resends, closes_for_good }
    }
}

/// Attaching.
impl SessionQuirks {
    pub fn on_welcome(&mut self, client_quirks: ClientQuirks) {
        self.may_overtake = client_quirks.counting != Counting::Rising;
    }

    /// The client may come to throw away its receipts, and still answer pings.
    pub fn doubt_pongs(&mut self) {
        if self.suspicion.reconnected().is_none() {
            self.suspicion = Suspicion::Reconnected(Box::default());
        }
    }

    /// The producer may send before it has read the answer to its attach, and then write those sends again. Its sends
    /// from the sequence ID `stray` on have been dropped.
    pub fn expect_early_sends(&mut self, stray: Option<u64>) {
        self.suspicion = Suspicion::SentEarly(Some(Box::new(EarlySends::behind(stray))));
    }

    /// The producer has repeated its attach, which may have overtaken some of its sends.
    pub fn expect_stragglers(&mut self, is_provoked: bool) {
        self.doubt_pongs();
        let reconnected = self.suspicion.reconnected().expect("its pongs are doubted");
        reconnected.stragglers.get_or_insert_default().watch_anew(is_provoked);
    }

    /// A chunk whose receipt is held will be written again. Call it only while it [has stragglers](Self::has_stragglers).
    pub fn expect_copy(&mut self, chunk: Fingerprint) {
        let stragglers = self.suspicion.reconnected().and_then(|it| it.stragglers.as_mut());
        stragglers.expect("its attach has been repeated").watch_held(chunk);
    }

    /// Whether it has lately repeated its attach, so that older sends may be on their way.
    pub fn has_stragglers(&self) -> bool {
        self.suspicion.stragglers().is_some()
    }
}

/// Sending.
impl SessionQuirks {
    /// Whether even a send whose number rises must be shown to the hooks below.
    #[inline]
    pub fn watches_sends(&self) -> bool {
        self.has_stragglers() || self.suspicion.early_sends().is_some()
    }

    /// Sees a send before it is judged. Returns why it must not be stored, if stragglers decide that.
    pub fn objection(
        &mut self,
        fingerprint: Fingerprint,
        sequence_id: u64,
        may_be_twin: bool,
    ) -> Option<Objection> {
        let stragglers = &mut self.suspicion.reconnected()?.stragglers;
        let objection = stragglers.as_mut()?.watch(fingerprint, sequence_id, may_be_twin);
        stragglers.take_if(|stragglers| stragglers.are_over());
        objection
    }

    /// Whether a send may be the copy of one that this attachment has stored. Most are spared the search by their numbers,
    /// and after the watch the number is all that is left to go by.
    pub fn may_be_copy(
        &self,
        fingerprint: Fingerprint,
        sequence: Option<Sequence>,
        accepted: Numbers,
    ) -> bool {
        match &self.suspicion {
            Suspicion::SentEarly(Some(early)) => {
                sequence.is_none_or(|it| accepted.has_reached(it)) && early.contains(fingerprint)
            }
            Suspicion::SentEarly(None) => sequence.is_some_and(|it| accepted.has_completed(it)),
            Suspicion::None | Suspicion::Reconnected(_) => false,
        }
    }

    /// Whether a first send comes after one that was dropped. That one has timed out, or will be resent behind it.
    pub fn overtakes_stray(&self, sequence_id: u64) -> bool {
        self.suspicion.early_sends().is_some_and(|early| early.has_stray_before(sequence_id))
    }

    /// Whether a new send may have a number that was used before. Go's goroutines send out of order, but never give one twice.
    pub fn repeats_number(&self, sequence: Sequence, accepted: Numbers) -> bool {
        accepted.covers(sequence) && (accepted.ends_with(sequence) || !self.may_overtake)
    }

    /// A send is to be stored, while so many have `unread` receipts or none.
    pub fn on_new_send(&mut self, fingerprint: Fingerprint, unread: usize) {
        if let Suspicion::SentEarly(watch) = &mut self.suspicion {
            watch.take_if(|early| early.note(fingerprint, unread));
        }
    }
}

/// Receipts, and the passing of time.
impl SessionQuirks {
    /// Takes the answer to a ping that followed the receipts up to `end`, and so many other `commands`. Returns how far
    /// the receipts are now known to be read.
    pub fn on_pong(&mut self, end: Offset, commands: impl FnOnce() -> u64) -> Offset {
        let Some(Reconnected { pongs, stragglers }) = self.suspicion.reconnected() else { return end };
        pongs.weigh(Pong { end, commands: commands() }, stragglers.is_some())
    }

    /// Whether a pong is in doubt that more traffic would settle. With stragglers only silence does, and a shared
    /// connection may never be silent.
    pub fn is_pong_worth_awaiting(&self) -> bool {
        matches!(&self.suspicion, Suspicion::Reconnected(it) if it.pongs.is_open() && it.stragglers.is_none())
    }

    pub fn on_housekeeping(&mut self, receipts: Tally) {
        match &mut self.suspicion {
            Suspicion::SentEarly(watch) if receipts.read > 0 => _ = watch.take_if(|early| early.age()),
            Suspicion::Reconnected(it) => it.stragglers.iter_mut().for_each(|stragglers| stragglers.age()),
            Suspicion::None | Suspicion::SentEarly(_) => {}
        }
    }

    /// Housekeeping has found it quiet, with no ping on its way. Returns whether another ping could settle a doubt.
    pub fn on_rest(&mut self) -> bool {
        // A dropped twin will be resent ahead of later sends, and must not end the comparing before them.
        let has_dropped = self.suspicion.stragglers().is_some_and(Stragglers::has_dropped);
        !has_dropped && self.suspicion.reconnected().is_some_and(|it| it.pongs.rest())
    }

    /// About what they take beside this value.
    #[inline]
    pub fn bytes(&self) -> usize {
        match &self.suspicion {
            Suspicion::None => 0,
            Suspicion::SentEarly(watch) => watch.as_ref().map_or(0, |early| early.bytes()),
            Suspicion::Reconnected(it) => {
                size_of::<DoubtedPongs>() + it.stragglers.as_ref().map_or(0, |it| it.bytes())
            }
        }
    }
}
