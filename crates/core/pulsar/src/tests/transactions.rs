//! Transactions in one shard, which is both the coordinator and the participant.

use ledger::Incarnation;
use message::{Chunk, Metadata, TransactionId};
use probe::Bug;
use pulsar_wire::{Ack, Command, Frame, GetLastMessageId, MessageId, Seek, ServerError, SubType};
use records::Retention;
use topics::ClientId;
use topics::transactions::{Answer, Call, Caller, Ending, Fault, LaneId, Letter, Note, Status};

use super::rig::*;

const MINUTE: u64 = 60_000;

impl Rig {
    /// Delivers letters until there are none, without confirming anything. Returns the answers to calls.
    fn post(&mut self) -> Vec<Answer> {
        let mut answers = Vec::new();
        while !self.shared.letters.is_empty() {
            match self.shared.letters.remove(0) {
                Letter::Device(..) | Letter::Follow(..) | Letter::Followed(..) | Letter::Remind(..) => {
                    unreachable!("there are no devices and no groups")
                }
                Letter::ToShard(_, note) => self.with(|topics, cx| topics.on_note(note, cx)),
                Letter::ToCaller(_, answer) => answers.push(answer),
            }
        }
        answers
    }

    pub(super) fn exchange(&mut self) -> Vec<Answer> {
        let mut answers = self.post();
        while self.confirm_one() || self.answer_one() {
            answers.extend(self.post());
        }
        self.name_bytes();
        answers
    }

    fn begin_call(&mut self, subject: &str, call: Call) {
        let caller = Caller(LaneId { broker: Incarnation(1), lane: 0 }, 0);
        let note = Note::Call { caller, coordinator: 0, subject: subject.into(), call };
        self.with(|topics, cx| topics.on_note(note, cx));
    }

    pub(super) fn call(&mut self, subject: &str, call: Call) -> Answer {
        self.begin_call(subject, call);
        self.exchange()[0]
    }

    pub(super) fn begin(&mut self) -> TransactionId {
        TransactionId {
            coordinator: 0,
            number: self.call("", Call::Begin { timeout_millis: MINUTE }).unwrap(),
        }
    }

    pub(super) fn end(&mut self, id: TransactionId, ending: Ending) -> Result<(), Fault> {
        self.call("", Call::End(id.number, ending)).map(drop)
    }

    pub(super) fn ask_all(&mut self, client: ClientId, request: impl Into<Frame>) -> Vec<Command> {
        self.tell(client, request);
        self.exchange();
        self.heard(client)
    }

    pub(super) fn pass(&mut self, millis: u64) {
        self.tick(millis);
        self.exchange();
    }
}

pub(super) fn send_in(id: TransactionId, mut frame: Frame) -> Frame {
    let Command::Send(send) = &mut frame.command else { panic!() };
    (send.txn_id_high, send.txn_id_low) = (Some(id.coordinator), Some(id.number));
    frame
}

pub(super) fn ack_in(id: TransactionId, ack: Ack) -> Ack {
    Ack { txn_id_low: Some(id.number), ..ack }
}

fn with_producer() -> Rig {
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    rig
}

#[test]
fn a_transaction_waits_for_two_syncs_in_a_row_even_straight_after_another() {
    let mut rig = with_producer();
    let scans = rig.fill(2);
    rig.consume(B, subscribe(SubType::Shared), 2);
    rig.heard(B);
    rig.begin();
    let sync = |rig: &mut Rig| {
        assert_eq!(rig.post(), []);
        for _ in 0..rig.log.unconfirmed.len() {
            rig.confirm_one();
        }
        rig.post()
    };
    for (number, scan) in (0..).zip(scans) {
        rig.tick(80);
        rig.begin_call("", Call::Begin { timeout_millis: MINUTE });
        let id = TransactionId { coordinator: 0, number: rig.post()[0].unwrap() };
        rig.tell(A, send_in(id, send("p", number)));
        rig.tell(B, ack_in(id, ack(&[scan])));
        sync(&mut rig);
        assert!(rig.receipts(A).len() == 1 && is_receipt(&rig.heard(B)));
        rig.begin_call("", Call::End(id.number, Ending::Commit));
        assert_eq!(sync(&mut rig), [Ok(id.number)]);
    }
}

