//! The entries that aborts have given back, and when each is sent again.
//!
//! A consumer should get no second copy of a message that it still has. The copy's ack conflicts, which aborts another
//! transaction, which makes more copies. So an abort waits for the rest of its batch, and the nack that follows an abort
//! waits for the copy that the abort has sent. Neither is ever dropped: what stands still for a while is sent after all.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::Time;

use crate::entries::Offset;

/// A wait ends at the second sweep. The time between sweeps doubles whenever that has turned out to be too soon.
const PATIENCE: Duration = Duration::from_millis(400);
const DOUBLINGS_MAX: u32 = 8;
const ECHOES_MAX: u8 = 4;
/// A second copy is blamed on a pause that has run out within this time.
const BLAME: Duration = Duration::from_secs(10);
const ECHO_DOUBLINGS_MAX: u32 = 4;

#[derive(Debug, Default)]
pub struct Retries {
    entries: BTreeMap<Offset, Retry>,
    /// For a consumer that is served alone, and has asked for everything again.
    pause: Wait,
    next_sweep: Option<Time>,
    doublings: u32,
    /// Whether a wait has run out since the last conflict.
    has_lapsed: bool,
    has_had_conflict: bool,
    /// How many transactions a second copy has spoilt, whose nacks are still to come. Each would copy what its worker has
    /// in hand by then, and so spoil the next.
    echoes: u8,
    /// Until when a pause is to blame. An abort ends it, since that makes copies too.
    blame: Option<Time>,
    /// How often a pause has been blamed. Unlike the other doublings these outlast a commit, as the echoes do.
    echo_doublings: u32,
    /// Since the last second copy. Otherwise a message keeps failing, and a longer pause would not help.
    has_committed: bool,
}

#[derive(Debug, Default)]
struct Retry {
    /// How many messages the entry has, and how many have been aborted since it was last sent.
    messages: u32,
    aborted: u32,
    /// Whether no nack has followed its last abort yet.
    is_nack_expected: bool,
    wait: Wait,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Wait {
    #[default]
    None,
    Begun,
    /// It ends at the next sweep.
    Ripe,
}

impl Wait {
    fn begin(&mut self) {
        if *self == Self::None {
            *self = Self::Begun;
        }
    }

    /// Returns whether it has run out.
    fn sweep(&mut self) -> bool {
        let has_run_out = *self == Self::Ripe;
        *self = if *self == Self::Begun { Self::Ripe } else { Self::None };
        has_run_out
    }
}

impl Retries {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_spent(&self) -> bool {
        self.entries.is_empty() && self.echoes == 0 && self.blame.is_none() && !self.is_paused()
    }

    /// A consumer that is served alone has acked a second copy of a message.
    pub fn on_second_copy(&mut self) {
        self.echoes = ECHOES_MAX.min(self.echoes + 1);
        let has_committed = std::mem::take(&mut self.has_committed);
        if self.blame.take().is_some() && has_committed {
            self.echo_doublings = ECHO_DOUBLINGS_MAX.min(self.echo_doublings + 1);
        }
    }

    /// A transaction has been aborted that held `count` of an entry's `messages`.
    pub fn on_abort(&mut self, offset: Offset, count: u32, messages: u32) {
        self.blame = None;
        let retry = self.entries.entry(offset).or_default();
        retry.messages = messages;
        retry.aborted = retry.aborted.saturating_add(count);
        retry.is_nack_expected = true;
        retry.wait = Wait::Begun;
    }

    /// Work on an entry has gone on, and has left these messages `unacked` if any is acked. Returns whether all that are left
    /// have been aborted, so that its consumer has none of them.
    pub fn on_progress(&mut self, offset: Offset, unacked: Option<&Vec<i64>>) -> bool {
        let Some(retry) = self.entries.get_mut(&offset).filter(|retry| retry.wait != Wait::None) else {
            return false;
        };
        let left = unacked.map_or(retry.messages, |set| set.iter().map(|word| word.count_ones()).sum());
        let is_through = (1..=retry.aborted).contains(&left);
        retry.wait = if is_through { Wait::None } else { Wait::Begun };
        is_through
    }

    /// An entry has been sent, or will be without further ado.
    pub fn on_resend(&mut self, offset: Offset) {
        if let Some(retry) = self.entries.get_mut(&offset) {
            retry.aborted = 0;
            retry.wait = Wait::None;
        }
    }

    /// Takes those entries out of a nack whose copies an abort may have replaced. They wait instead. If their consumer
    /// `is_alone`, an abort of one has replaced them all.
    pub fn put_off(&mut self, nacked: &mut Vec<Offset>, is_alone: bool) {
        let are_all = is_alone && nacked.iter().any(|&offset| self.expects_nack(offset));
        nacked.retain(|&offset| {
            let waits = are_all || self.expects_nack(offset);
            if waits {
                let retry = self.entries.entry(offset).or_default();
                retry.is_nack_expected = false;
                retry.wait.begin();
            }
            !waits
        });
    }

    fn expects_nack(&self, offset: Offset) -> bool {
        self.entries.get(&offset).is_some_and(|retry| retry.is_nack_expected || retry.wait != Wait::None)
    }

    /// A consumer that is served alone has asked for everything again. It may still have some of what an abort has sent.
    pub fn on_rewind(&mut self) {
        if self.has_had_conflict || self.echoes > 0 {
            self.pause.begin();
        }
        self.echoes = self.echoes.saturating_sub(1);
    }

    /// Whether nothing may be sent.
    pub fn is_paused(&self) -> bool {
        self.pause != Wait::None
    }

    /// Work gets on, so there is no need for more patience than at first.
    pub fn on_commit(&mut self) {
        if std::mem::take(&mut self.doublings) > 0 {
            self.next_sweep = None;
        }
        self.has_had_conflict = false;
        self.has_committed = true;
        self.pause = Wait::None;
    }

    /// One transaction has acked two copies of a message.
    pub fn on_conflict(&mut self) {
        self.has_had_conflict = true;
        if std::mem::take(&mut self.has_lapsed) {
            self.doublings = DOUBLINGS_MAX.min(self.doublings + 1);
        }
    }

    pub fn settle(&mut self, offset: Offset) {
        self.entries.remove(&offset);
    }

    pub fn settle_before(&mut self, end: Offset) {
        self.entries = self.entries.split_off(&end);
    }

    /// Returns the entries that have waited long enough, and when to call it again if any still waits.
    pub fn sweep(&mut self, now: Time) -> (Vec<Offset>, Option<Time>) {
        let patience = PATIENCE * (1 << self.doublings.max(self.echo_doublings));
        let mut due = Vec::new();
        self.next_sweep.get_or_insert(now + patience);
        while let Some(time) = self.next_sweep.filter(|&time| time <= now) {
            if self.pause.sweep() {
                self.has_lapsed = true;
                self.blame = Some(time + BLAME);
            }
            let mut is_any_waiting = self.is_paused();
            for (&offset, retry) in &mut self.entries {
                if retry.wait.sweep() {
                    self.has_lapsed = true;
                    due.push(offset);
                }
                is_any_waiting |= retry.wait != Wait::None;
            }
            self.next_sweep = is_any_waiting.then_some(time + patience);
        }
        self.blame.take_if(|until| *until <= now);
        (due, self.next_sweep)
    }
}
