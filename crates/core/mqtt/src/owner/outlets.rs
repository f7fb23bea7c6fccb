//! A lane's outlets: when each begins and ends, and which of them have work.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use lane::{Lane, Protocol};
use ledger::Epoch;
use records::TopicName;
use rustc_hash::FxHashMap;
use topics::Attachment;
use topics::devices::{Answer, LaneId, Objection, Segment, Source, TopicNews};

use super::client::{self, Client, Heard, OwnAttachment};
use super::guests::{Host, subscriptions_of};
use super::outlet::{Broken, Listening, Outlet};
use super::tap::{Tap, WINDOW_MAX};
use crate::letters::Asker;
use crate::names::is_shared;
use crate::stream::SIGN_OF_LIFE;

/// A run ends if its edge confirms nothing for this long, so that a share's other members get its messages.
const UNCONFIRMED_MAX: Duration = Duration::from_secs(5);

/// Its topic draws it at random, so no device can choose numbers that hash alike.
type GuestNumber = u64;

/// Each is known by its guest's number.
#[derive(Default)]
pub struct Outlets {
    /// With the epoch of its shard. It must not go on if the shard has been elsewhere meanwhile.
    by_guest: FxHashMap<GuestNumber, (Option<Epoch>, Box<Outlet>)>,
    by_consumer: FxHashMap<OwnAttachment, u64>,
    /// Those that have had a tap on a share.
    sharing: BTreeSet<u64>,
    /// Those that have work now, and those that may have to repeat a segment.
    awake: BTreeSet<u64>,
    unconfirmed: BTreeSet<u64>,
    /// How much memory they have given back since waiting entries last tried for some.
    freed: usize,
    /// Whether they have passed over such an entry since then, so that those behind it may come.
    has_passed_any: bool,
}

impl Outlets {
    pub fn has_work(&self) -> bool {
        !self.awake.is_empty()
    }

    /// A guest's outlet, which is about to have work.
    fn wake(&mut self, guest: u64, lane: &mut Lane, out: &mut impl Protocol) -> Option<&mut Outlet> {
        let (epoch, outlet) = self.by_guest.get(&guest)?;
        if *epoch != lane.epoch_of(outlet.shard) {
            self.end(guest, lane, out);
            return None;
        }
        self.awake.insert(guest);
        self.by_guest.get_mut(&guest).map(|(_, outlet)| &mut **outlet)
    }

    /// Begins a run, unless that or a later one of the same connection has begun.
    pub fn listen(
        &mut self,
        (topic, asker): (TopicName, Asker),
        (guest, epoch): (u64, u64),
        listening: Listening,
        lane: &mut Lane,
        out: &mut impl Protocol,
    ) {
        if self
            .wake(guest, lane, out)
            .is_none_or(|outlet| (outlet.epoch, outlet.run) < (epoch, listening.run))
        {
            self.end(guest, lane, out);
            let outlet = Outlet::new(topic, asker, guest, listening, lane);
            self.by_guest.insert(guest, (lane.epoch_of(outlet.shard), Box::new(outlet)));
        }
        if let Some(outlet) = self.wake(guest, lane, out) {
            outlet.heard_at = lane.now().time;
            outlet.stream.show_life();
            outlet.repeat_acks(lane, out);
        }
    }

    /// Gives a guest's outlet a tap on each subscription that its filters need, and on no other.
    pub fn fit_taps(&mut self, number: u64, client: &mut Client, lane: &mut Lane, out: &mut impl Protocol) {
        self.wake(number, lane, out);
        let Some((_, outlet)) = self.by_guest.get_mut(&number) else { return };
        let Ok(store) = outlet.store(lane) else { return };
        let Some(guest) = store.guest(number) else { return };
        let (name, needed) = (guest.name.clone(), subscriptions_of(&guest.name, &guest.filters));
        let cuts = guest.cuts.clone();
        outlet.note_owed(guest);
        for tap in outlet.taps.extract_if(.., |tap| !needed.contains(&tap.subscription)) {
            self.by_consumer.remove(&tap.consumer);
            client::close(tap.consumer, lane, out);
        }
        for subscription in needed {
            if outlet.taps.iter().any(|tap| tap.subscription == subscription) {
                continue;
            }
            match Host(outlet.shard, &outlet.topic).remake(number, &subscription, lane, out) {
                Ok(()) => {
                    let consumer = client.attach(&outlet.topic, Tap::role(&subscription, &name), lane, out);
                    self.by_consumer.insert(consumer, number);
                    self.sharing.extend(is_shared(&subscription).then_some(number));
                    outlet.taps.reserve_exact(1);
                    outlet.taps.push(Tap::new(consumer, subscription));
                }
                // Only a connection that has begun without the subscription knows that it must keep trying.
                Err(refusal) if cuts.contains_key(&subscription) => {
                    let news = TopicNews::Refused(Objection::Unfit(refusal.to_string()));
                    lane.post(outlet.asker.answer(&outlet.topic, news));
                }
                Err(_) => {}
            }
        }
    }

    /// See [`Outlet::owe_again`].
    pub fn owe_again(&mut self, guest: u64, offsets: &[u64]) {
        if let Some((_, outlet)) = self.by_guest.get_mut(&guest) {
            outlet.owe_again(offsets);
        }
    }

    /// Returns whether the guest has the run with this key.
    pub fn on_answers(
        &mut self,
        (guest, key): (u64, u64),
        segment: Segment<Answer>,
        lane: &mut Lane,
        out: &mut impl Protocol,
    ) -> bool {
        let Some(outlet) = self.wake(guest, lane, out).filter(|outlet| outlet.key == key) else {
            return false;
        };
        if let Err(Broken) = outlet.on_answers(segment, lane, out) {
            self.end(guest, lane, out);
        }
        true
    }