#[test]
fn plain_sends_keep_their_places_behind_one_that_waits_for_its_coordinator() {
    let mut rig = with_producer();
    let (first, second) = (rig.begin(), rig.begin());
    for frame in [send_in(first, send("p", 0)), send("p", 1), send_in(second, send("p", 2)), send("p", 3)] {
        rig.tell(A, frame);
    }
    rig.settle();
    assert_eq!(rig.stored(), [0; 0]);
    rig.shared.letters.reverse();
    rig.exchange();
    assert_eq!(rig.stored(), [0, 1, 2, 3]);
}

#[test]
fn the_last_id_passes_over_aborted_messages_and_unfinished_ones_in_any_order() {
    for tail in ["ac", "cac", "acaca", "cacac", "co", "acoc"] {
        let mut rig = with_producer();
        rig.ask(A, send_with(&Metadata { batch_size: Some(3), ..metadata("p", 0) }, 0));
        let last_id = |rig: &mut Rig| {
            rig.consume(B, subscribe(SubType::Shared), 0);
            rig.heard(B);
            let answers = rig.ask_all(B, GetLastMessageId::default());
            let [Command::GetLastMessageIdResponse(answer)] = &answers[..] else { panic!("{answers:?}") };
            rig.disconnect(B);
            (answer.last_message_id.entry, answer.last_message_id.batch_index)
        };
        let expected = last_id(&mut rig);
        for (number, kind) in (3..).zip(tail.chars()) {
            if kind == 'c' {
                let uuid = format!("p-{number}");
                let chunk = Some(Chunk { uuid: uuid.as_bytes(), index: 0, count: 2 });
                rig.ask_all(A, send_with(&Metadata { chunk, ..metadata("p", number) }, number));
                continue;
            }
            let id = rig.begin();
            rig.ask_all(A, send_in(id, send("p", number)));
            if kind == 'a' {
                rig.end(id, Ending::Abort).unwrap();
            }
        }
        for _ in 0..3 {
            rig.pass(2_000);
            assert_eq!(last_id(&mut rig), expected, "{tail}");
            rig.crash();
        }
    }
}

#[test]
fn nothing_waits_for_ever_for_a_coordinator_that_is_silent() {
    let mut rig = with_producer();
    let (scans, id) = (rig.fill(1), rig.begin());
    rig.consume(B, subscribe(SubType::Shared), 0);
    rig.tell(A, send_in(id, send("p", 7)));
    rig.tell(B, ack_in(id, ack(&scans)));
    rig.wait(11_000);
    assert!(rig.heard(A).iter().any(|command| matches!(command, Command::CloseProducer(_))));
    assert_eq!(error_in(&rig.heard(B)), Some(ServerError::ServiceNotReady));
    rig.exchange();
    assert_eq!(rig.stored(), [0]);
}

#[test]
fn aborted_messages_stay_hidden_from_seeks_and_successors_and_leave_no_backlog() {
    let mut rig = with_producer();
    let (first, id) = (rig.fill_with(1, |_, metadata| metadata.batch_size = Some(3)), rig.begin());
    rig.ask_all(A, send_in(id, send("p", 7)));
    rig.end(id, Ending::Abort).unwrap();
    for _ in 0..2 {
        rig.consume(B, subscribe(SubType::Exclusive), 100);
        assert_eq!(rig.received(B), [0]);
        let [Command::GetLastMessageIdResponse(answer)] = &rig.ask_all(B, GetLastMessageId::default())[..]
        else {
            panic!()
        };
        assert_eq!(answer.last_message_id, MessageId { batch_index: Some(2), ..first[0] });
        rig.ask(B, ack(&first));
        assert_eq!(rig.inspect().subscriptions[0].backlog, 0);
        rig.ask(B, Seek { publish_time: Some(0), ..Seek::default() });
        rig.crash();
    }
}

