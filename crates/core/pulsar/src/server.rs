//! One lane's Pulsar clients: the handshake, and where each command goes after it.

use std::time::Duration;

use budget::LogRate;
use lane::traffic::Work;
use lane::{
    ClientId, ClientTable, Decoded, Dismissal, Lane, LaneConfig, Lent, Others, Peers, Protocol, Server,
    Sessions, Speaks,
};
use ledger::{ClusterId, Now, Time};
use pulsar_wire::{
    CloseConsumer, Command, Connect, Connected, DEFAULT_MAX_FRAME, DEFAULT_MAX_MESSAGE_SIZE, FeatureFlags,
    Frame, HTTP_RELAY, NO_REQUEST, PROTOCOL_VERSION, ServerError, Success,
};
use topics::{Event, Events, RefusalKind, Request};

use crate::authorisation::{Judgement, farewell};
use crate::door::Mark;
use crate::events::Wire;
use crate::port::Clients;
use crate::quirks::{self, LateCloses, Quirks, Reaction, Rounds};
use crate::requests::{Parsed, parse};
use crate::sessions::{KeepAlive, KeySource, Session, Silence, Tokens};

/// The connections of one lane that speak Pulsar's protocol.
pub struct Pulsar {
    sessions: ClientTable<Session>,
    /// Present if clients must show tokens.
    tokens: Option<Tokens>,
    keep_alive: KeepAlive,
    late_closes: LateCloses,
    quirk_rounds: Rounds,
    message_bytes_max: usize,
    cluster: ClusterId,
    /// Limits the log lines that clients can cause.
    log_rate: LogRate,
}

impl Sessions for Pulsar {
    type Frame = Frame;

    #[inline(always)]
    fn decode(bytes: &[u8]) -> Decoded<Frame> {
        match pulsar_wire::decode_request(bytes, DEFAULT_MAX_FRAME) {
            Ok(Some((frame, length))) => Decoded::Frame(frame, length),
            Ok(None) => Decoded::Partial(pulsar_wire::frame_length(bytes)),
            Err(error) => Decoded::Malformed(error.to_string()),
        }
    }

    #[inline]
    fn work_of(frame: &Frame) -> Work {
        crate::urgency::work_of(frame)
    }

    fn open(&mut self, client: ClientId, now: Time) {
        self.sessions.insert(client, Session::new(now));
    }

    #[inline]
    fn has(&self, client: ClientId) -> bool {
        self.sessions.get(client).is_some()
    }

    #[inline]
    fn prefetch(&self, client: ClientId) {
        self.sessions.prefetch(client);
    }

    fn is_new(&self, client: ClientId) -> bool {
        self.sessions.get(client).is_some_and(|session| !session.is_connected)
    }

    fn predecessor(&self, client: ClientId) -> Option<ClientId> {
        self.sessions.predecessor(client)
    }

    fn remove(&mut self, client: ClientId) -> bool {
        self.sessions.remove(client).is_some()
    }
}

