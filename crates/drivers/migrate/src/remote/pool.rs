//! A cluster's idle links, and finding the broker that owns a topic.

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use migration::Result;
use pulsar_wire::{Command, Lookup, LookupOutcome};

use super::access::Access;
use super::link::{Link, Pulse, Route};

const IDLE_MAX: usize = 1024;
const PULSE: Duration = Duration::from_secs(2);
const REDIRECTS_MAX: usize = 20;

pub struct Pool {
    access: Arc<Access>,
    /// The oldest is at the front.
    idle: Mutex<VecDeque<Link>>,
    pulses: Arc<Mutex<Vec<Pulse>>>,
    /// Which host of the service URL is asked. It moves on when that one fails.
    current: AtomicUsize,
}

/// A link that goes back to its pool, unless it is broken.
pub struct Lent<'a> {
    pool: &'a Pool,
    link: Option<Link>,
}

impl Pool {
    pub fn new(access: Arc<Access>) -> Self {
        let pulses = Arc::new(Mutex::new(Vec::<Pulse>::new()));
        let watched = Arc::downgrade(&pulses);
        thread::spawn(move || {
            while let Some(pulses) = watched.upgrade() {
                let mut all = std::mem::take(&mut *pulses.lock().expect("a panic ends the process"));
                all.retain(Pulse::beat);
                pulses.lock().expect("a panic ends the process").append(&mut all);
                thread::sleep(PULSE);
            }
        });
        Self { access, idle: Mutex::default(), pulses, current: AtomicUsize::new(0) }
    }

    pub fn lend(&self, route: &Route) -> Result<Lent<'_>> {
        let mut idle = self.idle.lock().expect("a panic ends the process");
        let found = idle.iter().rposition(|link| link.route == *route).and_then(|index| idle.remove(index));
        drop(idle);
        let link = match found {
            Some(link) => link,
            None => {
                let link = Link::open(&self.access, route.clone())?;
                self.pulses.lock().expect("a panic ends the process").push(link.pulse());
                link
            }
        };
        Ok(Lent { pool: self, link: Some(link) })
    }

    /// A link to a host of the service URL. It fails only if each has been tried.
    pub fn any(&self) -> Result<Lent<'_>> {
        (1..self.access.hosts.len()).fold(self.current(), |found, _| found.or_else(|_| self.current()))
    }

    fn current(&self) -> Result<Lent<'_>> {
        let (hosts, current) = (&self.access.hosts, self.current.load(Relaxed));
        let route = Route { address: hosts[current % hosts.len()].clone(), behind: None };
        self.lend(&route)
            .inspect_err(|_| _ = self.current.compare_exchange(current, current + 1, Relaxed, Relaxed))
    }

    pub fn owner_of(&self, topic: &str) -> Result<Route> {
        let (mut link, mut authoritative) = (self.any()?, false);
        let entrance = link.route.address.clone();
        for _ in 0..REDIRECTS_MAX {
            let lookup = Lookup {
                topic: topic.into(),
                request_id: link.next_id(),
                authoritative,
                ..Lookup::default()
            };
            let Command::LookupResponse(found) = link.ask(lookup)? else { return Err(link.surprise()) };
            if found.outcome() == LookupOutcome::Failed {
                return Err(link.refusal(found.error(), found.message()));
            }
            let url = found
                .broker_url_tls
                .as_deref()
                .filter(|_| self.access.is_secured)
                .unwrap_or(found.broker_url());
            let broker = url.split_once("://").map_or(url, |(_, rest)| rest).trim_end_matches('/').to_owned();
            let route = match found.proxy_through_service_url {
                true => Route { address: entrance.clone(), behind: Some(broker) },
                false => Route { address: broker, behind: None },
            };
            if found.outcome() == LookupOutcome::Connect {
                return Ok(route);
            }
            (link, authoritative) = (self.lend(&route)?, found.authoritative);
        }
        Err(link.fail("it redirects a lookup without end"))
    }
}

impl Deref for Lent<'_> {
    type Target = Link;

    fn deref(&self) -> &Link {
        self.link.as_ref().expect("it is taken only when dropped")
    }
}

impl DerefMut for Lent<'_> {
    fn deref_mut(&mut self) -> &mut Link {
        self.link.as_mut().expect("it is taken only when dropped")
    }
}

impl Drop for Lent<'_> {
    fn drop(&mut self) {
        let mut link = self.link.take().expect("it is dropped once");
        let mut idle = self.pool.idle.lock().expect("a panic ends the process");
        if link.is_broken {
            // If its broker has died, each of the others would fail a step of its own.
            idle.retain(|other| other.route != link.route);
            return;
        }
        link.shrink();
        idle.push_back(link);
        if idle.len() > IDLE_MAX {
            idle.pop_front();
        }
    }
}
