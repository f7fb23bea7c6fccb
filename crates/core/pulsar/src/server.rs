//! One lane's Pulsar clients: the handshake, and where each command goes after it.

use std::time::Duration;

use budget::LogRate;
use lane::{ClientId, ClientTable, Lane, LaneConfig, Peers, Protocol};
use ledger::{Now, Time};
use pulsar_wire::{
    CloseConsumer, Command, Connect, Connected, DEFAULT_MAX_MESSAGE_SIZE, FeatureFlags, Frame, NO_REQUEST,
    PROTOCOL_VERSION, ServerError, Success,
};
use topics::admin::{Outcome, RequestId};
use topics::{Event, Events, RefusalKind, Request};

use crate::authorisation::Judgement;
use crate::events::{Wire, url};
use crate::port::{Clients, Input};
use crate::quirks::{self, LateCloses, Quirks, Reaction, Rounds};
use crate::requests::{Parsed, parse};
use crate::sessions::{KeepAlive, KeySource, Session, Silence, Tokens};

/// A lane that speaks Pulsar's protocol.
pub struct Server {
    /// The driver asks it directly about whatever does not involve clients.
    pub lane: Lane,
    sessions: ClientTable<Session>,
    /// Present if clients must show tokens.
    tokens: Option<Tokens>,
    keep_alive: KeepAlive,
    late_closes: LateCloses,
    quirk_rounds: Rounds,
    message_bytes_max: usize,
    /// Limits the log lines that clients can cause.
    log_rate: LogRate,
}

impl Server {
    /// A server without clients. With `token_keys`, it serves only those that show a token which one of them signed.
    pub fn new(config: LaneConfig, token_keys: Option<KeySource>, now: Now) -> Self {
        Self {
            sessions: ClientTable::default(),
            tokens: token_keys.map(Tokens::new),
            keep_alive: KeepAlive::new(Duration::from_secs(config.tuning.keep_alive_seconds.get().into())),
            late_closes: LateCloses::default(),
            quirk_rounds: Rounds::default(),
            message_bytes_max: config.tuning.message_bytes_max.min(DEFAULT_MAX_MESSAGE_SIZE),
            log_rate: LogRate::default(),
            lane: Lane::new(config, now),
        }
    }

    /// Takes one input. Call [`Server::flush`] after any number of them.
    pub fn handle(&mut self, now: Now, input: Input, out: &mut (impl Clients + Peers)) {
        let now = Now { time: self.lane.set_time(now), ..now };
        match input {
            Input::Client(client, frame) => self.on_frame(client, frame, now, out),
            Input::Cluster(input) => self.lane.handle(input, &mut Wire(out, &mut self.sessions)),
            Input::ClientOpened(client) => {
                if let Some(closed) = self.sessions.predecessor(client) {
                    self.forget(closed, out);
                }
                self.sessions.insert(client, Session::new(now.time));
                self.lane.client_opened(client);
            }
            Input::ClientDrained(client) => {
                self.lane.client_drained(client, &mut Wire(out, &mut self.sessions))
            }
            Input::ClientThrottled(client) => {
                if let Some(session) = self.sessions.get_mut(client) {
                    // Its pings are stuck behind its publishes, and so are its answers to the broker's.
                    out.send(client, &Command::Pong, None);
                    session.heard_at = now.time;
                    self.lane.client_throttled(client);
                }
            }
            Input::ClientClosed(client) => self.forget(client, out),
        }
    }

    /// Looks after the sessions, and flushes the lane.
    pub fn flush(&mut self, now: Now, out: &mut (impl Clients + Peers)) {
        let lane_time = self.lane.set_time(now);
        let reviewed = self.tokens.as_mut().map(|tokens| tokens.review(&mut self.sessions, now));
        for (client, judgement) in reviewed.into_iter().flatten() {
            self.carry_out(client, judgement, out);
        }
        for (client, silence) in self.keep_alive.sweep(&self.sessions, lane_time) {
            match silence {
                Silence::Ping => self.lane.ping(client, &mut Wire(out, &mut self.sessions)),
                Silence::Close => self.close(client, out),
            }
        }
        while let Some((client, request_id)) = self.late_closes.pop_due(lane_time) {
            if self.sessions.get_mut(client).is_some() {
                out.send(client, &Success { request_id }.into(), None);
            }
        }
        self.quirk_rounds.run_if_due(lane_time, |client| {
            let quirks = self.sessions.get_mut(client).and_then(|session| session.quirks.as_mut());
            quirks
                .map(|quirks| quirks.on_round(|consumer_id| close_again(client, consumer_id, out)))
                .is_some()
        });
        for closed in self.lane.flush(&mut Wire(out, &mut self.sessions)) {
            self.sessions.remove(closed);
        }
    }