impl<D: Clients + Peers> Speaks<D> for Pulsar {
    #[inline(always)]
    fn wire<'a>(&'a mut self, driver: &'a mut D) -> impl Protocol {
        Wire(driver, &mut self.sessions)
    }

    #[inline]
    fn on_frame(&mut self, client: ClientId, frame: Frame, now: Now, out: &mut Lent<impl Others<D>, D>) {
        let Some(session) = self.sessions.get_mut(client) else { return };
        let is_from_outside = session.is_connected && !session.is_relay;
        if is_from_outside
            && matches!(
                frame.command,
                Command::Producer(_)
                    | Command::Subscribe(_)
                    | Command::GetSchema(_)
                    | Command::CoordinatorConnect(_)
            )
        {
            out.lane.client_arrived();
        }
        if let Some(tokens) = &self.tokens {
            let judgement = tokens.judge(session, &frame.command, now.wall);
            if !matches!(judgement, Judgement::Allow) {
                self.carry_out(client, judgement, Some(&frame.command), out);
                return;
            }
        }
        session.heard_at = now.time;
        if !session.is_connected {
            match frame.command {
                Command::Connect(connect) => self.connect(client, connect, out),
                _ => self.log_and_hang_up(client, "the first command must be Connect", now.time, out),
            }
            return;
        }
        if let Some(refusal) = frame.command.refuse_options() {
            out.driver.send(client, &refusal, None);
            return;
        }
        if let Some(quirks) = &mut session.quirks {
            if let Some(refusal) = quirks.refusal(&frame.command) {
                return out.driver.send(client, &refusal, None);
            }
            if let Some(consumer_id) = quirks.on_command(&frame.command) {
                close_again(client, consumer_id, out.driver);
            }
        }
        let mut parsed = parse(client, frame);
        if !parsed.passes_shut_door() && out.lane.turns_away(client) {
            return;
        }
        if let Parsed::Request(_, Request::Send(_, body)) = &mut parsed
            && let Some(refusal) = body.as_ref().ok().and_then(|body| refuse_size(body, session.size_max))
        {
            *body = Err(refusal);
        }
        if let (Parsed::Attach(_) | Parsed::Question(..), Some(authorisation)) =
            (&parsed, &session.authorisation)
        {
            parsed.confine(authorisation);
        }
        session.commands += u64::from(!matches!(parsed, Parsed::Pong));
        let commands = session.commands;
        if is_from_outside && shows_arrival(&parsed, client, out.lane) {
            out.lane.client_arrived();
        }
        if let Some(quirks) = &mut session.quirks
            && let Some(reaction) = consult(quirks, &mut parsed, out.lane)
        {
            return self.react(client, reaction, now.time, out);
        }
        let (lane, wire) = &mut out.with(self);
        match parsed {
            Parsed::Request(address, request) => lane.request(address, request, wire),
            Parsed::Attach(attach) => lane.attach(*attach, wire),
            Parsed::Lookup { request_id, topic, is_search } => {
                if is_search {
                    lane.expect_attach(client, &topic);
                }
                lane.look_up(client, request_id, &topic, is_search, wire);
            }
            Parsed::Question(request_id, question) => lane.ask(client, request_id, *question, wire),
            Parsed::Watch { request_id, watcher_id, selection } => {
                lane.watch(client, request_id, watcher_id, selection, wire);
            }
            Parsed::Unwatch { request_id, watcher_id } => {
                lane.unwatch(client, watcher_id);
                out.driver.send(client, &Success { request_id }.into(), None);
            }
            Parsed::Call(call) => lane.call_coordinator(*call, wire),
            Parsed::Pong => lane.client_ponged(client, commands, wire),
            Parsed::Answered(answer) => out.driver.send(client, &answer, None),
            Parsed::Unexpected => {
                self.log_and_hang_up(client, "it sent a command that a broker does not take", now.time, out)
            }
        }
    }

    fn keep_alive(&mut self, client: ClientId, now: Time, driver: &mut D) -> bool {
        let Some(session) = self.sessions.get_mut(client) else { return false };
        // Its pings are stuck behind its publishes, and so are its answers to the broker's.
        driver.send(client, &Command::Pong, None);
        session.heard_at = now;
        true
    }

    fn dismiss(&mut self, client: ClientId, why: Dismissal, reason: &str, out: &mut Lent<impl Others<D>, D>) {
        let error = match why {
            Dismissal::Malformed => ServerError::NotAllowed,
            Dismissal::TooMany => ServerError::TooManyRequests,
        };
        out.driver.send(client, &Command::error(NO_REQUEST, error, reason), None);
        self.close(client, out);
    }

    fn flush(&mut self, now: Now, lane_time: Time, out: &mut Lent<impl Others<D>, D>) {
        let reviewed = self.tokens.as_mut().map(|tokens| tokens.review(&mut self.sessions, now));
        for (client, judgement) in reviewed.into_iter().flatten() {
            self.carry_out(client, judgement, None, out);
        }
        for (client, silence) in self.keep_alive.sweep(&mut self.sessions, lane_time) {
            match silence {
                Silence::Ping => out.lane.ping(client, &mut Wire(out.driver, &mut self.sessions)),
                Silence::Close => self.close(client, out),
            }
        }
        while let Some((client, request_id)) = self.late_closes.pop_due(lane_time) {
            if self.sessions.get_mut(client).is_some() {
                out.driver.send(client, &Success { request_id }.into(), None);
            }
        }
        self.quirk_rounds.run_if_due(lane_time, |client| {
            let quirks = self.sessions.get_mut(client).and_then(|session| session.quirks.as_mut());
            quirks
                .map(|quirks| quirks.on_round(|consumer_id| close_again(client, consumer_id, out.driver)))
                .is_some()
        });
    }
}

