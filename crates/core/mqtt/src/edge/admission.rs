//! Only so many of a namespace's connections ask for their sessions at a time, and only so many join topics. The others wait
//! here in silence, and the oldest goes first.
//!
//! Without that a crowd's questions wait at homes and topics, where they are repeated and at last given up, so that the work
//! for each device grows with the crowd. Sessions and topics have a gate each, since only a new topic needs etcd.
//! See `journal/a-fleet-comes-online.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use lane::ClientId;
use ledger::Time;
use smol_str::SmolStr;

use crate::retry::PATIENCE_IN_A_QUEUE;

/// How many connections a gate lets be under way: at least, at first and at most. At a tenth of a second for each, the most
/// is as many as a lane can serve.
const PLACES_MIN: usize = 32;
const PLACES_AT_FIRST: usize = 128;
const PLACES_MAX: usize = 512;
/// A gate gains a place for each connection that is through within this time, and loses one for each other. So where cores
/// are short, the queues at homes and topics stay short too.
const PROMPT: Duration = Duration::from_millis(600);
/// A connection that has had its place for this long goes on without it, so that one silent shard cannot take them all.
const PLACE_LASTS: Duration = Duration::from_secs(2);
/// A device is turned away after so long without a place to ask for its session. Stock clients give a call up after 30 s, and
/// a longer queue would serve only those that are about to.
const SESSION_WAIT_MAX: Duration = Duration::from_secs(20);

/// What a connection wants a place for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    Session,
    Topic,
}

/// A connection's number at a gate.
#[derive(Clone, Copy)]
pub struct Ticket(Need, u64);

/// What has become of a connection that was waiting.
pub enum Outcome {
    Placed(ClientId),
    TurnedAway(ClientId),
}

/// A lane's gates, by namespace. One namespace's crowd delays no other's devices.
#[derive(Default)]
pub struct Admission {
    gates: BTreeMap<(SmolStr, Need), Gate>,
    tickets: u64,
}

/// Both maps are by the tickets' numbers, and have since when.
struct Gate {
    places: usize,
    waiting: BTreeMap<u64, (ClientId, Time)>,
    placed: BTreeMap<u64, Time>,
}

impl Default for Gate {
    fn default() -> Self {
        Self { places: PLACES_AT_FIRST, waiting: BTreeMap::new(), placed: BTreeMap::new() }
    }
}

impl Gate {
    fn leave(&mut self, number: u64, now: Time) {
        if self.waiting.remove(&number).is_none() {
            let is_prompt = self.placed.remove(&number).is_some_and(|since| now - since <= PROMPT);
            self.places =
                (if is_prompt { self.places + 1 } else { self.places - 1 }).clamp(PLACES_MIN, PLACES_MAX);
        }
    }
}

impl Admission {
    /// Makes a connection's `ticket` fit what it needs now. Returns whether it must wait.
    #[inline]
    pub fn fit(
        &mut self,
        ticket: &mut Option<Ticket>,
        need: Option<Need>,
        (namespace, client): (&SmolStr, ClientId),
        now: Time,
    ) -> bool {
        if let Some(Ticket(past, number)) = ticket.take_if(|ticket| Some(ticket.0) != need)
            && let Some(gate) = self.gates.get_mut(&(namespace.clone(), past))
        {
            gate.leave(number, now);
        }
        let Some(need) = need else { return false };
        let gate = self.gates.entry((namespace.clone(), need)).or_default();
        let Ticket(_, number) = *ticket.get_or_insert_with(|| {
            self.tickets += 1;
            gate.waiting.insert(self.tickets, (client, now));
            Ticket(need, self.tickets)
        });
        gate.waiting.contains_key(&number)
    }

    /// Gives out the places that are free.
    pub fn advance(&mut self, now: Time) -> Vec<Outcome> {
        let mut outcomes = Vec::new();
        self.gates.retain(|&(_, need), Gate { places, waiting, placed }| {
            while let Some(oldest) = placed.first_entry().filter(|oldest| now - *oldest.get() >= PLACE_LASTS)
            {
                oldest.remove();
            }
            while let Some(oldest) = waiting.first_entry() {
                let (client, since) = *oldest.get();
                if now - since > if need == Need::Session { SESSION_WAIT_MAX } else { PATIENCE_IN_A_QUEUE } {
                    outcomes.push(Outcome::TurnedAway(client));
                } else if placed.len() < *places {
                    placed.insert(*oldest.key(), now);
                    outcomes.push(Outcome::Placed(client));
                } else {
                    break;
                }
                oldest.remove();
            }
            !placed.is_empty()
        });
        outcomes
    }
}

#[cfg(test)]
mod tests {
    use super::{PLACES_AT_FIRST as PLACES, *};

    fn crowd(admission: &mut Admission, namespace: &str, count: usize) -> Vec<Option<Ticket>> {
        let arrive = |number| {
            let mut ticket = None;
            admission.fit(&mut ticket, Some(Need::Session), (&namespace.into(), ClientId(number)), Time(0));
            ticket
        };
        (0..count as u64).map(arrive).collect()
    }

    fn placed(admission: &mut Admission, now: Time) -> Vec<u64> {
        let number = |outcome| if let Outcome::Placed(client) = outcome { Some(client.0) } else { None };
        admission.advance(now).into_iter().filter_map(number).collect()
    }

    #[test]
    fn the_oldest_gets_the_place_that_is_given_back_and_another_namespace_does_not_wait() {
        let mut admission = Admission::default();
        let mut tickets = crowd(&mut admission, "a/crowd", PLACES + 3);
        assert_eq!(placed(&mut admission, Time(0)), Vec::from_iter(0..PLACES as u64));
        admission.fit(&mut tickets[7], None, (&"a/crowd".into(), ClientId(7)), Time(0));
        assert_eq!(placed(&mut admission, Time(0)), [PLACES as u64, PLACES as u64 + 1]);
        crowd(&mut admission, "a/bystander", 1);
        assert_eq!(placed(&mut admission, Time(0)), [0]);
    }

    #[test]
    fn a_gate_narrows_while_its_connections_are_slow_and_widens_once_they_are_prompt() {
        let (mut admission, mut now) = (Admission::default(), Time(0));
        let mut tickets = crowd(&mut admission, "a/crowd", 4_000);
        let mut under_way = placed(&mut admission, now);
        for (takes, places) in [(2 * PROMPT, PLACES_MIN), (PROMPT, PLACES_MAX)] {
            for _ in 0..5 {
                now = now + takes;
                for number in under_way {
                    admission.fit(
                        &mut tickets[number as usize],
                        None,
                        (&"a/crowd".into(), ClientId(number)),
                        now,
                    );
                }
                under_way = placed(&mut admission, now);
            }
            assert_eq!(under_way.len(), places);
        }
    }

    #[test]
    fn places_that_are_never_given_back_are_lost_and_a_call_that_has_waited_too_long_is_turned_away() {
        let mut admission = Admission::default();
        crowd(&mut admission, "a/crowd", 2 * PLACES + 1);
        assert_eq!(placed(&mut admission, Time(0)).len(), PLACES);
        assert_eq!(placed(&mut admission, Time(0) + PLACE_LASTS).len(), PLACES);
        let late = admission.advance(Time(0) + SESSION_WAIT_MAX + PLACE_LASTS);
        assert!(matches!(late[..], [Outcome::TurnedAway(_)]) && admission.gates.is_empty());
    }
}