    /// The part of a flush that delivers what has been confirmed. A flush must still follow.
    pub fn deliver(&mut self, out: &mut (impl Clients + Peers)) {
        self.lane.deliver(&mut Wire(out, &mut self.sessions));
    }

    /// The answers to operators' requests since the last call, with a lane's address turned into its URL.
    pub fn admin_outcomes(&mut self) -> impl Iterator<Item = (RequestId, Outcome)> {
        self.lane.admin_outcomes().map(|(id, mut outcome)| {
            if let Outcome::At(location) = &mut outcome {
                location.broker_url = url(&location.broker_url);
            }
            (id, outcome)
        })
    }

    /// Closes the connection of a client that has broken the protocol, and tells it why.
    pub fn hang_up(&mut self, client: ClientId, reason: &str, out: &mut (impl Clients + Peers)) {
        out.send(client, &Command::error(NO_REQUEST, ServerError::NotAllowed, reason), None);
        self.close(client, out);
    }

    /// Closes a connection because its holder has too many, and tells the client so.
    pub fn turn_away(&mut self, client: ClientId, reason: &str, out: &mut (impl Clients + Peers)) {
        out.send(client, &Command::error(NO_REQUEST, ServerError::TooManyRequests, reason), None);
        self.close(client, out);
    }

    #[inline]
    fn on_frame(&mut self, client: ClientId, frame: Frame, now: Now, out: &mut (impl Clients + Peers)) {
        let Some(session) = self.sessions.get_mut(client) else { return };
        if session.is_connected
            && matches!(frame.command, Command::Producer(_) | Command::Subscribe(_) | Command::GetSchema(_))
        {
            self.lane.client_arrived();
        }
        if let Some(tokens) = &self.tokens {
            let judgement = tokens.judge(session, &frame.command, now.wall);
            if !matches!(judgement, Judgement::Allow) {
                self.carry_out(client, judgement, out);
                return;
            }
        }
        session.heard_at = now.time;
        if !session.is_connected {
            match &frame.command {
                Command::Connect(connect) => self.connect(client, connect, &frame.command, out),
                _ => self.log_and_hang_up(client, "the first command must be Connect", now.time, out),
            }
            return;
        }
        if let Some(refusal) = frame.command.refuse_options() {
            out.send(client, &refusal, None);
            return;
        }
        if let Some(quirks) = &mut session.quirks {
            if let Some(refusal) = quirks.refusal(&frame.command) {
                return out.send(client, &refusal, None);
            }
            if let Some(consumer_id) = quirks.on_command(&frame.command) {
                close_again(client, consumer_id, out);
            }
        }
        let mut parsed = parse(client, frame);
        if let Parsed::Request(_, Request::Send(_, body)) = &mut parsed
            && body.as_ref().is_ok_and(|body| body.exceeds(session.size_max))
        {
            let reason = format!("a message may have {} bytes at most; send it in chunks", session.size_max);
            *body = Err(RefusalKind::NotAllowed.because(reason));
        }
        session.commands += u64::from(!matches!(parsed, Parsed::Pong));
        let commands = session.commands;
        if let Some(quirks) = &mut session.quirks
            && let Some(reaction) = consult(quirks, &parsed, &self.lane)
        {
            return self.react(client, reaction, now.time, out);
        }
        let wire = &mut Wire(out, &mut self.sessions);
        match parsed {
            Parsed::Request(address, request) => self.lane.request(address, request, wire),
            Parsed::Attach(attach) => self.lane.attach(*attach, wire),
            Parsed::Lookup { request_id, topic, is_search } => {
                if is_search {
                    self.lane.client_arrived();
                    self.lane.expect_attach(client, &topic);
                }
                self.lane.look_up(client, request_id, &topic, is_search, wire);
            }
            Parsed::Question(request_id, question) => self.lane.ask(client, request_id, *question, wire),
            Parsed::Watch { request_id, watcher_id, selection } => {
                self.lane.watch(client, request_id, watcher_id, selection, wire);
            }
            Parsed::Unwatch { request_id, watcher_id } => {
                self.lane.unwatch(client, watcher_id);
                out.send(client, &Success { request_id }.into(), None);
            }
            Parsed::Pong => self.lane.client_ponged(client, commands, wire),
            Parsed::Answered(answer) => out.send(client, &answer, None),
            Parsed::Unexpected => {
                self.log_and_hang_up(client, "it sent a command that a broker does not take", now.time, out)
            }
        }
    }

