//! All that can happen next. A copy, a takeover and a deletion are each one step.

use std::fmt::Arguments;

use super::rules;
use super::state::{ALL_NODES, CONTENTS, MESSAGE, NOTE, Record, State, members, seats_of};

type Visit<'a> = &'a mut dyn FnMut(State, Arguments);

pub fn steps(now: &State, visit: Visit) {
    if now.rebuilds > 0 {
        write(now, visit);
        swap(now, visit);
        trim(now, visit);
        repair(now, visit);
        rebuild(now, visit);
    }
}

/// The ack quorums of the open generation that can still answer.
fn quorums(now: &State) -> impl Iterator<Item = u8> {
    let seats = seats_of(now.open.into());
    members(seats).map(move |silent| seats & !(1 << silent)).filter(|pair| pair & now.still == 0)
}

fn write(now: &State, visit: Visit) {
    let open = usize::from(now.open);
    for (entry, name) in [(CONTENTS, "contents"), (MESSAGE, "message")] {
        let holders = now.holders(open, entry);
        for node in members(seats_of(open) & !holders & !now.still) {
            let mut next = *now;
            next.disks[node][open] |= entry;
            visit(next, format_args!("node {node} syncs the {name} of {open}"));
        }
        if holders.count_ones() >= 2 && (now.confirmed | entry) & CONTENTS != 0 {
            let mut next = State { confirmed: now.confirmed | entry, ..*now };
            next.shown = next.log();
            visit(next, format_args!("the owner confirms the {name} of {open}"));
        }
    }
}

fn swap(now: &State, visit: Visit) {
    let Some(swaps) = now.swaps.checked_sub(1) else { return };
    let open = usize::from(now.open);
    let mut next = State { swaps, ..*now };
    next.open_next(open, now.confirmed, seats_of(open));
    visit(next, format_args!("{open} rolls"));
    for asked in quorums(now) {
        let mut next = State { swaps, ..*now };
        next.recover(open, asked, seats_of(open));
        visit(next, format_args!("{open} is recovered from the nodes {asked:04b}"));
    }
}

fn trim(now: &State, visit: Visit) {
    let open = usize::from(now.open);
    for noting in quorums(now).filter(|_| open > 0 && now.confirmed & (CONTENTS | NOTE) == CONTENTS) {
        let mut next = State { confirmed: now.confirmed | NOTE, ..*now };
        for node in members(noting) {
            next.disks[node][open] |= NOTE;
        }
        for (earlier, record) in next.closed.iter_mut().enumerate().filter(|(_, record)| record.entries != 0)
        {
            *record = if record.entries & MESSAGE == 0 {
                Record::default()
            } else {
                Record { entries: MESSAGE, ..*record }
            };
            for node in members(ALL_NODES & !now.still) {
                next.disks[node][earlier] &= record.entries;
            }
        }
        visit(next, format_args!("the contents before {open} are trimmed"));
    }
}

fn repair(now: &State, visit: Visit) {
    let Some(moves) = now.moves.checked_sub(1) else { return };
    for (generation, record) in now.closed.iter().enumerate().filter(|(_, record)| record.entries != 0) {
        for target in members(ALL_NODES & !record.holders & !now.still) {
            for former in members(record.holders) {
                let mut next = State { moves, ..*now };
                next.closed[generation].holders ^= 1 << former | 1 << target;
                next.disks[target][generation] |= record.entries;
                if now.still >> former & 1 == 0 {
                    next.disks[former][generation] = 0;
                }
                visit(next, format_args!("repair moves {generation} from node {former} to {target}"));
            }
        }
    }
}

fn rebuild(now: &State, visit: Visit) {
    if let Some(early_nodes) = now.early_nodes.checked_sub(1) {
        for node in members(ALL_NODES & !now.still) {
            visit(
                State { early_nodes, still: now.still | 1 << node, ..*now },
                format_args!("node {node} awaits a rebuild"),
            );
        }
    }
    let may_be_lost = if now.lost == 0 { ALL_NODES } else { now.lost };
    for absent in members(may_be_lost).map(|node| 1 << node).chain([0]) {
        let lost = now.lost | absent;
        let mut next = State { rebuilds: now.rebuilds - 1, lost, still: lost, ..*now };
        let rebuilt = rules::rebuild(now, ALL_NODES & !absent);
        next.closed = rebuilt.closed;
        next.has_doubted = rebuilt.has_doubts;
        next.recover(rebuilt.open, rebuilt.seats & !lost, rebuilt.seats);
        visit(next, format_args!("the store is rebuilt without the nodes {absent:04b}"));
    }
}
