//! A host that keeps one table view at a time, by a reader or by a durable consumer, as Java's client would.

use std::time::Duration;

use ledger::Time;
use message::{Batched, Body, Metadata};
use pulsar_wire::{
    Ack, AckId, CloseConsumer, Command, Flow, GetLastMessageId, Message, MessageId, SubType, Subscribe,
};

use super::history::{History, POSITIONS, Report, Sight};
use crate::billing::{Endpoints, News, Place};
use crate::check::ensure;
use crate::client::Kind;
use crate::dice::Dice;
use crate::env::Env;
use crate::host::Host;
use crate::network::Socket;
use crate::scenario::Scenario;

const VIEWS_MAX: usize = 30;
const QUESTION_PATIENCE: Duration = Duration::from_secs(3);

/// A message's id, with its index.
type Id = (Place, usize);

pub struct Viewer {
    endpoints: Endpoints<()>,
    /// Its place among the history's views, once it has begun.
    view: Option<usize>,
    last: Option<Id>,
    /// The chunks so far of the message that is under way.
    chunks: Vec<Vec<u8>>,
    readiness: Readiness,
    paused_until: Time,
}

/// A question for the last id. Each stage has how many sendings were settled when it was asked, and whether those were all.
#[derive(Clone, Copy)]
enum Readiness {
    Unasked,
    Asked {
        request_id: u64,
        at: Time,
        known: (usize, bool),
    },
    Awaiting {
        last: Option<Id>,
        known: (usize, bool),
    },
    /// It has been ready after the depot's last word.
    Final,
}

impl Viewer {
    pub fn new(host: Host, scenario: &Scenario, dice: Dice) -> Self {
        let mut endpoints = Endpoints::new(host, Kind::Java, scenario.brokers, dice);
        endpoints.add(POSITIONS, Some(("reader-", SubType::Exclusive)));
        Self {
            endpoints,
            view: None,
            last: None,
            chunks: Vec::new(),
            readiness: Readiness::Unasked,
            paused_until: Time(0),
        }
    }

