//! Where the log ends, as a pure function of what the seats have said.
//!
//! An entry is *present* if any seat has it. It is *absent* only when the old owner can never have
//! confirmed it, and never will. Time plays no part: a seat that has not answered has said nothing.

use std::collections::BTreeMap;

use probe::Bug;

use crate::protocol::Fenced;
use crate::{Entry, EntryId, Extent, Incarnation, LedgerId, Replication, Seat, SeatSet};

/// What is known of one seat of a fenced generation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Testimony {
    /// It has not answered the fence, and may still be taking appends.
    Silent,
    /// Its disk was replaced or declared lost, with whatever it held.
    Gone,
    /// It can take no more appends, but may have forgotten some: it has restarted, perhaps on an old
    /// copy of its disk, or has found damage.
    Doubtful(Fenced),
    /// It is fenced, and still has every entry that it accepted.
    Sure(Fenced),
    /// The seat never had a node, so it holds nothing for certain.
    Empty,
}

/// Where a fenced generation's ledgers end.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Decision {
    /// The final length of every ledger that has entries.
    pub ends: BTreeMap<LedgerId, Extent>,
    /// The entries within those ends that no seat knew to be confirmed. They may need more copies.
    pub recovered: Vec<Recovered>,
}

/// An entry that recovery keeps because some seat has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recovered {
    /// As the first of those seats sent it.
    pub entry: Entry,
    /// The seats known to have it, synced.
    pub held_by: SeatSet,
}

impl Testimony {
    /// Classifies a fence reply, by comparing the node that sent it with the seat as it was when the generation
    /// opened.
    pub fn new(seat: &Seat, responder: &Seat, mut reply: Fenced) -> Self {
        if responder.disk != seat.disk {
            probe::reached("recovery: a seat came back with a new disk");
            return Self::Gone;
        }
        let claimed = reply.entries.len();
        reply.entries.retain(|entry| entry.payload.is_intact());
        reply.damaged =
            (reply.damaged || reply.entries.len() < claimed) && !probe::planted(Bug::DamageIsAbsence);
        reply.damaged |= seat.incarnation == Incarnation::SUBSTITUTE;
        let restarted = responder.incarnation != seat.incarnation && !probe::planted(Bug::DoubtfulIsSure);
        if reply.damaged || restarted { Self::Doubtful(reply) } else { Self::Sure(reply) }
    }

    /// Whether this says more than `earlier`, from the same seat.
    pub fn outweighs(&self, earlier: &Self) -> bool {
        let weight = |testimony: &Self| match testimony {
            Self::Silent => 0,
            Self::Gone => 1,
            Self::Doubtful(reply) if reply.damaged => 2,
            Self::Doubtful(_) => 3,
            Self::Sure(_) | Self::Empty => 4,
        };
        weight(self) > weight(earlier)
    }

    /// Whether the seat is known to have lost something. Qa such seats could hide a confirmed entry.
    pub fn admits_loss(&self) -> bool {
        *self == Self::Gone || self.reply().is_some_and(|reply| reply.damaged)
    }

    fn reply(&self) -> Option<&Fenced> {
        match self {
            Self::Doubtful(reply) | Self::Sure(reply) => Some(reply),
            Self::Silent | Self::Gone | Self::Empty => None,
        }
    }
}

/// Decides where the ledgers end, or returns `None` if more seats must answer. `testimonies` is indexed by seat.
pub fn decide(replication: Replication, testimonies: &[Testimony]) -> Option<Decision> {
    let replication = replication.for_seats(testimonies.len());
    // Every write set, even one that no reply mentions: an unfenced one could still confirm entries and
    // pass barriers. And once all are settled, whatever is not present is absent.
    let settled = replication.write_sets().all(|set| unnamed_is_absent(replication, set, testimonies));
    let hasty =
        probe::planted(Bug::OneFenceReplySuffices) && testimonies.iter().any(|seat| seat.reply().is_some());
    (settled || hasty).then(|| walk(testimonies))
}

/// The decision that an operator may accept when [`decide`] never will: every seat has been heard, and
/// what none of them has is given up, although it may have been confirmed.
pub(super) fn decide_despite_loss(testimonies: &[Testimony]) -> Option<Decision> {
    (!testimonies.contains(&Testimony::Silent)).then(|| walk(testimonies))
}

/// Whether an entry of this write set that no reply names is absent.
fn unnamed_is_absent(replication: Replication, write_set: SeatSet, testimonies: &[Testimony]) -> bool {
    let count = |is: fn(&Testimony) -> bool| write_set.iter().filter(|&seat| is(&testimonies[seat])).count();
    let sure = count(|seat| matches!(seat, Testimony::Sure(_) | Testimony::Empty));
    let silent = count(|seat| matches!(seat, Testimony::Silent));
    let lossy = count(Testimony::admits_loss);
    // Either too few seats are left to have confirmed it, or all have been asked and one of the Qa
    // copies of a confirmed entry would have turned up.
    let lossy_limit = replication.ack_quorum() + usize::from(probe::planted(Bug::TwoLossesOk));
    sure >= replication.veto_quorum() || (silent == 0 && lossy < lossy_limit)
}

/// Walks each ledger up from its highest confirmed end, to its first entry that no seat has.
fn walk(testimonies: &[Testimony]) -> Decision {
    let mut decision = Decision::default();
    let mut present: BTreeMap<(LedgerId, EntryId), Recovered> = BTreeMap::new();
    for (seat, reply) in testimonies.iter().enumerate().filter_map(|(seat, said)| Some((seat, said.reply()?)))
    {
        for &(ledger, confirmed_end) in &reply.confirmed_ends {
            let end = decision.ends.entry(ledger).or_default();
            *end = confirmed_end.max(*end);
        }
        for entry in &reply.entries {
            let unheld = || Recovered { entry: entry.clone(), held_by: SeatSet::EMPTY };
            present.entry((entry.ledger, entry.id)).or_insert_with(unheld).held_by.insert(seat);
        }
    }
    for ((ledger, id), recovered) in present {
        let end = decision.ends.entry(ledger).or_default();
        if id == end.entries {
            end.push(&recovered.entry.payload);
            decision.recovered.push(recovered);
        } else if id > end.entries {
            probe::reached("recovery: dropped an entry beyond a hole");
        }
    }
    decision.ends.retain(|_, end| end.entries > 0);
    decision
}
