//! The host that publishes the scans, and reads the invoices.

use ledger::Time;
use message::TransactionId;
use pulsar_wire::{Ack, AckId, Command, EndTransaction, GetLastMessageId, SubType, TransactionAction};

use super::audit::{Audit, Place};
use super::endpoints::{Endpoints, Form, News};
use super::paper::{FIRST_HOST, INVOICES, Paper, SCANS, Scan};
use crate::client::Kind;
use crate::dice::Dice;
use crate::env::Env;
use crate::host::Host;
use crate::network::Socket;
use crate::scenario::Scenario;

const SCANS_MAX: Scan = 60;
/// The endpoints are a producer for each book, this one for the scans, and then a consumer for each reading.
const SCANNER: usize = 2;

pub struct Office {
    pub endpoints: Endpoints,
    batches: bool,
    next_scan_at: Time,
    /// The latest question for a book's last id, and the least that the answer may be.
    question: Option<(u64, usize, Option<Place>)>,
    /// After a restore, the original's transactions that it has yet to try to commit.
    late_commits: Vec<TransactionId>,
}

impl Office {
    pub fn new(batches: bool, subscription: &'static str, scenario: &Scenario, dice: Dice) -> Self {
        let mut endpoints = Endpoints::new(Host::Client(FIRST_HOST), Kind::Java, scenario.brokers, dice);
        for topic in INVOICES.into_iter().chain([SCANS]) {
            endpoints.add(topic, None);
        }
        for topic in INVOICES {
            endpoints.add(topic, Some((subscription, SubType::Exclusive)));
        }
        Self { endpoints, batches, next_scan_at: Time(0), question: None, late_commits: Vec::new() }
    }

    /// It publishes no scans, and reads both books from their starts to their ends.
    pub fn after_restore(late_commits: Vec<TransactionId>, scenario: &Scenario, dice: Dice) -> Self {
        Self { late_commits, next_scan_at: Time::NEVER, ..Self::new(false, "restored", scenario, dice) }
    }

    pub fn read_back(&mut self, env: &mut Env, audit: &mut Audit) {
        for (book, topic) in INVOICES.into_iter().enumerate() {
            self.endpoints.add(topic, Some(("auditor", SubType::Exclusive)));
            audit.read_again(book);
        }
        self.next_scan_at = Time::NEVER;
        self.endpoints.tick(env);
    }

    pub fn tick(&mut self, env: &mut Env, is_billing_subscribed: bool, audit: &mut Audit) {
        self.endpoints.tick(env);
        // Retention must not take what a subscription has yet to be made for.
        if !(is_billing_subscribed && self.endpoints.have_all_attached()) {
            return;
        }
        for TransactionId { coordinator, number } in std::mem::take(&mut self.late_commits) {
            let (request_id, action) = (self.endpoints.request_id(), TransactionAction::Commit.into());
            self.endpoints.call(
                env,
                EndTransaction { request_id, txn_id_high: coordinator, txn_id_low: number, action },
            );
        }
        if self.next_scan_at == Time::NEVER {
            self.next_scan_at = env.now();
            for book in 0..INVOICES.len() {
                self.endpoints.publish(env, book, 0, &[Paper::Last], Form::default());
            }
        }
        if !audit.is_winding_down && audit.scans < SCANS_MAX && self.next_scan_at <= env.now() {
            let dice = &mut self.endpoints.dice;
            self.next_scan_at = env.now() + dice.millis(10..=600);
            let is_batch = self.batches && dice.chance(0.5);
            let first = audit.scans;
            audit.scans += if is_batch { dice.within(1..=4) } else { 1 };
            let scans: Vec<_> = (first..audit.scans).map(Paper::Scan).collect();
            self.endpoints.publish(env, SCANNER, first.into(), &scans, Form { transaction: None, is_batch });
        }
    }

    /// Asks where a book ends, as a worker might that has just committed.
    pub fn ask_for_end(&mut self, env: &mut Env, audit: &Audit) {
        let (request_id, book) = (self.endpoints.request_id(), self.endpoints.dice.index(INVOICES.len()));
        self.question = Some((request_id, book, audit.last_committed(book)));
        let index = SCANNER + 1 + book;
        self.endpoints.tell(env, index, GetLastMessageId { consumer_id: index as u64, request_id });
    }

    pub fn on_arrival(&mut self, env: &mut Env, socket: Socket, audit: &mut Audit) {
        for news in self.endpoints.on_arrival(env, socket) {
            match news {
                News::Delivered(index, message, body) => {
                    let place = (message.message_id.ledger, message.message_id.entry);
                    audit.on_read(index - SCANNER - 1, place, Paper::all_in(&body)[0], env.now());
                    let ids = [AckId::new(place.0, place.1)].into_iter().collect();
                    self.endpoints.tell(
                        env,
                        index,
                        Ack { consumer_id: index as u64, ids, ..Default::default() },
                    );
                }
                News::Answer(Command::GetLastMessageIdResponse(answer)) => {
                    if let Some((_, book, at_least)) =
                        self.question.take_if(|(asked, ..)| *asked == answer.request_id)
                    {
                        let last = answer.last_message_id;
                        audit.on_last_id(book, (last.ledger, last.entry), at_least, env.now());
                    }
                }
                News::Sent(SCANNER, Paper::Scan(scan), Some(_)) => audit.scans_stored = scan + 1,
                News::Sent(..) | News::Answer(_) => {}
            }
        }
    }
}