    /// The same, for an edge that asks whether the acks of these entries are saved.
    pub fn on_question(
        &mut self,
        (guest, key): (u64, u64),
        entries: Vec<(Source, u64)>,
        lane: &mut Lane,
        out: &mut impl Protocol,
    ) -> bool {
        let Some(outlet) = self.wake(guest, lane, out).filter(|outlet| outlet.key == key) else {
            return false;
        };
        if let Err(Broken) = outlet.report_saved(entries, lane) {
            self.end(guest, lane, out);
        }
        true
    }

    pub fn on_saved(
        &mut self,
        (guest, key): (u64, u64),
        save: u64,
        lane: &mut Lane,
        out: &mut impl Protocol,
    ) {
        if let Some(outlet) = self.wake(guest, lane, out).filter(|outlet| outlet.key == key) {
            outlet.on_saved(save);
        }
    }

    pub fn on_heard(&mut self, consumer: Attachment, heard: Heard, lane: &mut Lane, out: &mut impl Protocol) {
        let Some(&guest) = self.by_consumer.get(&consumer) else { return };
        let Some(outlet) = self.wake(guest, lane, out) else { return };
        let index = outlet
            .taps
            .iter()
            .position(|tap| tap.consumer == consumer)
            .expect("it is listed for this outlet");
        match heard {
            Heard::Attached => outlet.taps[index].is_attached = true,
            Heard::Delivery(id, body, unacked) => {
                match outlet.store(lane).ok().and_then(|store| store.offset_of(id)) {
                    Some(offset) => outlet.taps[index].arrive(id, offset, body, unacked),
                    None => self.end(guest, lane, out),
                }
            }
            Heard::Withheld(id, body) => {
                self.has_passed_any |= outlet.pass_if_unwanted(index, (id, &body), lane, out)
            }
            Heard::Detached(objection) => {
                if let Some(objection) = objection {
                    lane.post(outlet.asker.answer(&outlet.topic, TopicNews::Refused(objection)));
                } else if outlet.store(lane).is_ok() {
                    // An operator may have deleted it. Retention must keep what comes until the next run.
                    let host = Host(outlet.shard, &outlet.topic);
                    _ = host.remake(guest, &outlet.taps[index].subscription, lane, out);
                }
                self.end(guest, lane, out);
            }
            Heard::Stored => unreachable!("a consumer sends nothing"),
        }
    }

    /// Ends a guest's run, if it has one.
    pub fn end(&mut self, guest: u64, lane: &mut Lane, out: &mut impl Protocol) {
        let Some((_, outlet)) = self.by_guest.remove(&guest) else { return };
        lane.post(outlet.asker.answer(&outlet.topic, TopicNews::RunEnded(outlet.key)));
        self.sharing.remove(&guest);
        self.freed += outlet.held_bytes();
        for tap in outlet.taps {
            tap.save_progress(lane, out);
            self.by_consumer.remove(&tap.consumer);
            client::close(tap.consumer, lane, out);
        }
    }

    /// Ends the runs whose edges have not been heard for long and those that are in the way, or else all of them.
    pub fn end_silent(&mut self, is_all: bool, lane: &mut Lane, out: &mut impl Protocol) {
        // A link that was idle has been closed, and cannot fail.
        self.end_lost_members(|edge, lane| lane.is_known_dead(edge.broker), lane, out);
        let now = lane.now().time;
        let silent = self.by_guest.iter().filter(|(_, (_, outlet))| {
            is_all || now - outlet.heard_at > 3 * SIGN_OF_LIFE || outlet.is_in_the_way(now)
        });
        for guest in silent.map(|(&guest, _)| guest).collect::<BTreeSet<_>>() {
            self.end(guest, lane, out);
        }
    }

    /// Ends the runs of shares' members whose edges may have died, so that the others get their messages. An edge that lives
    /// begins another.
    fn end_lost_members(
        &mut self,
        is_lost: impl Fn(LaneId, &Lane) -> bool,
        lane: &mut Lane,
        out: &mut impl Protocol,
    ) {
        let is_lost =
            |guest: &u64| self.by_guest[guest].1.asker.edge_lane().is_some_and(|edge| is_lost(edge, lane));
        for guest in self.sharing.iter().copied().filter(is_lost).collect::<Vec<_>>() {
            probe::reached("devices: a share's member is lost with its edge");
            self.end(guest, lane, out);
        }
    }

    pub fn tick(&mut self, lane: &mut Lane, out: &mut impl Protocol) {
        let lost = lane.take_lost_neighbours();
        if !lost.is_empty() {
            self.end_lost_members(|edge, _| lost.contains(&edge), lane, out);
        }
        if mem::take(&mut self.has_passed_any) || self.freed > WINDOW_MAX.1 {
            self.freed = 0;
            lane.retry_deliveries(out);
        }
        self.awake.append(&mut self.unconfirmed);
    }

    pub fn serve(&mut self, lane: &mut Lane, out: &mut impl Protocol) {
        for guest in mem::take(&mut self.awake) {
            let Some(outlet) = self.wake(guest, lane, out) else { continue };
            let held = outlet.held_bytes();
            let served = outlet.serve(lane, out);
            let freed = held.saturating_sub(outlet.held_bytes());
            let (is_waiting, waited) = (outlet.is_waiting(), outlet.stream.retry.waited(lane.now().time));
            self.freed += freed;
            if !matches!(served, Ok(true)) {
                self.awake.remove(&guest);
            }
            if served.is_err() || waited > UNCONFIRMED_MAX {
                self.end(guest, lane, out);
            } else if is_waiting {
                self.unconfirmed.insert(guest);
            }
        }
    }
}