    #[cold]
    fn react(&mut self, client: ClientId, reaction: Reaction, now: Time, out: &mut (impl Clients + Peers)) {
        match reaction {
            Reaction::HangUp => self.close(client, out),
            Reaction::TryAgain { address, request_id, reason } => {
                let refused = Event::Refused(request_id, RefusalKind::TryAgain.because(reason));
                Wire(out, &mut self.sessions).emit(address, refused);
            }
            Reaction::AnswerLate(request_id) => self.late_closes.push(client, request_id, now),
        }
    }

    fn connect(
        &mut self,
        client: ClientId,
        connect: &Connect,
        command: &Command,
        out: &mut (impl Clients + Peers),
    ) {
        let session = self.sessions.get_mut(client).expect("it has just sent a command");
        if let Some(Err(reason)) = session.subject().map(|subject| out.admit(client, subject)) {
            self.turn_away(client, &reason, out);
            return;
        }
        if let Some(refusal) = command.refuse_options() {
            self.carry_out(client, Judgement::AnswerAndClose(refusal), out);
            return;
        }
        session.is_connected = true;
        // A backlog may hold larger messages than this broker takes, and its consumers must be able to read them.
        let outgrown = self.lane.outgrown_size().map(|size| size.max(DEFAULT_MAX_MESSAGE_SIZE));
        let (size_max, habits) =
            quirks::size_and_habits_of(connect, outgrown.unwrap_or(self.message_bytes_max));
        session.size_max = size_max;
        session.quirks = Quirks::of(connect);
        if session.quirks.as_ref().is_some_and(|quirks| quirks.needs_rounds()) {
            self.quirk_rounds.add(client);
        }
        self.lane.client_identified(client, &connect.client_version, habits, session.subject());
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
        out.send(client, &connected.into(), None);
    }

    fn log_and_hang_up(
        &mut self,
        client: ClientId,
        reason: &str,
        now: Time,
        out: &mut (impl Clients + Peers),
    ) {
        if self.log_rate.allows(now) {
            tracing::warn!(client = client.0, "closing a client's connection: {reason}");
        }
        self.hang_up(client, reason, out);
    }

    fn carry_out(&mut self, client: ClientId, judgement: Judgement, out: &mut (impl Clients + Peers)) {
        match judgement {
            Judgement::Allow | Judgement::Done => {}
            Judgement::Answer(answer) => out.send(client, &answer, None),
            Judgement::AnswerAndClose(answer) => {
                out.send(client, &answer, None);
                self.close(client, out);
            }
        }
    }

    fn close(&mut self, client: ClientId, out: &mut (impl Clients + Peers)) {
        Wire(out, &mut self.sessions).close(client);
        self.forget(client, out);
    }

    fn forget(&mut self, client: ClientId, out: &mut (impl Clients + Peers)) {
        if self.sessions.remove(client).is_some() {
            self.lane.client_closed(client, &mut Wire(out, &mut self.sessions));
        }
    }
}

/// Shows a parsed command to its connection's workarounds.
fn consult(quirks: &mut Quirks, parsed: &Parsed, lane: &Lane) -> Option<Reaction> {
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
