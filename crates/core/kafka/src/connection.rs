//! One connection. **Its answers leave in the order of its requests**, and what waits is charged to its holder.
//!
//! A produce is carried out as it arrives, so that many share a sync. Any other call begins once it is the first.

use std::collections::VecDeque;
use std::time::Duration;

use budget::Charge;
use kafka_protocol::messages::ApiKey;
use lane::ClientId;
use ledger::{ClusterId, Level, Time};
use security::TokenKeys;
use smol_str::SmolStr;

use crate::call::{Call, Reply};
use crate::calls;
use crate::context::{Cx, Order};
use crate::frame::Frame;
use crate::homes::Homes;
use crate::mailbox::Mailbox;
use crate::pieces::Progress;
use crate::session::Session;

/// A connection is left unread while so many calls wait, or while they take so many bytes.
const WAITING_MAX: (usize, usize) = (1024, 32 << 20);
const CALL_BYTES: usize = 256;
/// A request that is no produce takes about so many times its size once it is decoded.
const DECODED_GROWTH: usize = 8;
/// While its holder is overdrawn, a connection is closed if it holds more than this for calls that carry no records,
const OVERDRAWN_BYTES_MAX: usize = 256 << 10;
/// or leaves an answer unread for this long.
const OVERDRAWN_SILENCE_MAX: Duration = Duration::from_secs(10);
/// A login takes three requests, or four. More would only pile up answers for which nobody pays.
const STRANGER_REQUESTS_MAX: u8 = 8;
/// A large answer is handed to the socket in parts of this size.
const PART_BYTES: usize = 1 << 20;
/// The first chunks of messages may take this much, beyond what makes a connection congested.
const CHUNK_BYTES_MAX: usize = 128 << 20;
/// As in Kafka. Its clients close their idle connections a little sooner.
const IDLE_MAX: Duration = Duration::from_secs(600);

/// What is the same for all of a lane's connections.
pub struct Terms<'a> {
    /// Present if clients must show tokens.
    pub keys: Option<&'a TokenKeys>,
    pub message_bytes_max: usize,
}

enum Turn {
    Unbegun(Frame),
    Begun(Box<dyn Call>),
}

/// A call that has not been answered.
struct Waiting {
    turn: Turn,
    key: ApiKey,
    /// The memory that it takes.
    bytes: usize,
}

/// What a connection pays, once it has logged in.
struct Charges {
    holder: SmolStr,
    /// Its holder's, for its produces and the answers to its fetches.
    for_records: Charge,
    /// The same for all else. It has an account of its own, so that a holder's busy producers cost it no other connection.
    for_calls: Charge,
    /// Its namespace's, for the messages that its readers have been sent.
    for_readers: Charge,
}

