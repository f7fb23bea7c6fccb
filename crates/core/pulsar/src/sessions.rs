//! The state of each client's connection: its handshake, its token, and when it was last heard.

use std::sync::Arc;
use std::time::Duration;

use lane::{ClientId, ClientTable, Sweep};
use ledger::{Now, Time, WallTime};
use pulsar_wire::Command;
use security::{Examined, TokenKeys};

use crate::authorisation::{Authorisation, Judgement};
use crate::quirks::Quirks;

/// How often the sessions' tokens are checked for expiry, and against the keys that are trusted now.
const TOKEN_REVIEW_INTERVAL: Duration = Duration::from_secs(1);

/// Gives the keys that sign valid tokens. An operator may change them while the broker runs.
pub type KeySource = Box<dyn Fn() -> Arc<TokenKeys> + Send>;

pub struct Session {
    /// Whether it has sent its `Connect`.
    pub is_connected: bool,
    /// Whether it is a broker's, which shows nothing about what clients can reach.
    pub is_relay: bool,
    pub heard_at: Time,
    /// How many commands it has sent, other than pongs.
    pub commands: u64,
    /// The size of the largest message, as it was told.
    pub size_max: usize,
    /// Present if its client needs any workaround.
    pub quirks: Option<Box<Quirks>>,
    /// What its driver has found out about its token, until its first command is judged.
    pub examined: Option<Box<Examined>>,
    /// Present once it has shown a valid token.
    pub authorisation: Option<Box<Authorisation>>,
}

/// What a server needs if clients must show tokens.
pub struct Tokens {
    source: KeySource,
    /// The keys as of the last review.
    keys: Arc<TokenKeys>,
    review_due: Time,
    sweep: Sweep,
}

/// Finds the sessions that have fallen silent.
pub struct KeepAlive {
    /// A client that has been silent for this long is pinged, and after twice as long it is dropped.
    interval: Duration,
    swept_at: Time,
    sweep: Sweep,
}

/// What to do about a silent client.
pub enum Silence {
    Ping,
    Close,
}

impl Session {
    pub fn new(now: Time) -> Self {
        Self {
            is_connected: false,
            is_relay: false,
            heard_at: now,
            commands: 0,
            quirks: None,
            size_max: 0,
            examined: None,
            authorisation: None,
        }
    }

    /// Whose token it has shown.
    pub fn subject(&self) -> Option<&str> {
        self.authorisation.as_deref().map(Authorisation::subject)
    }
}

impl Tokens {
    pub fn new(source: KeySource) -> Self {
        Self { keys: source(), source, review_due: Time::default(), sweep: Sweep::default() }
    }

    /// Judges a command by the session's token. The first command must bring that token.
    #[inline]
    pub fn judge(&self, session: &mut Session, command: &Command, now: WallTime) -> Judgement {
        if let Some(authorisation) = &mut session.authorisation {
            return match authorisation.judge(command, &self.keys, now) {
                Judgement::Allow => Judgement::Allow,
                Judgement::Done => Judgement::Done,
                _ => self.judge_afresh(authorisation, command, now),
            };
        }
        let examined = session.examined.take().map(|examined| *examined);
        match Authorisation::begin(command, examined, &(self.source)(), now) {
            Ok(authorisation) => {
                session.authorisation = Some(Box::new(authorisation));
                Judgement::Allow
            }
            Err(error) => Judgement::Refuse(error),
        }
    }

    /// A key or a grant may be newer than the last review.
    #[cold]
    fn judge_afresh(&self, authorisation: &mut Authorisation, command: &Command, now: WallTime) -> Judgement {
        let keys = (self.source)();
        match authorisation.update(&keys, now) {
            Ok(()) => authorisation.judge(command, &keys, now),
            Err(error) => Judgement::Refuse(error),
        }
    }

    /// Says what to do about the tokens that are running out or have lost their key, if a review is due.
    pub fn review(&mut self, sessions: &mut ClientTable<Session>, now: Now) -> Vec<(ClientId, Judgement)> {
        if now.time >= self.review_due && self.sweep.is_over() {
            self.review_due = now.time + TOKEN_REVIEW_INTERVAL;
            self.keys = (self.source)();
            self.sweep = Sweep::begin(now.time, TOKEN_REVIEW_INTERVAL);
        }
        let review = |(client, session): (ClientId, &mut Session)| {
            Some((client, session.authorisation.as_mut()?.review(&self.keys, now.wall)))
        };
        self.sweep
            .next_slice(sessions, now.time)
            .filter_map(review)
            .filter(|(_, judgement)| *judgement != Judgement::Done)
            .collect()
    }
}

impl KeepAlive {
    pub fn new(interval: Duration) -> Self {
        Self { interval, swept_at: Time::default(), sweep: Sweep::default() }
    }

    /// The silent clients, if a sweep is due. A client has until the next sweep but one to send its `Connect`.
    pub fn sweep(&mut self, sessions: &mut ClientTable<Session>, now: Time) -> Vec<(ClientId, Silence)> {
        let sweep_interval = self.interval / 3;
        if now - self.swept_at >= sweep_interval && self.sweep.is_over() {
            self.swept_at = now;
            self.sweep = Sweep::begin(now, sweep_interval);
        }
        let judge = |(client, session): (ClientId, &mut Session)| {
            let silent_for = now - session.heard_at;
            let patience = if session.is_connected { 2 * self.interval } else { sweep_interval };
            if silent_for >= patience {
                Some((client, Silence::Close))
            } else {
                (silent_for >= self.interval).then_some((client, Silence::Ping))
            }
        };
        self.sweep.next_slice(sessions, now).filter_map(judge).collect()
    }
}