#[test]
fn limits_drop_nothing_from_the_stable_end_on() {
    let mut rig = with_producer();
    let limits = Retention {
        age_seconds: Some(1),
        ttl_seconds: Some(1),
        backlog_bytes: Some(1),
        ..Retention::default()
    };
    rig.consume(B, subscribe(SubType::Exclusive), 0);
    rig.fill(1);
    let id = rig.begin();
    rig.ask_all(A, send_in(id, send("p", 7)));
    for _ in 0..2 {
        rig.roll();
        rig.fill(1);
    }
    rig.shared.policies.set_retention("public/default".into(), Some(limits));
    for _ in 0..4 {
        rig.pass(10_000);
    }
    rig.shared.policies.set_retention("public/default".into(), None);
    rig.end(id, Ending::Commit).unwrap();
    rig.flow(B, 10);
    assert_eq!(rig.received(B), [7, 1, 2]);
}

#[test]
fn a_held_message_is_not_sent_again_until_its_transaction_is_aborted() {
    for (kind, again) in [
        (SubType::Shared, &[0][..]),
        (SubType::KeyShared, &[0, 1]),
        (SubType::Exclusive, &[0, 1]),
        (SubType::Failover, &[0, 1]),
    ] {
        let mut rig = Rig::new();
        let (scans, id) = (rig.fill(2), rig.begin());
        rig.consume(A, subscribe(kind), 10);
        rig.ask_all(A, ack_in(id, ack(&scans[..1])));
        rig.crash();
        rig.consume(B, subscribe(kind), 10);
        assert_eq!(rig.received(B), if kind == SubType::Shared { &[1][..] } else { &[] });
        rig.end(id, Ending::Abort).unwrap();
        assert_eq!(rig.received(B), again);
    }
}

#[test]
fn a_new_consumer_waits_for_a_cumulative_hold_and_begins_where_that_leaves_it() {
    for (ending, expected) in [(Ending::Commit, &[2][..]), (Ending::Abort, &[0, 1, 2])] {
        let mut rig = Rig::new();
        let (scans, id, rival) = (rig.fill(3), rig.begin(), rig.begin());
        rig.consume(A, subscribe(SubType::Failover), 10);
        rig.ask_all(A, ack_in(id, cumulative(scans[1])));
        rig.crash();
        rig.consume(B, subscribe(SubType::Failover), 10);
        assert_eq!(
            error_in(&rig.ask_all(B, ack_in(rival, cumulative(scans[2])))),
            Some(ServerError::TransactionConflict)
        );
        rig.end(id, ending).unwrap();
        assert_eq!(rig.received(B), expected);
    }
}

#[test]
fn only_the_active_failover_consumer_may_hold() {
    let mut rig = Rig::new();
    let (scans, id) = (rig.fill(1), rig.begin());
    rig.consume(A, subscribe(SubType::Failover), 0);
    rig.consume(B, subscribe(SubType::Failover), 10);
    let (active, standby) = if rig.received(B).is_empty() { (A, B) } else { (B, A) };
    rig.heard(A);
    let ack = || ack_in(id, ack(&scans));
    assert_eq!(error_in(&rig.ask_all(standby, ack())), Some(ServerError::TransactionConflict));
    assert!(is_receipt(&rig.ask_all(active, ack())));
}

#[test]
fn a_list_of_acks_is_held_whole_or_not_at_all() {
    let mut rig = Rig::new();
    let (scans, id) = (rig.fill(3), rig.begin());
    rig.consume(A, subscribe(SubType::Shared), 0);
    rig.ask(A, ack(&scans[2..]));
    for ids in [&scans[..], &[scans[0], scans[0]]] {
        assert_eq!(error_in(&rig.ask_all(A, ack_in(id, ack(ids)))), Some(ServerError::TransactionConflict));
    }
    rig.end(id, Ending::Commit).unwrap();
    assert_eq!(
        error_in(&rig.ask_all(A, ack_in(id, ack(&scans[..1])))),
        Some(ServerError::InvalidTransactionStatus)
    );
    rig.disconnect(A);
    assert_eq!(rig.unacked(), [0, 1]);
}

