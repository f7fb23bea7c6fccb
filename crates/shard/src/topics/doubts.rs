//! Resends that their numbers cannot tell from new sends.
//!
//! In the Go and C++ clients a send can overtake one with a lower number, and all clients give the chunks
//! of a message one number. So a low number may be something that was never stored. But clients resend in
//! the order in which they first sent, and what is stored is a prefix of that. So doubtful sends wait. If a
//! known duplicate comes after them, as the last stored entry would, they are duplicates too. If something
//! new comes first, or the client has no more to resend, they are new.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::Time;
use ledger::log::Log;
use pulsar_wire::{Body, Command};

use super::publish::Publish;
use super::{Context, Route, Shared, Topics};
use crate::port::Clients;

/// A client resends all at once. When it has paused for this long and then answers a ping, it has finished;
/// the pause alone could be the network's.
const PAUSE: Duration = Duration::from_millis(100);
const POLL: Duration = Duration::from_millis(20);
/// For a whole lane. Beyond it a doubtful send is stored, perhaps for the second time.
const BYTES_MAX: usize = 64 << 20;

#[derive(Debug, Default)]
pub struct Doubts(BTreeMap<Route, Doubt>);

#[derive(Debug, Default)]
struct Doubt {
    sends: Vec<(Publish, Body)>,
    look_at: Time,
    is_pinged: bool,
}

impl Doubts {
    pub fn has(&self, route: Route) -> bool {
        self.0.contains_key(&route)
    }

    pub fn take(&mut self, route: Route, shared: &mut Shared) -> Vec<(Publish, Body)> {
        let sends = self.0.remove(&route).map(|doubt| doubt.sends).unwrap_or_default();
        shared.doubtful_bytes -= sends.iter().map(|(_, body)| size_of_send(body)).sum::<usize>();
        sends
    }
}

impl Topics {
    pub(super) fn hold_doubtful(
        &mut self,
        route: Route,
        publish: Publish,
        body: Body,
        cx: &mut Context<impl Log, impl Clients>,
    ) {
        probe::reached("publish: a doubtful send waits");
        cx.shared.doubtful_bytes += size_of_send(&body);
        let doubt = self.doubts.0.entry(route).or_default();
        doubt.sends.push((publish, body));
        (doubt.look_at, doubt.is_pinged) = (cx.now.time + PAUSE, false);
        self.agenda.retry_held_by(doubt.look_at);
        if cx.shared.doubtful_bytes > BYTES_MAX {
            self.end_resends(route, cx);
        }
    }

    /// The producer has got past all that is stored, so what waits is new.
    pub(super) fn end_resends(&mut self, route: Route, cx: &mut Context<impl Log, impl Clients>) {
        self.producers.get_mut(&route).expect("its doubts go when a producer does").is_resending = false;
        for (publish, body) in self.doubts.take(route, cx.shared) {
            probe::reached("publish: a doubtful send is new");
            self.append(publish, body, cx);
        }
    }

    pub(super) fn review_doubts(&mut self, cx: &mut Context<impl Log, impl Clients>) {
        let (now, mut finished) = (cx.now.time, Vec::new());
        for (&route, doubt) in &mut self.doubts.0 {
            let is_awaited = cx.shared.unanswered_pings.contains_key(&route.client);
            if doubt.is_pinged && !is_awaited {
                finished.push(route);
            } else if doubt.look_at <= now {
                if !is_awaited {
                    cx.shared.unanswered_pings.insert(route.client, now);
                    cx.clients.send(route.client, &Command::Ping, None);
                }
                (doubt.look_at, doubt.is_pinged) = (now + POLL, true);
            }
            self.agenda.retry_held_by(doubt.look_at);
        }
        finished.into_iter().for_each(|route| self.end_resends(route, cx));
    }
}

fn size_of_send(body: &Body) -> usize {
    body.bytes.len() + size_of::<(Publish, Body)>()
}