    pub fn lack(&self) -> Option<&'static str> {
        match self.readiness {
            Readiness::Unasked | Readiness::Asked { .. } => Some("the last message's id"),
            Readiness::Awaiting { .. } => Some("the message that was named as the last"),
            Readiness::Final => None,
        }
    }

    /// Ends its view, with or without a word, and begins another from the earliest message.
    pub fn begin_anew(&mut self, env: &mut Env, history: &mut History) {
        if self.endpoints.dice.chance(0.8) {
            let request_id = self.endpoints.request_id();
            self.endpoints.tell(env, 0, CloseConsumer { request_id, ..Default::default() });
        }
        self.endpoints.reconnect_even_if_attaching(env, 0);
        let is_reader = self.endpoints.dice.chance(0.8);
        self.endpoints.options = Subscribe {
            subscription: format!("{:010x}", history.views.len()),
            read_compacted: true,
            durable: Some(!is_reader),
            start_message_id: is_reader.then_some(MessageId::new(-1, -1)),
            ..Default::default()
        };
        self.view = Some(history.views.len());
        self.last = None;
        self.readiness = Readiness::Unasked;
        history.views.push(Vec::new());
    }

    pub fn tick(&mut self, env: &mut Env, history: &mut History) {
        let dice = &mut self.endpoints.dice;
        let whim = if history.is_winding_down { usize::MAX } else { dice.index(100) };
        match whim {
            _ if self.view.is_none() => self.begin_anew(env, history),
            0..2 if history.views.len() < VIEWS_MAX => self.begin_anew(env, history),
            2..4 => self.endpoints.reconnect(env, 0),
            4..8 => self.paused_until = env.now() + dice.millis(50..=1_500),
            _ => {}
        }
        self.endpoints.tick(env);
        if history.is_winding_down && self.lack().is_some() {
            self.endpoints.tell(env, 0, Flow { consumer_id: 0, permits: 20 });
        } else if !history.is_winding_down && self.paused_until <= env.now() {
            self.endpoints.tell(env, 0, Flow { consumer_id: 0, permits: 2 });
        }
        let asks = match self.readiness {
            Readiness::Unasked => history.is_complete || (8..30).contains(&whim),
            Readiness::Asked { at, .. } => at + QUESTION_PATIENCE < env.now(),
            Readiness::Awaiting { .. } | Readiness::Final => false,
        };
        if asks && self.endpoints.is_attached(0) {
            let request_id = self.endpoints.request_id();
            self.readiness =
                Readiness::Asked { request_id, at: env.now(), known: (history.settled, history.is_complete) };
            self.endpoints.tell(env, 0, GetLastMessageId { consumer_id: 0, request_id });
        }
    }

    pub fn on_arrival(&mut self, env: &mut Env, socket: Socket, history: &mut History) {
        let Some(view) = self.view else { return };
        let (may_falter, sights) = (!history.is_winding_down, &mut history.views[view]);
        for news in self.endpoints.on_arrival(env, socket) {
            match (news, self.readiness) {
                (News::Delivered(_, message, body), _) => {
                    let is_taken = self.on_delivery(env, &message, &body, may_falter, sights);
                    if !is_taken {
                        return self.endpoints.reconnect_even_if_attaching(env, 0);
                    }
                }
                (
                    News::Answer(Command::GetLastMessageIdResponse(answer)),
                    Readiness::Asked { request_id, known, .. },
                ) if answer.request_id == request_id => {
                    let id = answer.last_message_id;
                    let last = ((id.ledger, id.entry), id.batch_index.unwrap_or(0).max(0) as usize);
                    self.readiness = Readiness::Awaiting { last: (id.entry >= 0).then_some(last), known };
                    self.note_readiness(false, sights);
                }
                _ => {}
            }
        }
    }

    /// Returns false if it has stopped in the middle, and must attach again.
    fn on_delivery(
        &mut self,
        env: &mut Env,
        message: &Message,
        body: &Body,
        may_falter: bool,
        sights: &mut Vec<Sight>,
    ) -> bool {
        let metadata =
            Metadata { is_encrypted: false, ..body.metadata().expect("a delivery is well formed") };
        let (sending, place) =
            (metadata.sequence_id as usize, (message.message_id.ledger, message.message_id.entry));
        let Some(reports) = self.reports_in(body, &metadata) else { return true };
        for (index, report) in reports.into_iter().enumerate() {
            let is_hidden = message.ack_set.first().is_some_and(|unacked| unacked >> index & 1 == 0);
            if is_hidden || Some((place, index)) <= self.last {
                continue;
            } else if may_falter && self.endpoints.dice.chance(0.03) {
                return false;
            }
            sights.push(Sight::Report { sending, index, place, report });
            self.last = Some((place, index));
            if let Some(start) = &mut self.endpoints.options.start_message_id {
                *start = MessageId {
                    batch_index: metadata.batch_size.map(|_| index as i32),
                    ..MessageId::new(place.0, place.1)
                };
            }
            self.note_readiness(true, sights);
        }
        let ids = [AckId::new(place.0, place.1)].into_iter().collect();
        self.endpoints.tell(env, 0, Ack { ids, ..Default::default() });
        true
    }

    /// `None` for a chunk that others follow.
    fn reports_in(&mut self, body: &Body, metadata: &Metadata) -> Option<Vec<Report>> {
        let payload = body.uncompressed(metadata).expect("a delivery is well formed");
        if let Some(size) = metadata.batch_size {
            let messages =
                Batched::all_of(&payload, size as usize).expect("a batch has as many messages as it says");
            return Some(
                messages
                    .iter()
                    .map(|message| (message.key.map(|key| key[0]), message.value.to_vec()))
                    .collect(),
            );
        }
        let chunk = metadata.chunk.unwrap_or_default();
        self.chunks.truncate(chunk.index as usize);
        self.chunks.push(payload.to_vec());
        chunk.is_last().then(|| {
            vec![(metadata.partition_key.map(|key| key[0]), std::mem::take(&mut self.chunks).concat())]
        })
    }

    fn note_readiness(&mut self, has_advanced: bool, sights: &mut Vec<Sight>) {
        if let Readiness::Awaiting { last, known: (settled, is_all) } = self.readiness
            && last <= self.last
        {
            ensure!(
                last == self.last || !has_advanced,
                Compaction,
                "{last:?} was named as the last message, and has not come"
            );
            probe::reached("routing: a view is ready");
            sights.push(Sight::Ready(settled));
            self.readiness = if is_all { Readiness::Final } else { Readiness::Unasked };
        }
    }
}