#[test]
fn a_transaction_is_its_subjects_alone() {
    let mut rig = with_producer();
    let scans = rig.fill(1);
    let id = TransactionId {
        coordinator: 0,
        number: rig.call("billing", Call::Begin { timeout_millis: 0 }).unwrap(),
    };
    rig.consume(B, subscribe(SubType::Shared), 0);
    assert_eq!(rig.end(id, Ending::Abort), Err(Fault::Unknown));
    assert_eq!(error_in(&rig.ask_all(B, ack_in(id, ack(&scans)))), Some(ServerError::TransactionNotFound));
    assert!(matches!(rig.ask_all(A, send_in(id, send("p", 0)))[0], Command::SendError(_)));
    assert_eq!(rig.call("billing", Call::End(id.number, Ending::Commit)), Ok(id.number));
}

#[test]
fn a_timeout_starts_again_at_the_first_takeover_only_and_an_ending_is_kept_for_six_hours() {
    let mut rig = Rig::new();
    let (kept, dropped) = (rig.begin(), rig.begin());
    for _ in 0..2 {
        rig.pass(50_000);
        rig.crash();
        rig.pass(100);
    }
    assert_eq!(rig.end(kept, Ending::Commit), Ok(()));
    rig.pass(20_000);
    rig.pass(359 * MINUTE);
    assert_eq!([kept, dropped].map(|id| rig.end(id, Ending::Commit)), [Ok(()), Err(Fault::Aborted)]);
    rig.pass(2 * MINUTE);
    assert_eq!(rig.end(kept, Ending::Commit), Err(Fault::Unknown));
}

#[test]
fn a_clock_that_is_fast_for_some_minutes_forgets_no_ending() {
    let mut rig = Rig::new();
    let id = rig.begin();
    assert_eq!(rig.end(id, Ending::Commit), Ok(()));
    rig.pass(20 * MINUTE);
    rig.now.wall.0 += 7 * 60 * MINUTE;
    (0..10).for_each(|_| rig.pass(MINUTE));
    assert_eq!(rig.end(id, Ending::Commit), Ok(()));
}

#[test]
fn one_subject_cannot_open_transactions_without_end() {
    let mut rig = Rig::tuned(|tuning| tuning.budgets.elastic_bytes = 64 << 10);
    let begin =
        |rig: &mut Rig, subject, timeout_millis| rig.call(subject, Call::Begin { timeout_millis }).err();
    assert_eq!(begin(&mut rig, "greedy", 361 * MINUTE), Some(Fault::TimeoutTooLong));
    assert_eq!((0..200).find_map(|_| begin(&mut rig, "greedy", MINUTE)), Some(Fault::TooMany));
    assert_eq!(begin(&mut rig, "modest", MINUTE), None);
    rig.pass(MINUTE);
    assert_eq!(begin(&mut rig, "greedy", MINUTE), None);
}

#[test]
fn idle_blocks_of_numbers_leave_room_for_the_next_transaction() {
    for bug in [Some(Bug::IdleBlocksKeepMemory), None] {
        probe::plant(bug);
        let mut rig = Rig::tuned(|tuning| tuning.budgets.elastic_bytes = 8 << 10);
        let mut refusals = 0;
        // Each of these timeouts needs a block of its own.
        for timeout_millis in (0..40).map(|step| (1000.0 * 1.26_f64.powi(step)) as u64) {
            match rig.call("", Call::Begin { timeout_millis }) {
                Ok(number) => assert_eq!(rig.call("", Call::End(number, Ending::Commit)), Ok(number)),
                Err(_) => refusals += 1,
            }
            rig.pass(1000);
        }
        assert_eq!(refusals > 0, bug.is_some());
    }
}

#[test]
fn a_transactions_acks_pay_only_once_for_the_question_that_they_wait_for() {
    let mut rig = Rig::tuned(|tuning| tuning.budgets.elastic_bytes = 8 << 10);
    let (scans, id) = (rig.fill(16), rig.begin());
    rig.consume(B, subscribe(SubType::Exclusive), 16);
    rig.heard(B);
    for (request_id, scan) in (0..).zip(scans) {
        rig.tell(B, Ack { request_id: Some(request_id), ..ack_in(id, ack(&[scan])) });
    }
    rig.exchange();
    let is_held = |it: &Command| matches!(it, Command::AckResponse(answer) if answer.error.is_none());
    assert_eq!(rig.heard(B).into_iter().filter(is_held).count(), 16);
}

