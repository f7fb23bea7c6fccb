//! Keeping one producer or consumer attached: wait, look up, attach, and from any failure wait again.
//!
//! A request's id holds its handle and a count of that handle's requests, so a late answer to an
//! earlier attempt is recognised and ignored.

use std::cmp::Reverse;

use pulsar_wire::{Command, Lookup, LookupOutcome, LookupResponse, NO_REQUEST, ServerError};
use transport::ConnectionId;

use crate::attachment::{Attachment, Stage};
use crate::clock::{MILLISECOND, Nanos};
use crate::hosts::address;
use crate::links::{Arrival, Cause, Pool, Route};
use crate::{Client, Handle, Notice};

/// How many may be looking up or attaching at once. The others wait their turn, except those that return on sockets of
/// their own, and so stand for as many clients.
const MAX_UNDER_WAY: usize = 5000;
const MAX_REDIRECTS: u8 = 20;

/// The refusals that the Java client does not retry.
const FATAL: [ServerError; 8] = [
    ServerError::Authentication,
    ServerError::Authorization,
    ServerError::IncompatibleSchema,
    ServerError::InvalidTopicName,
    ServerError::NotAllowed,
    ServerError::ProducerFenced,
    ServerError::TopicNotFound,
    ServerError::TopicTerminated,
];

impl Client {
    pub(super) fn next_retry(&self) -> Option<Nanos> {
        let under_way = self.unattached() - self.waiting.len();
        let &Reverse((at, handle)) = self.waiting.peek()?;
        let Attachment { pool, requests, .. } = self.attachments[handle];
        (under_way < MAX_UNDER_WAY || (requests > 0 && self.links.is_unshared(pool))).then_some(at)
    }

    pub(super) fn retry_due(&mut self, notices: &mut Vec<Notice>) {
        let now = self.clock.now();
        while let Some(&(_, request_id)) = self.deadlines.front().filter(|(deadline, _)| *deadline <= now) {
            self.deadlines.pop_front();
            if let Some(handle) = self.asker(request_id) {
                self.time_out(handle, notices);
            }
        }
        while self.next_retry().is_some_and(|at| at <= now) {
            let Reverse((_, handle)) = self.waiting.pop().expect("one is due");
            match self.attachments[handle].hint.take() {
                Some(route) => self.attach(handle, route, notices),
                None => {
                    let host = self.hosts.next(now).to_owned();
                    self.look_up(handle, &host, false, 0);
                }
            }
        }
    }

    pub(super) fn on_arrival(&mut self, arrival: Arrival, notices: &mut Vec<Notice>) {
        match arrival {
            Arrival::Frame(link, frame) => match frame.command {
                Command::SendReceipt(_)
                | Command::Message(_)
                | Command::AckResponse(_)
                | Command::GetLastMessageIdResponse(_) => {
                    notices.push(Notice::Frame(frame));
                }
                command => self.on_command(link, command, notices),
            },
            Arrival::Hopeless(why) => notices.push(Notice::Fatal(why)),
            Arrival::Ended { id, link, cause } => {
                if let Cause::Failed(why) = cause {
                    self.hosts.avoid(&link.route.address, self.clock.now());
                    self.trouble = format!("{}: {why}", link.route.address);
                    self.has_failed_to_connect |= link.is_in_handshake();
                }
                for handle in link.users {
                    if self.attachments[handle].link() == Some(id) {
                        self.start_over(handle, None, notices);
                    }
                }
            }
        }
    }

    fn on_command(&mut self, link: ConnectionId, command: Command, notices: &mut Vec<Notice>) {
        match command {
            Command::LookupResponse(response) => self.on_lookup(&response, notices),
            Command::ProducerSuccess(success) => {
                if let Some(handle) = self.asker(success.request_id) {
                    self.attachments[handle].schema_version = success.schema_version[..].into();
                }
                self.on_attached(success.request_id, success.last_sequence_id.try_into().ok(), notices);
            }
            Command::Success(success) => self.on_attached(success.request_id, None, notices),
            // It is about the connection, which the broker now closes.
            Command::Error(error) if error.request_id == NO_REQUEST => {
                if error.error() == ServerError::Authentication {
                    notices.push(Notice::Fatal(format!("the broker refused the login: {}", error.message)));
                }
                self.links.fail(link, error.message);
            }
            Command::Error(error) => {
                self.on_refused(error.request_id, error.error(), &error.message, notices)
            }
            Command::CloseProducer(close) => {
                self.on_closed(link, close.producer_id, close.assigned_broker_url, notices)
            }
            Command::CloseConsumer(close) => {
                self.on_closed(link, close.consumer_id, close.assigned_broker_url, notices)
            }
            Command::SendError(error) => {
                if FATAL.contains(&error.error()) {
                    notices.push(Notice::Fatal(format!("a send was refused: {}", error.message)));
                }
                self.links.fail(link, error.message);
            }
            _ => {}
        }
    }

    fn look_up(&mut self, handle: Handle, host: &str, authoritative: bool, redirects: u8) {
        let (link, request_id) = self.begin_request(handle, self.lookups, Route::direct(host.to_owned()));
        let attachment = &mut self.attachments[handle];
        attachment.stage = Stage::LookingUp { link, redirects };
        self.links.request(
            link,
            Lookup { topic: attachment.topic().to_owned(), request_id, authoritative, ..Lookup::default() }
                .into(),
        );
    }