impl Pulsar {
    /// No connections yet. With `token_keys`, it serves only clients that show a token which one of them signed.
    pub fn new(config: &LaneConfig, token_keys: Option<KeySource>) -> Self {
        let LaneConfig { tuning, settings, .. } = config;
        Self {
            sessions: ClientTable::default(),
            tokens: token_keys.map(Tokens::new),
            keep_alive: KeepAlive::new(Duration::from_secs(tuning.keep_alive_seconds.get().into())),
            late_closes: LateCloses::default(),
            quirk_rounds: Rounds::default(),
            message_bytes_max: tuning.message_bytes_max.min(DEFAULT_MAX_MESSAGE_SIZE),
            cluster: settings.id,
            log_rate: LogRate::default(),
        }
    }

    /// A new lane that speaks only Pulsar's protocol.
    pub fn alone(config: LaneConfig, token_keys: Option<KeySource>, now: Now) -> Server<Self> {
        let pulsar = Self::new(&config, token_keys);
        Server::new(Lane::new(config, now), pulsar)
    }

    /// Notes what another thread has found out about the token that a new connection is about to show.
    pub fn note_examined(&mut self, client: ClientId, examined: Option<Box<security::Examined>>) {
        if let Some(session) = self.sessions.get_mut(client) {
            session.examined = examined;
        }
    }

    #[cold]
    fn react<D: Clients + Peers>(
        &mut self,
        client: ClientId,
        reaction: Reaction,
        now: Time,
        out: &mut Lent<impl Others<D>, D>,
    ) {
        match reaction {
            Reaction::HangUp => self.close(client, out),
            Reaction::TryAgain { address, request_id, reason } => {
                let refused = Event::Refused(request_id, RefusalKind::TryAgain.because(reason));
                Wire(out.driver, &mut self.sessions).emit(address, refused);
            }
            Reaction::AnswerLate(request_id) => self.late_closes.push(client, request_id, now),
        }
    }

    fn connect<D: Clients + Peers>(
        &mut self,
        client: ClientId,
        mut connect: Box<Connect>,
        out: &mut Lent<impl Others<D>, D>,
    ) {
        let session = self.sessions.get_mut(client).expect("it has just sent a command");
        let mark = Mark::take(&mut connect, self.cluster);
        let holder = session.subject().or(mark.as_ref().map(|mark| mark.origin.holder.as_str()));
        if let Some(Err(reason)) = holder.map(|holder| out.driver.admit(client, holder)) {
            self.dismiss(client, Dismissal::TooMany, &reason, out);
            return;
        }
        if let Some(refusal) = Command::Connect(connect.clone()).refuse_options() {
            out.driver.send(client, &refusal, None);
            self.close(client, out);
            return;
        }
        if let Some(Mark { door, origin }) = mark {
            out.lane.client_came_through(client, door, origin.address);
            out.lane.client_announced(client, origin.announced);
        }
        let connect = &*connect;
        session.is_connected = true;
        session.is_relay = connect.client_version.starts_with(HTTP_RELAY);
        // A backlog may hold larger messages than this broker takes, and its consumers must be able to read them.
        let outgrown = out.lane.outgrown_size().map(|size| size.max(DEFAULT_MAX_MESSAGE_SIZE));
        let (size_max, client_quirks) =
            quirks::size_and_quirks_of(connect, outgrown.unwrap_or(self.message_bytes_max));
        session.size_max = size_max;
        session.quirks = Quirks::of(connect);
        if session.quirks.as_ref().is_some_and(|quirks| quirks.needs_rounds()) {
            self.quirk_rounds.add(client);
        }
        out.lane.client_identified(client, &connect.client_version, client_quirks, session.subject());
        let connected = Connected {
            server_version: concat!("Ledgerline ", env!("CARGO_PKG_VERSION")).into(),
            protocol_version: connect.protocol_version.min(PROTOCOL_VERSION),
            max_message_size: Some((size_max as u32).cast_signed()),
            feature_flags: Some(FeatureFlags {
                topic_watchers: true,
                partition_metadata_without_creation: true,
                ..Default::default()
            }),
        };
        out.driver.send(client, &connected.into(), None);
    }