#[test]
fn a_coordinator_that_can_confirm_nothing_refuses_nothing() {
    for bug in [Some(Bug::RefuseWithoutBarrier), None] {
        probe::plant(bug);
        let mut rig = Rig::new();
        let of_its_successor = rig.begin().number + (1 << 20);
        rig.begin_call("", Call::End(of_its_successor, Ending::Commit));
        assert_eq!(rig.post().is_empty(), bug.is_none());
    }
}

#[test]
fn a_commit_whose_participants_are_not_all_known_is_kept_for_good() {
    for bug in [Some(Bug::SuccessorTrustsItsList), None] {
        probe::plant(bug);
        let mut rig = with_producer();
        let id = rig.begin();
        rig.ask_all(A, send_in(id, send("p", 7)));
        rig.crash();
        rig.shared.letters.clear();
        rig.end(id, Ending::Commit).unwrap();
        for _ in 0..3 {
            rig.shared.letters.clear();
            rig.wait(400 * MINUTE);
        }
        rig.exchange();
        assert_eq!(rig.unacked() == [7], bug.is_none());
    }
}

#[test]
fn an_abort_outlives_an_accepted_loss_of_state() {
    let mut rig = with_producer();
    let id = rig.begin();
    rig.ask_all(A, send_in(id, send("p", 0)));
    rig.end(id, Ending::Abort).unwrap();
    assert!(rig.unacked().is_empty());
    rig.wait(100);
    *super::loss::entries(&mut rig, ledger::LedgerId::STATE).last_mut().unwrap() = ledger::Payload::lost();
    super::loss::salvage(&mut rig);
    assert!(rig.unacked().is_empty(), "the aborted message is delivered");
}

/// Loses the state ledger's entries from `first` on, and accepts that. Returns what a consumer then gets.
fn after_losing_state_from(mut rig: Rig, first: usize) -> Vec<u64> {
    rig.wait(100);
    newest_state(&mut rig)[first..].fill(ledger::Payload::lost());
    super::loss::salvage(&mut rig);
    while !rig.shared.letters.is_empty() {
        rig.post();
        rig.settle();
    }
    rig.unacked()
}

fn newest_state(rig: &mut Rig) -> &mut Vec<ledger::Payload> {
    rig.log.ledgers.iter_mut().rfind(|((_, ledger), _)| *ledger == ledger::LedgerId::STATE).unwrap().1
}

#[test]
fn a_commit_whose_every_record_is_lost_is_not_taken_for_an_abort() {
    let mut rig = with_producer();
    let (aborted, committed) = (rig.begin(), rig.begin());
    for (number, id) in (0..).zip([committed, aborted, committed]) {
        rig.ask_all(A, send_in(id, send("p", number)));
        rig.roll();
    }
    rig.end(aborted, Ending::Abort).unwrap();
    rig.wait(100);
    let first = newest_state(&mut rig).len();
    rig.end(committed, Ending::Commit).unwrap();
    assert_eq!(after_losing_state_from(rig, first), [0, 2]);
}

#[test]
fn a_salvaged_coordinator_remembers_a_commit_that_a_participant_has_yet_to_save() {
    let mut rig = with_producer();
    let id = rig.begin();
    rig.ask_all(A, send_in(id, send("p", 0)));
    rig.end(id, Ending::Commit).unwrap();
    let first = newest_state(&mut rig).len();
    rig.wait(100);
    newest_state(&mut rig)[first..].fill(ledger::Payload::lost());
    super::loss::salvage(&mut rig);
    let Some(Letter::ToShard(_, query @ Note::Ask(..))) = rig.shared.letters.pop() else {
        panic!("nobody asks")
    };
    rig.with(|topics, cx| topics.on_note(query, cx));
    rig.settle();
    let answer = rig.shared.letters.pop();
    assert!(matches!(answer, Some(Letter::ToShard(_, Note::Status(_, _, Status::Ended(Ending::Commit))))));
}

#[test]
fn an_accepted_loss_of_an_aborts_own_records_shows_its_message() {
    let mut rig = with_producer();
    let (id, first) = (rig.begin(), newest_state(&mut rig).len());
    rig.ask_all(A, send_in(id, send("p", 0)));
    rig.end(id, Ending::Abort).unwrap();
    assert_eq!(after_losing_state_from(rig, first).len(), 1, "nothing tells it from a committed one");
}
