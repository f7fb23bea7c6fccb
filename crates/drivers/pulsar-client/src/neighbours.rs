//! Naming a slice's topics so that a few machines serve them all.
//!
//! Some virtual networks charge for each peer that a machine talks to. There a fleet in which every
//! client talks to every broker measures the network, and not the cluster.

use anyhow::{Result, ensure};
use records::TopicName;

use crate::Questions;
use crate::hosts::Hosts;

/// A machine that serves any topics at all is hit long before this.
const TRIES_MAX: usize = 10_000;

/// Adds to each name the first suffix with which one of the slice's `count` machines would serve it.
pub fn move_near(
    names: &mut [&mut TopicName],
    service_url: &str,
    (slice, slices): (usize, usize),
    count: usize,
) -> Result<()> {
    let hosts = Hosts::parse(service_url)?;
    let mut machines: Vec<_> = hosts.addresses().map(|address| machine(address).to_owned()).collect();
    machines.sort_unstable();
    machines.dedup();
    let first = slice * machines.len() / slices;
    machines.rotate_left(first);
    machines.truncate(count);

    let mut questions = Questions::new(service_url)?;
    let mut far = Vec::from_iter(0..names.len());
    for suffix in 0..TRIES_MAX {
        let tried = |name: &TopicName| format!("{name}-{suffix}");
        let lanes = questions.lanes_of(far.iter().map(|&index| tried(names[index])))?;
        for (index, lane) in std::mem::take(&mut far).into_iter().zip(lanes) {
            if lane.is_some_and(|lane| machines.iter().any(|near| near == machine(&lane))) {
                *names[index] = tried(names[index]).parse()?;
            } else {
                far.push(index);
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