    fn log_and_hang_up<D: Clients + Peers>(
        &mut self,
        client: ClientId,
        reason: &str,
        now: Time,
        out: &mut Lent<impl Others<D>, D>,
    ) {
        if self.log_rate.allows(now) {
            tracing::warn!(client = client.0, "closing a client's connection: {reason}");
        }
        self.dismiss(client, Dismissal::Malformed, reason, out);
    }

    fn carry_out<D: Clients + Peers>(
        &mut self,
        client: ClientId,
        judgement: Judgement,
        command: Option<&Command>,
        out: &mut Lent<impl Others<D>, D>,
    ) {
        let subject = match (self.sessions.get_mut(client).and_then(|session| session.subject()), command) {
            (None, Some(Command::Connect(connect))) => {
                connect.auth_data.as_deref().and_then(security::claimed_subject)
            }
            (subject, _) => subject.map(String::from),
        };
        match judgement {
            Judgement::Allow | Judgement::Done => {}
            Judgement::Ask(challenge) => out.driver.send(client, &challenge, None),
            Judgement::Forbid(answer, reason) => {
                out.driver.note_forbidden(client, subject.as_deref(), &reason);
                out.driver.send(client, &answer, None);
            }
            Judgement::Postpone(error) => out.driver.note_bad_token(client, subject.as_deref(), error),
            Judgement::Refuse(error) => {
                out.driver.note_bad_token(client, subject.as_deref(), error);
                out.driver.send(client, &farewell(error), None);
                self.close(client, out);
            }
        }
    }

    fn close<D: Clients + Peers>(&mut self, client: ClientId, out: &mut Lent<impl Others<D>, D>) {
        Wire(out.driver, &mut self.sessions).close(client);
        if self.sessions.remove(client).is_some() {
            let (lane, wire) = &mut out.with(self);
            lane.client_closed(client, wire);
        }
    }
}

/// Shows a parsed command to its connection's workarounds.
fn consult(quirks: &mut Quirks, parsed: &mut Parsed, lane: &Lane) -> Option<Reaction> {
    match parsed {
        Parsed::Request(address, request) => quirks.on_request(*address, request, lane),
        Parsed::Attach(attach) => quirks.on_attach(attach, lane),
        Parsed::Lookup { request_id, topic, is_search } => {
            quirks.on_lookup(*request_id, topic, *is_search);
            None
        }
        _ => None,
    }
}

fn close_again(client: ClientId, consumer_id: u64, out: &mut impl Clients) {
    let close = CloseConsumer { consumer_id, request_id: NO_REQUEST, ..Default::default() };
    out.send(client, &close.into(), None);
}

/// Why a send is too large, if it is.
#[inline]
fn refuse_size(body: &message::Body, size_max: usize) -> Option<topics::Refusal> {
    let reason = if body.exceeds(size_max) {
        format!("a message may have {size_max} bytes at most; send it in chunks")
    } else if body.may_outgrow(size_max) {
        format!("a batch of so many messages must stay further below {size_max} bytes; send smaller batches")
    } else {
        return None;
    };
    Some(RefusalKind::NotAllowed.because(reason))
}

/// Whether a client says this only where a lookup has sent it.
#[inline(always)]
fn shows_arrival(parsed: &Parsed, client: ClientId, lane: &Lane) -> bool {
    match parsed {
        Parsed::Request(..) => true,
        Parsed::Lookup { is_search, .. } => *is_search,
        Parsed::Pong => lane.has_attached(client),
        _ => false,
    }
}