    fn on_lookup(&mut self, response: &LookupResponse, notices: &mut Vec<Notice>) {
        let Some(handle) = self.asker(response.request_id) else { return };
        let Stage::LookingUp { link, redirects } = self.attachments[handle].stage else { return };
        match response.outcome() {
            LookupOutcome::Connect => {
                let lane = address(response.broker_url());
                self.attach(
                    handle,
                    self.links.route_to(lane, link, response.proxy_through_service_url),
                    notices,
                );
            }
            LookupOutcome::Redirect if redirects < MAX_REDIRECTS => {
                self.look_up(handle, &address(response.broker_url()), response.authoritative, redirects + 1);
            }
            LookupOutcome::Redirect => {
                self.on_refused(response.request_id, ServerError::Unknown, "too many redirects", notices);
            }
            LookupOutcome::Failed => {
                self.on_refused(response.request_id, response.error(), response.message(), notices);
            }
        }
    }

    fn attach(&mut self, handle: Handle, route: Route, notices: &mut Vec<Notice>) {
        let (link, request_id) = self.begin_request(handle, self.attachments[handle].pool, route);
        let attachment = &mut self.attachments[handle];
        attachment.stage = Stage::Attaching(link);
        self.links.request(link, attachment.attach_command(handle as u64, request_id));
        notices.push(Notice::Attaching(handle));
    }

    fn on_attached(&mut self, request_id: u64, last_sequence_id: Option<u64>, notices: &mut Vec<Notice>) {
        let Some(handle) = self.asker(request_id) else { return };
        let attachment = &mut self.attachments[handle];
        let Stage::Attaching(link) = attachment.stage else { return };
        attachment.stage = Stage::Attached(link);
        attachment.failures = 0;
        self.attached += 1;
        notices.push(Notice::Attached { handle, last_sequence_id });
    }

    fn on_refused(&mut self, request_id: u64, error: ServerError, message: &str, notices: &mut Vec<Notice>) {
        let Some(handle) = self.asker(request_id) else { return };
        self.trouble = format!("{}: {error:?}: {message}", self.attachments[handle].topic());
        if FATAL.contains(&error) {
            self.has_been_refused = true;
            notices.push(Notice::Fatal(self.trouble.clone()));
        }
        self.start_over(handle, None, notices);
    }

    /// A close may overtake the answer to the attachment that it ends.
    fn on_closed(&mut self, link: ConnectionId, id: u64, hint: Option<String>, notices: &mut Vec<Notice>) {
        let stage = self.attachments.get(id as Handle).map(|attachment| attachment.stage);
        if stage == Some(Stage::Attached(link)) || stage == Some(Stage::Attaching(link)) {
            let hint = hint.map(|url| self.links.route_to(address(&url), link, false));
            self.start_over(id as Handle, hint, notices);
        }
    }

    fn time_out(&mut self, handle: Handle, notices: &mut Vec<Notice>) {
        let attachment = &self.attachments[handle];
        self.trouble = format!("{}: a request timed out", attachment.topic());
        if let Stage::Attaching(link) = attachment.stage {
            // The broker may yet attach it, and would then keep its place from the next attempt.
            self.links.request(link, attachment.close_command(handle as u64, handle as u64));
        }
        self.start_over(handle, None, notices);
    }

    fn start_over(&mut self, handle: Handle, hint: Option<Route>, notices: &mut Vec<Notice>) {
        self.leave_link(handle);
        let attachment = &mut self.attachments[handle];
        if attachment.attached_link().is_some() {
            self.attached -= 1;
            notices.push(Notice::Detached(handle));
        }
        let doubled = self.settings.backoff_ms << attachment.failures.min(20);
        let backoff = doubled.min(self.settings.max_backoff_ms) * MILLISECOND;
        let wait = if hint.is_some() { 0 } else { backoff - rand::random_range(0..=backoff / 10) };
        attachment.stage = Stage::Waiting;
        attachment.hint = hint;
        attachment.failures += 1;
        self.waiting.push(Reverse((self.clock.now() + wait, handle)));
    }

    fn leave_link(&mut self, handle: Handle) {
        if let Some(link) = self.attachments[handle].link() {
            self.links.leave(link, handle);
        }
    }

    fn begin_request(&mut self, handle: Handle, pool: Pool, route: Route) -> (ConnectionId, u64) {
        self.leave_link(handle);
        let attachment = &mut self.attachments[handle];
        attachment.requests += 1;
        let request_id = u64::from(attachment.requests) << 32 | handle as u64;
        let deadline = self.clock.now() + self.settings.operation_timeout_ms * MILLISECOND;
        self.deadlines.push_back((deadline, request_id));
        (self.links.join(pool, route, handle), request_id)
    }

    /// Who is still waiting for the answer to this request.
    fn asker(&self, request_id: u64) -> Option<Handle> {
        let handle = request_id as u32 as Handle;
        let attachment = self.attachments.get(handle)?;
        let asking = matches!(attachment.stage, Stage::LookingUp { .. } | Stage::Attaching(_));
        (asking && u64::from(attachment.requests) == request_id >> 32).then_some(handle)
    }
}
