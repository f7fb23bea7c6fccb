//! One connection. **Its answers leave in the order of its requests**, and what waits is charged to its namespace.
//!
//! A produce is carried out as it arrives, so that many share a sync. Any other call begins once it is the first.

use std::collections::VecDeque;
use std::time::Duration;

use budget::Charge;
use kafka_protocol::messages::ApiKey;
use lane::ClientId;
use ledger::{ClusterId, Level, Time};
use security::TokenKeys;

use crate::call::{Call, Reply};
use crate::calls;
use crate::context::{Cx, Order};
use crate::frame::Frame;
use crate::homes::Homes;
use crate::mailbox::Mailbox;
use crate::session::Session;

/// A connection is left unread while so many calls wait, or while they take so many bytes.
const WAITING_MAX: (usize, usize) = (1024, 32 << 20);
const CALL_BYTES: usize = 256;
/// The largest frame of a client that has yet to show its token.
const STRANGER_BYTES_MAX: usize = 64 << 10;
/// A large answer is handed to the socket in parts of this size.
const PART_BYTES: usize = 1 << 20;
/// The first chunks of messages may take this much, beyond what makes a connection congested.
const CHUNK_BYTES_MAX: usize = 128 << 20;
const LOGIN_TIME: Duration = Duration::from_secs(30);
/// As in Kafka. Its clients close their idle connections a little sooner.
const IDLE_MAX: Duration = Duration::from_secs(600);

/// What is the same for all of a lane's connections.
pub struct Terms<'a> {
    /// Present if clients must show tokens.
    pub keys: Option<&'a TokenKeys>,
    pub message_bytes_max: usize,
}

enum Turn {
    Waiting(ApiKey, Frame),
    Begun(Box<dyn Call>),
}

pub struct Connection {
    session: Session,
    /// Each with the memory that it takes.
    calls: VecDeque<(Turn, usize)>,
    waiting_bytes: usize,
    /// An answer, and how much of it the socket has taken.
    unsent: Option<(Reply, usize)>,
    charge: Option<Charge>,
    heard_at: Time,
    /// Whether it has been left unread.
    is_held: bool,
    /// When it must next be looked after.
    pub wake_at: Time,
}

impl Connection {
    pub fn new(client: ClientId, cluster: ClusterId, now: Time) -> Self {
        let (session, calls) = (Session::new(client, cluster), VecDeque::new());
        Self {
            session,
            calls,
            waiting_bytes: 0,
            unsent: None,
            charge: None,
            heard_at: now,
            is_held: false,
            wake_at: Time::NEVER,
        }
    }

    /// Takes a request. The error says why the connection must be closed.
    pub fn on_frame(&mut self, frame: Frame, terms: &Terms, cx: &mut Cx) -> Result<(), String> {
        self.heard_at = cx.now();
        let (key, login) = (frame.call()?, &mut self.session.login);
        let is_of_login =
            matches!(key, ApiKey::ApiVersions | ApiKey::SaslHandshake | ApiKey::SaslAuthenticate);
        if !cx.lane.has_followed() || !cx.lane.has_time() {
            return Err("this broker is starting".into());
        }
        cx.lane.level().require(Level::TWO).map_err(|error| error.to_string())?;
        if terms.keys.is_some()
            && !login.is_complete()
            && !(is_of_login && frame.bytes() <= STRANGER_BYTES_MAX)
        {
            return Err("it has not logged in; set `security.protocol` to SASL_SSL".into());
        }
        if !is_of_login {
            login.complete(cx);
        }
        if matches!(key, ApiKey::Produce | ApiKey::Fetch) {
            cx.lane.client_arrived();
        }
        let (turn, bytes) = if is_of_login {
            (Turn::Begun(Box::new(Some(calls::greet(key, &frame, login, terms.keys, cx)?))), 0)
        } else if key == ApiKey::Produce {
            let produce = calls::Produce::begin(&frame, terms.message_bytes_max, &mut self.session, cx)?;
            let bytes = frame.bytes() + produce.bytes();
            (Turn::Begun(Box::new(produce)), bytes)
        } else {
            let bytes = frame.bytes();
            (Turn::Waiting(key, frame), bytes)
        };
        self.waiting_bytes += CALL_BYTES + bytes;
        self.calls.push_back((turn, CALL_BYTES + bytes));
        Ok(())
    }

