//! An exhaustive check of one transaction, with a coordinator and two participants.
//!
//! Each shard has a memory and a disk, and may be taken over at any time, any number of times. A letter that was once
//! sent may arrive at any later time, again, or never. The transaction may time out, and its ending be forgotten, at any
//! moment. Unlike the other models, this one has rules of its own; the simulator checks the code that follows them.

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

/// A short cut that the protocol must not take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    AnnounceBeforeSaving,
    ForgetBeforeAllReport,
    SuccessorTrustsItsList,
    ReportBeforeSaving,
    ReportWithSendInFlight,
    ParticipantTimesOut,
    ReplayShowsEntries,
    /// A participant believes an "unknown" from before the transaction began, or from a deposed coordinator.
    BelieveStaleUnknown,
}

impl Flaw {
    pub const ALL: [Self; 8] = [
        Self::AnnounceBeforeSaving,
        Self::ForgetBeforeAllReport,
        Self::SuccessorTrustsItsList,
        Self::ReportBeforeSaving,
        Self::ReportWithSendInFlight,
        Self::ParticipantTimesOut,
        Self::ReplayShowsEntries,
        Self::BelieveStaleUnknown,
    ];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Ending {
    Commit,
    Abort,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    memory: Coordinator,
    disk: Coordinator,
    is_successor: bool,
    participants: [Participant; 2],
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Coordinator {
    /// It stays for the check's sake when it is forgotten.
    ending: Option<Ending>,
    is_forgotten: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Participant {
    /// Whether the coordinator waits for its report.
    is_listed: bool,
    takes_sends: bool,
    entry: Entry,
    /// Whether the entry was appended before the transaction ended, so that it must share its fate.
    is_timely: bool,
    heard: Option<Ending>,
    saved: Option<Ending>,
    letters: Letters,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Entry {
    #[default]
    None,
    Appended,
    Confirmed,
}

/// Those that have ever been sent between a participant and the coordinator. A query may always be under way.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Letters {
    open: bool,
    /// By [`Ending`]. "Unknown" counts as an abort.
    ended: [bool; 2],
    report: bool,
}

/// Visits every reachable state, and counts them. The error is the shortest way to a broken promise.
pub fn check(flaw: Option<Flaw>) -> Result<usize, Vec<&'static str>> {
    let mut reached = IndexMap::<_, _, FxBuildHasher>::from_iter([(State::default(), (0, ""))]);
    let mut index = 0;
    while let Some((&now, _)) = reached.get_index(index) {
        if let Some(violation) = now.violation() {
            let back = std::iter::successors(Some(index), |&index| Some(reached[index].0))
                .take_while(|&index| index > 0);
            let mut trace: Vec<_> =
                [violation].into_iter().chain(back.map(|index| reached[index].1)).collect();
            trace.reverse();
            return Err(trace);
        }
        let mut step = |words, is_possible: bool, change: &dyn Fn(&mut State)| {
            if is_possible {
                let mut next = now;
                change(&mut next);
                reached.entry(next).or_insert((index, words));
            }
        };
        now.coordinator_steps(flaw, &mut step);
        for who in 0..now.participants.len() {
            now.participant_steps(who, flaw, &mut step);
        }
        index += 1;
    }
    Ok(reached.len())
}

type Step<'a> = dyn FnMut(&'static str, bool, &dyn Fn(&mut State)) + 'a;

impl State {
    fn violation(&self) -> Option<&'static str> {
        let mut stored = self.participants.iter().filter(|participant| participant.entry == Entry::Confirmed);
        stored.find_map(|participant| match (participant.heard?, self.disk.ending) {
            (Ending::Commit, None | Some(Ending::Abort)) => Some("and now an uncommitted entry is shown"),
            (Ending::Abort, Some(Ending::Commit)) if participant.is_timely => {
                Some("and now a commit is torn")
            }
            _ => None,
        })
    }

    fn coordinator_steps(&self, flaw: Option<Flaw>, step: &mut Step) {
        let is_open = self.memory.ending.is_none();
        step("the client commits", is_open, &|next| next.memory.ending = Some(Ending::Commit));
        step("the transaction is aborted", is_open, &|next| next.memory.ending = Some(Ending::Abort));
        step("the coordinator saves", true, &|next| next.disk = next.memory);
        let knows_all = !self.is_successor || flaw == Some(Flaw::SuccessorTrustsItsList);
        let is_settled = knows_all && self.participants.iter().all(|participant| !participant.is_listed);
        let may_forget = is_settled
            || self.memory.ending == Some(Ending::Abort)
            || flaw == Some(Flaw::ForgetBeforeAllReport);
        step("the coordinator forgets", !is_open && may_forget, &|next| next.memory.is_forgotten = true);
        step("the coordinator is taken over", true, &|next| {
            next.memory = next.disk;
            next.is_successor = true;
            for participant in &mut next.participants {
                participant.is_listed = false;
            }
        });
    }

    fn participant_steps(&self, who: usize, flaw: Option<Flaw>, step: &mut Step) {
        let (me, has) = (self.participants[who], |planted| flaw == Some(planted));
        let mut step = |words, is_possible, change: &dyn Fn(&mut Participant)| {
            step(words, is_possible, &|next| change(&mut next.participants[who]))
        };
        step("the coordinator says that it is open", self.memory.ending.is_none(), &|next| {
            next.is_listed = true;
            next.letters.open = true;
        });
        let told = if has(Flaw::AnnounceBeforeSaving) { self.memory } else { self.disk };
        if let Some(ending) = told.ending {
            step("the coordinator tells the ending", !told.is_forgotten, &|next| {
                next.letters.ended[ending as usize] = true
            });
        }
        step(
            "the coordinator says \"unknown\"",
            told.is_forgotten || has(Flaw::BelieveStaleUnknown),
            &|next| next.letters.ended[Ending::Abort as usize] = true,
        );
        step("the coordinator hears a report", me.letters.report, &|next| next.is_listed = false);

        step("a participant hears that it is open", me.letters.open && me.heard.is_none(), &|next| {
            next.takes_sends = true
        });
        step("it appends a send", me.takes_sends && me.heard.is_none() && me.entry == Entry::None, &|next| {
            next.entry = Entry::Appended;
            next.is_timely = self.memory.ending.is_none();
        });
        step("its entry is confirmed", me.entry == Entry::Appended, &|next| next.entry = Entry::Confirmed);
        for ending in [Ending::Commit, Ending::Abort] {
            let is_told = me.letters.ended[ending as usize]
                || (ending == Ending::Abort && has(Flaw::ParticipantTimesOut));
            step("a participant settles", is_told && me.heard.is_none(), &|next| next.heard = Some(ending));
        }
        step("a participant saves", me.entry == Entry::Confirmed, &|next| next.saved = next.heard);
        let may_report = match me.entry {
            Entry::None => true,
            Entry::Appended => has(Flaw::ReportWithSendInFlight),
            Entry::Confirmed => me.saved.is_some() || has(Flaw::ReportBeforeSaving),
        };
        step("a participant reports", me.heard == Some(Ending::Commit) && may_report, &|next| {
            next.letters.report = true
        });
        step("a participant is taken over", true, &|next| {
            next.takes_sends = false;
            next.heard = next.saved.or(has(Flaw::ReplayShowsEntries).then_some(Ending::Commit));
            if next.entry == Entry::Appended {
                next.entry = Entry::None;
            }
        });
    }
}
