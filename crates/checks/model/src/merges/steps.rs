//! All that can happen next, and the promises that must hold whatever does.

use std::fmt::Arguments;

use ledger::volume::may_delete_leftovers;

use super::rules;
use super::state::{Attempt, BOTH_SOURCES, GENERATIONS, Merge, NODES, SOURCES, State, members};

type Visit<'a> = &'a mut dyn FnMut(State, Arguments);

/// The sources whose messages these generations hold, and whether any is held twice.
fn messages_in(generations: u8) -> (u8, bool) {
    let each = members(generations).map(|it| if it < SOURCES { 1 << it } else { BOTH_SOURCES });
    each.fold((0, false), |(all, is_doubled), own| (all | own, is_doubled || all & own != 0))
}

pub fn violation(state: &State) -> Option<&'static str> {
    let history = rules::history(state);
    let (messages, is_doubled) = messages_in(history);
    if is_doubled {
        Some("a message is listed twice")
    } else if messages != BOTH_SOURCES && !state.has_expired {
        Some("a message is not listed")
    } else if messages & state.gone != 0 {
        Some("a deleted message is back")
    } else if (0..NODES).any(|node| state.bad != Some(node) && history & !state.disks[node] != 0) {
        Some("a sound disk lacks a listed generation")
    } else {
        None
    }
}

pub fn steps(now: &State, visit: Visit) {
    // What is known of a draft that no owner will complete makes no difference, and would only multiply the states.
    let mut visit = |mut next: State, words: Arguments| {
        let merge = next.merge;
        for number in
            (SOURCES..GENERATIONS).filter(|&it| ![Merge::Copying(it), Merge::Completing(it)].contains(&merge))
        {
            next.attempts[number] = Attempt::default();
        }
        visit(next, words);
    };
    let history = rules::history(now);
    (0..NODES).for_each(|node| of_node(now, node, &mut visit));
    of_owner(now, history, &mut visit);
    of_trimmer(now, history, &mut visit);
    visit(rolled(State { merge: Merge::None, ..*now }), format_args!("another broker takes over"));
    for listed in [now.listed, now.surely_listed] {
        let recorded = if now.has_expired { 0 } else { listed };
        let rebuilt = State { recorded, surely_listed: listed, merge: Merge::None, ..*now };
        visit(rolled(rebuilt), format_args!("the store is rebuilt from contents that list {listed:04b}"));
    }
}

fn rolled(state: State) -> State {
    State { listed: rules::history(&state), is_described: false, ..state }
}

fn of_node(now: &State, node: usize, visit: Visit) {
    let mut restarted = *now;
    restarted.attempts.iter_mut().for_each(|attempt| attempt.restarted |= 1 << node);
    visit(restarted, format_args!("node {node} restarts"));
    if now.bad.is_none_or(|bad| bad == node) {
        (restarted.bad, restarted.disks[node]) = (Some(node), 0);
        visit(restarted, format_args!("node {node} restarts on a copy of its disk that has nothing"));
    }
    if now.bad == Some(node) {
        let mut next = State { bad: None, ..*now };
        next.disks[node] |= now.recorded & (now.in_force | BOTH_SOURCES);
        visit(next, format_args!("node {node} catches up"));
    }
    let mut swept = *now;
    swept.disks[node] &= now.recorded;
    visit(swept, format_args!("node {node} drops what has no record"));
    for draft in members(now.recorded & !now.in_force & !BOTH_SOURCES) {
        let [mut copied, mut sent, mut applied] = [*now; 3];
        copied.disks[node] |= 1 << draft;
        visit(copied, format_args!("node {node} copies draft {draft}"));
        if now.attempts[draft].vouching >> node & 1 == 0 && rules::vouches(now, draft, node) {
            sent.attempts[draft].vouching |= 1 << node;
        }
        visit(sent, format_args!("node {node} sends its vouch for draft {draft}"));
        applied.attempts[draft].vouched |= now.attempts[draft].vouching & 1 << node;
        visit(applied, format_args!("the vouch of node {node} for draft {draft} applies"));
    }
}

fn of_owner(now: &State, history: u8, visit: Visit) {
    visit(
        State { is_described: true, surely_listed: now.listed, ..*now },
        format_args!("the contents are confirmed"),
    );
    match now.merge {
        Merge::None if history == BOTH_SOURCES && !now.has_expired && now.next_draft < GENERATIONS => {
            let draft = now.next_draft;
            let (merge, recorded) = (Merge::Copying(draft), now.recorded | 1 << draft);
            visit(
                rolled(State { merge, recorded, next_draft: draft + 1, ..*now }),
                format_args!("a roll records draft {draft}"),
            );
        }
        Merge::Copying(draft) => {
            visit(State { merge: Merge::None, ..*now }, format_args!("the owner calls the merge off"));
            if rules::is_copied(now, draft) {
                visit(
                    State { merge: Merge::Completing(draft), ..*now },
                    format_args!("the owner sends the last swap"),
                );
            }
        }
        Merge::Completing(draft) if rules::may_complete(now, draft) => {
            let next = State { merge: Merge::None, in_force: now.in_force | 1 << draft, ..*now };
            visit(rolled(next), format_args!("volume {draft} is put in force"));
        }
        Merge::None | Merge::Completing(_) => {}
    }
}

fn of_trimmer(now: &State, history: u8, visit: Visit) {
    if now.is_described {
        visit(
            State { has_expired: true, ..*now },
            format_args!("the messages expire, and the contents note that"),
        );
    }
    let own = match now.merge {
        Merge::None => 0,
        Merge::Copying(draft) | Merge::Completing(draft) => 1 << draft,
    };
    let leftovers = now.recorded & !history & !own;
    let is_unwanted = |&generation: &usize| match leftovers >> generation & 1 {
        1 => may_delete_leftovers(now.is_described),
        _ => now.has_expired && !rules::must_keep(now, generation, leftovers != 0),
    };
    for generation in members(history | leftovers).filter(is_unwanted) {
        let mut next = State { recorded: now.recorded & !(1 << generation), ..*now };
        next.gone |= messages_in(history & 1 << generation).0;
        visit(next, format_args!("the record of generation {generation} is deleted"));
    }
}