    /// Whether it must be left unread for now.
    pub fn must_wait(&mut self) -> bool {
        self.is_held = self.is_full();
        self.is_held
    }

    /// Whether it has been left unread, and need be no longer.
    pub fn take_relief(&mut self) -> bool {
        let is_relieved = self.is_held && !self.is_full();
        self.is_held &= !is_relieved;
        is_relieved
    }

    /// Acts on its mail, and answers what can be answered. The error says why it must be closed.
    pub fn look_after(
        &mut self,
        mailbox: &mut Mailbox,
        homes: &mut Homes,
        cx: &mut Cx,
    ) -> Result<(), String> {
        for heard in mailbox.take() {
            self.session.hear(heard, cx);
        }
        self.session.is_congested = mailbox.is_congested();
        while self.send(cx)? && self.answer_first(homes, cx)? {}
        let (whole, chunks) = self.session.held_bytes();
        if chunks > CHUNK_BYTES_MAX {
            // Their partitions are fetched anew. The one that has come furthest goes on, so one message always gets through.
            let most = self.session.most_chunk_bytes();
            self.session.close_readers(|_, reader| (1..most).contains(&reader.chunk_bytes()), cx);
        }
        let unsent = self.unsent.as_ref().map_or(0, |(reply, _)| reply.frame.len());
        let login = &self.session.login;
        if login.is_complete() {
            let charge =
                self.charge.get_or_insert_with(|| cx.lane.delivery_account(login.namespace()).charge(0));
            charge.set(whole + chunks + unsent + self.waiting_bytes);
        }
        if mailbox.settle(whole, self.is_short()) {
            cx.order(Order::Drained(self.session.client));
        }
        Ok(())
    }

    /// Call it every second or so. Returns whether it may stay open.
    pub fn review(&mut self, keys: Option<&TokenKeys>, cx: &mut Cx) -> bool {
        self.session.tidy(cx);
        let login = &mut self.session.login;
        let silence_max = if keys.is_some() && !login.is_complete() { LOGIN_TIME } else { IDLE_MAX };
        let is_silent =
            cx.now() - self.heard_at > silence_max && (self.calls.is_empty() || self.unsent.is_some());
        !is_silent && keys.is_none_or(|keys| login.review(keys, cx))
    }

    fn is_short(&self) -> bool {
        self.charge.as_ref().is_some_and(|charge| charge.account().is_overdrawn())
    }

    fn is_full(&self) -> bool {
        self.calls.len() >= if self.is_short() { 1 } else { WAITING_MAX.0 }
            || self.waiting_bytes >= WAITING_MAX.1
    }

    /// Returns whether the socket has taken all of the last answer.
    fn send(&mut self, cx: &mut Cx) -> Result<bool, String> {
        let Some((reply, taken)) = &mut self.unsent else { return Ok(true) };
        for part in reply.frame[*taken..].chunks(PART_BYTES) {
            if !cx.sockets.offer(self.session.client, part) {
                return Ok(false);
            }
            *taken += part.len();
        }
        self.unsent.take().and_then(|(reply, _)| reply.farewell).map_or(Ok(true), Err)
    }

    /// Returns whether the first call has its answer now.
    fn answer_first(&mut self, homes: &mut Homes, cx: &mut Cx) -> Result<bool, String> {
        let Some((turn, bytes)) = self.calls.front_mut() else { return Ok(false) };
        if let Turn::Waiting(key, frame) = turn {
            *turn = Turn::Begun(calls::begin(*key, frame, &mut self.session, cx)?);
        }
        let Turn::Begun(call) = turn else { unreachable!("it has just been begun") };
        let Some(reply) = call.poll(&mut self.session, homes, cx) else { return Ok(false) };
        self.waiting_bytes -= *bytes;
        self.calls.pop_front();
        self.session.answers.clear();
        self.session.confirmations.clear();
        homes.forget_questions_of(self.session.client);
        (self.unsent, self.heard_at) = (Some((reply, 0)), cx.now());
        Ok(true)
    }
}