pub struct Connection {
    session: Session,
    calls: VecDeque<Waiting>,
    /// What they take, and the part of that which is for produces.
    waiting_bytes: usize,
    produce_bytes: usize,
    /// An answer, and how much of it the socket has taken.
    unsent: Option<(Reply, usize)>,
    /// Whether that is the answer to a fetch.
    sends_records: bool,
    charges: Option<Charges>,
    heard_at: Time,
    /// How many requests it has sent without a token.
    stranger_requests: u8,
    /// Whether it has been left unread.
    is_held: bool,
    /// The produce that it is in the middle of, if that is read in pieces.
    pub unfinished: Option<Box<Progress>>,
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
            produce_bytes: 0,
            unsent: None,
            sends_records: false,
            charges: None,
            heard_at: now,
            stranger_requests: 0,
            is_held: false,
            unfinished: None,
            wake_at: Time::NEVER,
        }
    }

    /// Takes a request. The error says why the connection must be closed.
    pub fn on_frame(&mut self, frame: Frame, terms: &Terms, cx: &mut Cx) -> Result<(), String> {
        self.heard_at = cx.now();
        self.unfinished = frame.piece().and_then(|piece| piece.rest.clone()).map(Box::new);
        let login = &mut self.session.login;
        let key = if login.awaits_bare_token { ApiKey::SaslAuthenticate } else { frame.call()? };
        let is_of_login =
            matches!(key, ApiKey::ApiVersions | ApiKey::SaslHandshake | ApiKey::SaslAuthenticate);
        if !cx.lane.has_followed() || !cx.lane.has_time() {
            return Err("this broker is starting".into());
        }
        cx.lane.level().require(Level::TWO).map_err(|error| error.to_string())?;
        // The driver bounds such a connection's time and frames.
        if terms.keys.is_some() && !login.is_complete() {
            if !is_of_login || self.stranger_requests == STRANGER_REQUESTS_MAX {
                return Err("it has not logged in; set `security.protocol` to SASL_SSL".into());
            }
            self.stranger_requests += 1;
        }
        if !is_of_login {
            login.complete(cx);
        }
        if matches!(key, ApiKey::Produce | ApiKey::Fetch) {
            cx.lane.client_arrived();
        }
        let (turn, bytes) = if is_of_login {
            let reply = if login.awaits_bare_token {
                calls::take_bare_token(&frame, login, terms.keys, cx)?
            } else {
                calls::greet(key, &frame, login, terms.keys, cx)?
            };
            (Turn::Begun(Box::new(Some(reply))), 0)
        } else if key == ApiKey::Produce {
            let produce = calls::Produce::begin(&frame, terms.message_bytes_max, &mut self.session, cx)?;
            let bytes = frame.bytes() + produce.bytes();
            self.produce_bytes += CALL_BYTES + bytes;
            (Turn::Begun(Box::new(produce)), bytes)
        } else {
            let bytes = DECODED_GROWTH * frame.bytes();
            (Turn::Unbegun(frame), bytes)
        };
        self.waiting_bytes += CALL_BYTES + bytes;
        self.calls.push_back(Waiting { turn, key, bytes: CALL_BYTES + bytes });
        if self.charges.is_none() && self.session.login.is_complete() {
            let (holder, namespace) =
                (SmolStr::from(self.session.login.holder()), self.session.login.namespace());
            let payers = [&format!("the records of {holder}"), &*holder, namespace];
            let [for_records, for_calls, for_readers] =
                payers.map(|it| cx.lane.delivery_account(it).charge(0));
            self.charges = Some(Charges { holder, for_records, for_calls, for_readers });
        }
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
        self.charge(whole + chunks)?;
        if mailbox.settle(whole, self.is_short()) {
            cx.order(Order::Drained(self.session.client));
        }
        Ok(())
    }

    /// Call it every second or so. Returns whether it may stay open.
    pub fn review(&mut self, keys: Option<&TokenKeys>, cx: &mut Cx) -> bool {
        self.session.tidy(cx);
        let is_in_the_way = self.unsent.is_some() && self.is_holder_overdrawn();
        let silence_max = if is_in_the_way { OVERDRAWN_SILENCE_MAX } else { IDLE_MAX };
        let is_silent =
            cx.now() - self.heard_at > silence_max && (self.calls.is_empty() || self.unsent.is_some());
        !is_silent && keys.is_none_or(|keys| self.session.login.review(keys, cx))
    }

    /// Charges for its calls, and for what its `readers` hold. The error says why it must be closed.
    fn charge(&mut self, readers: usize) -> Result<(), String> {
        let Some(charges) = &mut self.charges else { return Ok(()) };
        let unsent = self.unsent.as_ref().map_or(0, |(reply, _)| reply.frame.len());
        let gathered = match self.calls.front() {
            Some(Waiting { turn: Turn::Begun(call), .. }) => call.gathered_bytes(),
            _ => 0,
        };
        let of_pieces = self.unfinished.as_ref().map_or(0, |progress| CALL_BYTES * progress.items);
        let all = self.waiting_bytes + gathered + of_pieces + unsent;
        charges.for_readers.set(readers);
        // Records flow more slowly while memory is short. Nothing but the end of a connection would stop the rest from growing.
        let of_records = self.produce_bytes + if self.sends_records { unsent } else { 0 };
        charges.for_records.set(of_records);
        charges.for_calls.set(all - of_records);
        if all - of_records > OVERDRAWN_BYTES_MAX && charges.for_calls.account().is_overdrawn() {
            return Err(format!(
                "the requests and answers of {} take more than its share of memory",
                charges.holder
            ));
        }
        Ok(())
    }

    fn is_holder_overdrawn(&self) -> bool {
        self.charges
            .as_ref()
            .is_some_and(|it| [&it.for_records, &it.for_calls].iter().any(|it| it.account().is_overdrawn()))
    }

    fn is_short(&self) -> bool {
        self.is_holder_overdrawn()
            || self.charges.as_ref().is_some_and(|it| it.for_readers.account().is_overdrawn())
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
            (*taken, self.heard_at) = (*taken + part.len(), cx.now());
        }
        self.unsent.take().and_then(|(reply, _)| reply.farewell).map_or(Ok(true), Err)
    }

    /// Returns whether the first call has its answer now.
    fn answer_first(&mut self, homes: &mut Homes, cx: &mut Cx) -> Result<bool, String> {
        let Some(Waiting { turn, key, bytes }) = self.calls.front_mut() else { return Ok(false) };
        if let Turn::Unbegun(frame) = turn {
            if self.charges.as_ref().is_some_and(|it| !cx.may_begin(&it.holder, frame.bytes())) {
                return Ok(false);
            }
            *turn = Turn::Begun(calls::begin(*key, frame, &mut self.session, cx)?);
        }
        let Turn::Begun(call) = turn else { unreachable!("it has just been begun") };
        let Some(reply) = call.poll(&mut self.session, homes, cx) else { return Ok(false) };
        self.waiting_bytes -= *bytes;
        self.produce_bytes -= if *key == ApiKey::Produce { *bytes } else { 0 };
        self.sends_records = *key == ApiKey::Fetch;
        self.calls.pop_front();
        self.session.answers.clear();
        self.session.confirmations.clear();
        homes.forget_questions_of(self.session.client);
        (self.unsent, self.heard_at) = (Some((reply, 0)), cx.now());
        Ok(true)
    }
}
