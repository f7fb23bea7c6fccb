//! A broker that clients cannot reach leaves its shards to one that they can.
//!
//! Such a broker is well by every other sign, and looks idle. But lookups keep sending clients to it, and none arrives. A broker
//! that serves even one client never stands aside, so neither an overload nor a translated address can cause it.
//!
//! It also needs an heir that is not in doubt itself, and a broker stays in doubt until a client has reached it. So the brokers
//! never all stand aside, and two that nobody reaches do not pass their shards back and forth.
//!
//! A caller that only looks topics up cannot be told from a client that is barred. So idle clients are pinged first, and half of
//! the brokers always stay, unless they cannot reach their own addresses either.

use std::time::Duration;

use ledger::Time;
use probe::Bug;

use super::brokers::Brokers;
use super::vantage::{Findings, LOOK_EVERY, Vantage};

/// Any client of which an heir still speaks was sent after the last one came.
const QUIET: Duration = lane::REFERRAL_LASTS.saturating_add(LOOK_EVERY);
/// One lookup shows in so many looks, or in one fewer, by how it falls among them.
const LOOKS_PER_LOOKUP: u32 = 4;
/// At so many looks a client must be missing, which takes two lookups. Only a client that arrives ends the count: one that
/// backs off, and whose calls time out, looks up less than once a minute.
const MISSES: u32 = 2 * LOOKS_PER_LOOKUP - 1;
/// An heir shows that it can be reached by a client that it has heard within this time.
const HEARD_WITHIN: Duration = Duration::from_secs(60);
/// After so many looks without an heir, the broker is needed after all.
const LOOKS_ALONE: u32 = 10;
/// Only clients can show that a firewall is gone. Each trial stalls topics, so the rests between them grow.
const REST_MIN: Duration = Duration::from_secs(120);
const REST_MAX: Duration = Duration::from_secs(3600);

#[derive(Debug)]
pub struct Unreached {
    phase: Phase,
    /// A client has been sent here, and none has come since.
    is_doubted: bool,
    /// How long it will stand aside next time, unless it cannot reach itself.
    rest: Duration,
}

#[derive(Debug)]
enum Phase {
    Serving {
        misses: u32,
    },
    /// It `is_barred` if it could not reach its own address either.
    Aside {
        is_barred: bool,
        until: Time,
        looks_alone: u32,
    },
}

const SERVING: Phase = Phase::Serving { misses: 0 };

impl Default for Unreached {
    fn default() -> Self {
        Self { phase: SERVING, is_doubted: false, rest: REST_MIN }
    }
}

impl Unreached {
    pub fn is_aside(&self) -> bool {
        matches!(self.phase, Phase::Aside { .. })
    }

    pub fn is_doubted(&self) -> bool {
        self.is_doubted
    }

    pub fn has_questions(&self, own: Option<&Vantage>) -> bool {
        self.is_aside() || own.is_some_and(is_quiet)
    }

    /// Whether the next look may turn on that.
    pub fn wants_dial(&self) -> bool {
        match self.phase {
            Phase::Serving { misses, .. } => misses + 1 >= MISSES,
            Phase::Aside { is_barred, .. } => is_barred,
        }
    }

    /// Returns whether the clients are to be pinged. `own` is `None` while the broker is not ready.
    pub fn judge(&mut self, own: Option<&Vantage>, found: &Findings, brokers: &Brokers, now: Time) -> bool {
        if own.is_some_and(|own| !is_quiet(own)) {
            *self = Self::default();
            return false;
        }
        let heirs = || found.heirs.iter().filter(|heir| !heir.is_doubted);
        match &mut self.phase {
            Phase::Serving { misses } => {
                let Some(own) = own else { return false };
                let is_sent_clients =
                    found.heirs.iter().chain([own]).any(|it| it.referred_to.contains(&own.name));
                if !is_sent_clients && !probe::planted(Bug::IdleIsUnreached) {
                    // Two lookups that both showed in fewer would otherwise not add up.
                    *misses += u32::from(*misses == LOOKS_PER_LOOKUP - 1);
                    return false;
                }
                *misses += 1;
                self.is_doubted = true;
                let Some(reaches_itself) = found.reaches_itself.filter(|_| *misses >= MISSES) else {
                    return *misses == 1;
                };
                // If an heir has no clients to show, it is better off only if the fault is plainly this broker's.
                let is_reached = |heir: &Vantage| heir.client_heard.is_some_and(|ago| ago < HEARD_WITHIN);
                if heirs().any(|heir| !reaches_itself || (is_reached(heir) && brokers.can_spare_me(false))) {
                    probe::reached("aside: no client arrives");
                    let until = now + if reaches_itself { self.rest } else { REST_MAX };
                    self.phase = Phase::Aside { is_barred: !reaches_itself, until, looks_alone: 0 };
                }
            }
            Phase::Aside { is_barred, until, looks_alone } => {
                *looks_alone = if heirs().next().is_some() { 0 } else { *looks_alone + 1 };
                let is_due =
                    if *is_barred { found.reaches_itself == Some(true) } else { !brokers.can_spare_me(true) };
                if is_due || now >= *until || *looks_alone >= LOOKS_ALONE {
                    self.phase = SERVING;
                    self.rest = (4 * self.rest).min(REST_MAX);
                }
            }
        }
        false
    }
}

fn is_quiet(own: &Vantage) -> bool {
    own.client_heard.is_none_or(|ago| ago >= QUIET)
}
