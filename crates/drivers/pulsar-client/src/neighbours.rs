//! Naming a slice's topics so that a few machines serve them all.
//!
//! Some virtual networks charge for each peer that a machine talks to. There a fleet in which every
//! client talks to every broker measures the network, and not the cluster.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use pulsar_wire::{Command, Lookup, LookupOutcome};
use records::TopicName;

use crate::clock::{Clock, SECOND};
use crate::hosts::{Hosts, address};
use crate::links::{Arrival, Links, Route};

/// A machine that serves any topics at all is hit long before this.
const TRIES_MAX: usize = 10_000;

/// Adds to each name the first suffix with which one of the slice's `count` machines would serve it.
pub fn move_near(
    names: &mut [&mut TopicName],
    service_url: &str,
    (slice, slices): (usize, usize),
    count: usize,
) -> Result<()> {
    let (clock, mut hosts) = (Clock::start(), Hosts::parse(service_url)?);
    let mut machines: Vec<_> = hosts.addresses().map(|address| machine(address).to_owned()).collect();
    machines.sort_unstable();
    machines.dedup();
    let first = slice * machines.len() / slices;
    machines.rotate_left(first);
    machines.truncate(count);

    let mut links = Links::new(30 * SECOND, clock)?;
    let pool = links.add_pool(1);
    let link = links.join(pool, Route::direct(hosts.next(0).to_owned()), 0);
    let mut far = Vec::from_iter(0..names.len());
    for suffix in 0..TRIES_MAX {
        let tried = |name: &TopicName| format!("{name}-{suffix}");
        let mut unanswered = far.len();
        for index in far.drain(..) {
            let lookup = Lookup { topic: tried(names[index]), request_id: index as u64, ..Lookup::default() };
            links.request(link, lookup.into());
        }
        while unanswered > 0 {
            let mut arrivals = Vec::new();
            links.flush();
            links.receive(Duration::from_millis(100), &mut arrivals)?;
            for arrival in arrivals {
                let Arrival::Frame(_, frame) = arrival else { bail!("a broker of {service_url} hung up") };
                let Command::LookupResponse(answer) = frame.command else { continue };
                let (index, broker) = (answer.request_id as usize, address(answer.broker_url()));
                unanswered -= 1;
                if answer.outcome() != LookupOutcome::Failed
                    && machines.iter().any(|near| near == machine(&broker))
                {
                    *names[index] = tried(names[index]).parse()?;
                } else {
                    far.push(index);
                }
            }
        }
        if far.is_empty() {
            break;
        }
    }
    ensure!(far.is_empty(), "{} serve no topics", machines.join(", "));
    Ok(())
}

fn machine(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(machine, _)| machine)
}
