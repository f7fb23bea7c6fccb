//! A consumer of Go's discards nothing unseen, although it has sought to an id.

use std::collections::VecDeque;

use ledger::WallTime;
use pulsar_wire::{Ack, AckId, Command, Connect, Flow, MessageId, Seek, ServerError, SubType, Subscribe};

use topics::admin::{Outcome, Verb};

use super::operator::run;
use super::rig::*;

/// Go's client as far as it matters here, and what its application has had.
struct Go {
    rig: Rig,
    request: Subscribe,
    /// It discards, and acks, the entries before this.
    start: Option<i64>,
    /// The first is the entry that it holds apart. Each has the number of messages that are left of it.
    queue: VecDeque<(MessageId, u64, u32)>,
    queue_size: u32,
    /// Until it is this long, the queue doubles when the next message is handed over, once for each entry.
    queue_max: u32,
    may_grow: bool,
    minds_padding: bool,
    counted: i32,
    taken: Vec<u64>,
}

impl Go {
    /// A consumer of twelve entries, of which every third is a batch of seven.
    fn new(kind: SubType) -> (Self, Vec<MessageId>) {
        Self::with(subscribe(kind), false)
    }

    fn with(request: Subscribe, is_encrypted: bool) -> (Self, Vec<MessageId>) {
        let mut rig = Rig::new();
        let client_version = "Pulsar-Go-v0.21.0".into();
        rig.greet(A, &Connect { client_version, protocol_version: 20, ..Connect::default() });
        let ids = rig.fill_with(12, |number, metadata| {
            metadata.batch_size = (number % 3 == 2).then_some(7);
            metadata.is_encrypted = is_encrypted;
        });
        let queue = VecDeque::new();
        let mut go = Self {
            rig,
            request,
            start: None,
            queue,
            queue_size: 10,
            queue_max: 0,
            may_grow: false,
            minds_padding: true,
            counted: 0,
            taken: Vec::new(),
        };
        go.attach();
        (go, ids)
    }

    fn attach(&mut self) {
        self.come_back();
        self.read();
    }

    /// Attaches, and reads nothing yet.
    fn come_back(&mut self) {
        if let Some((next, ..)) = self.queue.get(1).filter(|_| self.start.is_some()) {
            self.start = Some(next.entry);
        }
        self.queue.clear();
        self.request.request_id += 1;
        if let Some((id, entry)) = self.request.start_message_id.as_mut().zip(self.start) {
            id.entry = entry;
        }
        let heard = self.rig.ask(A, self.request.clone());
        assert_eq!(error_in(&heard), None);
        if let Some(Command::Renamed(stats)) = heard.iter().find(|it| matches!(it, Command::Renamed(_))) {
            self.request.consumer_name = stats.consumer_name.clone();
        }
        self.counted = 0;
        self.rig.flow(A, self.queue_size);
        if matches!(heard[0], Command::CloseConsumer(_)) {
            self.come_back();
        }
    }

    fn seek(&mut self, id: MessageId) {
        self.rig.ask(A, Seek { message_id: Some(AckId::new(id.ledger, id.entry)), ..Seek::default() });
        self.queue.clear();
        self.start = Some(id.entry);
        self.request.start_message_id = Some(id).filter(|_| !self.request.durable());
    }

    fn count(&mut self, messages: u32) {
        self.counted += messages as i32;
        if self.counted >= (self.queue_size as i32 / 2).max(1) {
            self.rig.tell(A, Flow { consumer_id: 0, permits: std::mem::take(&mut self.counted) as u32 });
        }
    }

    /// A queue that scales by itself is halved when its client is short of memory, and the difference is taken off the count.
    fn shrink(&mut self) {
        self.counted -= self.queue_size.div_ceil(2) as i32;
        self.queue_size /= 2;
    }

    /// Lets half a minute pass, and attaches again if it has been sent away.
    fn idle(&mut self) {
        for _ in 0..6 {
            self.rig.wait(5000);
            self.read();
        }
        if self.rig.inspect().subscriptions[0].consumers.is_empty() {
            self.attach();
        }
    }

    fn read(&mut self) {
        self.rig.wait(200);
        for frame in self.rig.frames(A) {
            let (Command::Message(message), Some(body)) = (frame.command, frame.body) else { continue };
            let (id, messages) = (message.message_id, body.metadata().unwrap().message_count());
            if body.metadata().unwrap().chunk.is_some() {
                self.count(1);
            } else if message.ack_set == [0] {
                // Before 0.19 it would queue an empty list, and panic at that.
                assert!(
                    self.queue.is_empty() || !self.minds_padding,
                    "it is sent more while it holds an entry"
                );
                self.count(messages);
            } else if Some(id.entry) < self.start {
                self.rig.tell(A, Ack { request_id: None, ..ack(&[id]) });
                self.count(messages);
            } else {
                self.queue.push_back((id, number_in(&body), messages));
                self.may_grow = true;
            }
        }
    }

    /// Hands so many messages to the application, which acks only at its end.
    fn take(&mut self, messages: usize) {
        for _ in 0..messages {
            self.read();
            let Some((_, number, left)) = self.queue.front_mut() else { return };
            *left -= 1;
            if *left == 0 {
                self.taken.push(*number);
                self.queue.pop_front();
            }
            self.count(1);
            if std::mem::take(&mut self.may_grow) && self.queue_size < self.queue_max {
                let growth = self.queue_size.min(self.queue_max - self.queue_size);
                self.queue_size += growth;
                self.count(growth);
            }
        }
        self.read();
    }

    /// Takes all that comes, and attaches again when it is sent away. Returns the most entries that it had at once.
    fn take_all(&mut self) -> usize {
        let mut most = 0;
        for _ in 0..200 {
            self.take(1);
            most = most.max(self.queue.len());
            if self.rig.inspect().subscriptions[0].consumers.is_empty() {
                self.attach();
            }
        }
        self.taken.dedup();
        most
    }
}

#[test]
fn gos_consumer_that_has_sought_to_an_id_gets_every_message_through_crashes() {
    for kind in [SubType::Exclusive, SubType::Shared, SubType::KeyShared] {
        for (crashes_at_once, before) in
            [false, true].into_iter().flat_map(|it| (0..12).map(move |n| (it, n)))
        {
            let (mut go, ids) = Go::new(kind);
            go.seek(ids[1]);
            if crashes_at_once {
                go.rig.crash();
            }
            for _ in 0..2 {
                go.attach();
                go.take(before);
                go.rig.crash();
            }
            go.attach();
            go.take(100);
            go.taken.sort_unstable();
            go.taken.dedup();
            assert_eq!(go.taken, (1..12).collect::<Vec<_>>(), "{kind:?}, after {before} messages");
        }
    }
}

#[test]
fn gos_consumer_goes_on_without_an_ack_after_its_client_has_passed_over_most_of_a_long_batch() {
    let (mut go, ids) = Go::new(SubType::Exclusive);
    go.seek(ids[2]);
    go.attach();
    go.queue[0].2 -= 6;
    go.count(6);
    go.take(1);
    assert_eq!((&go.taken[..], go.queue.len()), (&[2][..], 1));
}

#[test]
fn gos_consumer_that_has_sought_to_an_id_gets_every_message_although_its_queue_grows() {
    let (mut go, ids) = Go::new(SubType::Exclusive);
    go.seek(ids[2]);
    go.queue_size = 4;
    go.attach();
    go.queue_size = 8;
    go.count(4);
    go.take(7);
    go.rig.crash();
    go.attach();
    go.take(100);
    assert!((2..12).all(|number| go.taken.contains(&number)), "it misses a message");
}

#[test]
fn a_queue_that_doubles_is_kept_empty_and_its_consumer_is_sent_nothing_twice() {
    for (first, size) in [1, 2].into_iter().flat_map(|it| [1, 2, 4, 15].map(|size| (it, size))) {
        let (mut go, ids) = Go::new(SubType::Exclusive);
        go.seek(ids[first]);
        (go.queue_size, go.queue_max) = (size, size << 6);
        go.attach();
        assert_eq!(go.take_all(), 1, "from a queue of {size}");
        assert_eq!(go.taken, (first as u64..12).collect::<Vec<_>>(), "from a queue of {size}");
    }
}

#[test]
fn a_queue_that_stops_short_of_its_double_is_kept_empty() {
    for queue_max in [6, 7, 10, 11, 15, 100] {
        let (mut go, ids) = Go::new(SubType::Exclusive);
        go.seek(ids[1]);
        (go.queue_size, go.queue_max) = (1, queue_max);
        go.attach();
        assert_eq!(go.take_all(), 1, "up to a queue of {queue_max}");
        assert!((1..12).all(|number| go.taken.contains(&number)), "up to a queue of {queue_max}");
    }
}

#[test]
#[should_panic(expected = "it is sent more while it holds an entry")]
fn known_issue_a_queue_of_gos_that_grows_by_one_is_kept_empty() {
    let (mut go, ids) = Go::new(SubType::Exclusive);
    go.seek(ids[2]);
    (go.queue_size, go.queue_max) = (8, 9);
    go.attach();
    assert_eq!(go.take_all(), 1);
}

#[test]
#[should_panic(expected = "it would discard the entry in its hand")]
fn known_issue_a_queue_of_gos_is_kept_empty_if_its_application_stalls_as_it_first_doubles() {
    let (mut go, ids) = Go::new(SubType::Exclusive);
    go.seek(ids[2]);
    (go.queue_size, go.queue_max) = (1, 2);
    go.attach();
    go.take(6);
    go.rig.wait(3000);
    go.read();
    assert_eq!(go.queue.len(), 1, "it would discard the entry in its hand");
}

/// Its client puts the doubling off while it is short of memory.
#[test]
fn a_queue_of_one_that_doubles_late_is_kept_empty() {
    let (mut go, ids) = Go::new(SubType::Exclusive);
    go.seek(ids[0]);
    go.queue_size = 1;
    go.attach();
    while go.taken.len() < 3 {
        go.take(1);
    }
    go.queue.clear();
    go.queue_size = 2;
    for _ in 0..2 {
        go.count(1);
        go.rig.wait(1);
    }
    go.read();
    assert_eq!(go.queue.len(), 1, "it would discard the entry in its hand");
    assert_eq!(go.take_all(), 1);
}

#[test]
#[should_panic(expected = "it would discard the entry in its hand")]
fn known_issue_a_queue_of_one_that_doubles_late_is_kept_empty_if_its_client_stalls_between_two_grants() {
    let (mut go, ids) = Go::new(SubType::Exclusive);
    go.seek(ids[0]);
    go.queue_size = 1;
    go.attach();
    while go.taken.len() < 3 {
        go.take(1);
    }
    // The grant for this message has brought the next entry by the time that the doubling is granted.
    go.take(1);
    go.queue_size = 2;
    go.count(1);
    go.read();
    assert_eq!(go.queue.len(), 1, "it would discard the entry in its hand");
}

/// Its client's thread for the connection of a broker that has died queues a batch only after the next attach.
#[test]
#[should_panic(expected = "it misses a message")]
fn known_issue_gos_consumer_that_has_sought_gets_every_message_although_it_reads_a_closed_connection() {
    for is_late in [false, true] {
        let (mut go, ids) = Go::new(SubType::Shared);
        go.seek(ids[2]);
        go.queue_size = 1000;
        go.attach();
        let batch = go.queue.pop_front().unwrap();
        go.rig.crash();
        go.attach();
        go.queue.extend(is_late.then_some(batch));
        // The model's own check of padding would end the test before the loss.
        go.minds_padding = false;
        while !go.taken.contains(&4) {
            go.take(1);
        }
        go.take(2);
        go.rig.crash();
        go.attach();
        go.take(100);
        let has_all = (2..12).all(|number| go.taken.contains(&number));
        assert!(has_all || is_late, "the control has failed");
        assert!(has_all, "it misses a message");
    }
}

#[test]
fn a_queue_of_one_that_does_not_grow_is_served_without_acks() {
    let (mut go, ids) = Go::new(SubType::Exclusive);
    go.seek(ids[0]);
    go.queue_size = 1;
    go.attach();
    assert_eq!(go.take_all(), 1);
    assert_eq!(go.taken, (0..12).collect::<Vec<_>>());
}

#[test]
fn a_queue_that_is_a_power_of_two_is_kept_empty_after_a_seek_into_a_long_batch() {
    let (mut go, ids) = Go::new(SubType::Exclusive);
    go.seek(ids[2]);
    go.queue_size = 8;
    go.attach();
    go.queue[0].2 -= 6;
    go.count(6);
    assert_eq!(go.take_all(), 1);
    assert_eq!(go.taken, (2..12).collect::<Vec<_>>());
}

#[test]
fn gos_seek_to_an_id_is_refused_if_its_queue_is_too_long_to_be_kept_empty_and_its_consumer_goes_on() {
    let (mut go, ids) = Go::new(SubType::Exclusive);
    go.queue_size = 1 << 18;
    go.attach();
    let message_id = Some(AckId::new(ids[6].ledger, ids[6].entry));
    let heard = go.rig.ask(A, Seek { message_id, ..Seek::default() });
    assert!(matches!(heard[..], [Command::CloseConsumer(_), Command::Error(_)]), "{heard:?}");
    go.attach();
    go.take(100);
    assert_eq!(go.taken, (0..12).collect::<Vec<_>>());
}

#[test]
#[should_panic(expected = "it would discard the entry in its hand")]
fn known_issue_a_very_long_queue_of_gos_is_kept_empty_if_its_seek_comes_before_its_first_grant() {
    let (mut go, ids) = Go::new(SubType::Exclusive);
    go.seek(ids[2]);
    go.queue_size = 1 << 18;
    go.attach();
    assert_eq!(go.take_all(), 1, "it would discard the entry in its hand");
}

#[test]
fn only_the_consumer_that_has_sought_to_an_id_gets_one_entry_at_a_time() {
    let (mut go, ids) = Go::new(SubType::Exclusive);
    go.rig.ask(A, Seek { publish_time: Some(0), ..Seek::default() });
    go.attach();
    assert!(go.queue.len() > 1);
    go.seek(ids[0]);
    go.attach();
    assert_eq!(go.queue.len(), 1);

    // Its application restarts under the same names.
    go.rig.crash();
    (go.request, go.start) = (subscribe(SubType::Exclusive), None);
    go.attach();
    assert!(go.queue.len() > 1);
}

#[test]
fn a_consumer_that_never_counts_an_entry_that_it_is_done_with_is_sent_away() {
    for is_acked in [false, true] {
        let (mut go, ids) = Go::with(subscribe(SubType::Shared), !is_acked);
        go.seek(ids[0]);
        go.attach();
        (0..20).for_each(|_| go.rig.wait(5000));
        assert_eq!(go.rig.heard(A), [], "its application may just be slow");
        if is_acked {
            go.rig.ask(A, ack(&ids[..1]));
        } else {
            go.rig.ask(A, redeliver(&ids[..1]));
        }
        (0..2).for_each(|_| go.rig.wait(5000));
        assert!(matches!(go.rig.heard(A)[..], [Command::CloseConsumer(_)]));
    }
}

#[test]
fn gos_consumer_may_finish_a_batch_slowly_after_its_application_has_given_one_message_back() {
    let (mut go, ids) = Go::new(SubType::Shared);
    go.seek(ids[2]);
    go.attach();
    go.take(1);
    go.rig.ask(A, redeliver(&ids[2..3]));
    let attaches = go.request.request_id;
    (0..4).for_each(|_| go.idle());
    assert_eq!((go.request.request_id, go.queue.len(), go.queue[0].2), (attaches, 1, 6));
    assert_eq!(go.take_all(), 1);
    assert_eq!(go.request.request_id, attaches);
    assert!(go.taken.contains(&11));
}

#[test]
fn a_consumer_that_rests_in_a_batch_that_it_has_given_back_is_sent_padding_ever_more_seldom() {
    let (mut go, ids) = Go::new(SubType::Shared);
    go.seek(ids[2]);
    go.attach();
    go.take(1);
    go.rig.ask(A, redeliver(&ids[2..3]));
    let mut probes = 0;
    for _ in 0..720 {
        go.rig.wait(5000);
        let padding = go.rig.frames(A).len();
        (0..padding).for_each(|_| go.count(1));
        probes += usize::from(padding > 0);
    }
    assert_eq!(probes, 5, "in an hour");
    assert_eq!(go.take_all(), 1);
    assert!(go.taken.contains(&11));
}

#[test]
fn gos_consumer_goes_on_after_a_nack_although_its_queue_has_shrunk() {
    for kind in [SubType::Shared, SubType::KeyShared, SubType::Exclusive] {
        for (first, size) in [(1, 2), (1, 3), (1, 4), (1, 1000), (2, 4), (2, 16), (2, 125)] {
            let (mut go, ids) = Go::new(kind);
            go.seek(ids[first]);
            go.queue_size = size;
            go.attach();
            go.shrink();
            go.take(7);
            go.rig.tell(A, redeliver(&ids[first..=first]));
            go.idle();
            assert_eq!(go.take_all(), 1);
            assert!(go.taken.contains(&11), "{kind:?} with a queue of {size} gets only {:?}", go.taken);
        }
    }
}

#[test]
fn gos_consumer_goes_on_although_its_queue_shrinks_long_after_its_nack() {
    let (mut go, ids) = Go::new(SubType::Shared);
    go.seek(ids[2]);
    go.queue_size = 16;
    go.attach();
    go.take(1);
    go.rig.tell(A, redeliver(&ids[2..3]));
    go.idle();
    go.shrink();
    go.take(6);
    (0..4).for_each(|_| go.idle());
    assert_eq!(go.take_all(), 1);
    assert!(go.taken.contains(&11), "it gets only {:?}", go.taken);
}

#[test]
fn a_nack_counts_as_a_redelivery_although_its_consumer_is_sent_away_for_its_count() {
    let (mut go, ids) = Go::new(SubType::Shared);
    go.seek(ids[1]);
    go.attach();
    go.rig.tell(A, redeliver(&ids[1..2]));
    (0..3).for_each(|_| go.rig.wait(5000));
    assert!(matches!(go.rig.heard(A)[..], [Command::CloseConsumer(_)]));
    go.rig.ask(A, subscribe(SubType::Shared));
    go.rig.flow(A, 1);
    go.rig.wait(2000);
    assert!(go.rig.heard(A).iter().any(|it| matches!(it, Command::Message(it) if it.redelivery_count == 1)));
}

#[test]
#[should_panic(expected = "it gets no more")]
fn known_issue_gos_consumer_goes_on_without_an_ack_although_its_queue_has_shrunk() {
    let (mut go, ids) = Go::new(SubType::Exclusive);
    go.seek(ids[1]);
    go.queue_size = 2;
    go.attach();
    go.shrink();
    go.take(1);
    go.idle();
    assert_eq!(go.queue.len(), 1, "it gets no more");
}

/// A queue of one grants in the same steps as one of two, so padding shows nothing.
#[test]
#[should_panic(expected = "it gets no more")]
fn known_issue_gos_consumer_goes_on_after_the_nack_of_a_batch_although_its_queue_has_shrunk_to_one() {
    let (mut go, ids) = Go::new(SubType::Shared);
    go.seek(ids[2]);
    go.queue_size = 2;
    go.attach();
    go.shrink();
    go.take(7);
    go.rig.tell(A, redeliver(&ids[2..3]));
    (0..4).for_each(|_| go.idle());
    assert_eq!(go.queue.len(), 1, "it gets no more");
}

#[test]
#[should_panic(expected = "it gets nothing but")]
fn known_issue_gos_consumer_gets_past_an_entry_that_always_shrinks_its_queue_and_is_always_nacked() {
    let (mut go, ids) = Go::new(SubType::Shared);
    go.seek(ids[1]);
    go.queue_size = 2;
    go.attach();
    for _ in 0..5 {
        let id = go.queue[0].0;
        if id == ids[1] {
            go.shrink();
        }
        go.take(1);
        go.rig.tell(A, redeliver(&[id]));
        // It has doubled again by the time that it is sent away.
        go.queue_size = 2;
        go.idle();
    }
    assert!(go.taken != [1; 5], "it gets nothing but {:?}", go.taken);
}

/// Two of the client's threads count, so what they add at the same moment comes in one grant.
#[test]
fn gos_consumer_goes_on_after_a_nack_although_a_grant_was_taken_for_a_doubling() {
    for (kind, nacked) in [(SubType::KeyShared, 2..3), (SubType::Exclusive, 2..3), (SubType::Exclusive, 0..0)]
    {
        let (mut go, ids) = Go::new(kind);
        go.seek(ids[2]);
        go.queue_size = 4;
        go.attach();
        go.queue.clear();
        for messages in [3, 4] {
            go.count(messages);
            go.read();
        }
        go.rig.tell(A, redeliver(&ids[nacked]));
        go.idle();
        assert_eq!(go.take_all(), 1);
        assert!(go.taken.contains(&11), "{kind:?} gets only {:?}", go.taken);
    }
}

#[test]
fn gos_consumer_that_has_sought_to_an_id_gets_past_batches_that_it_always_gives_back_before_their_end() {
    for kind in [SubType::Shared, SubType::KeyShared, SubType::Exclusive] {
        let (mut go, ids) = Go::new(kind);
        go.seek(ids[2]);
        go.attach();
        for _ in 0..60 {
            let (id, _, messages) = go.queue[0];
            go.take(1);
            if messages > 1 {
                go.rig.tell(A, redeliver(&[id]));
                go.take(6);
            } else {
                go.rig.tell(A, Ack { request_id: None, ..ack(&[id]) });
                go.read();
            }
        }
        assert!((2..12).all(|number| go.taken.contains(&number)), "it gets nothing but {:?}", go.taken);
        assert!(go.taken[40..].contains(&2), "what it gives back still comes again");
    }
}

#[test]
fn a_nack_of_a_paced_consumer_does_not_wait_if_there_is_no_new_entry() {
    let (mut go, ids) = Go::new(SubType::Shared);
    go.seek(ids[11]);
    go.attach();
    for _ in 0..3 {
        go.take(7);
        go.rig.tell(A, redeliver(&ids[11..]));
        go.rig.settle();
    }
    assert_eq!(go.taken, [11; 3]);
}

#[test]
fn gos_consumer_whose_queue_is_a_power_of_two_is_still_paced_after_a_batch_that_was_mostly_acked() {
    let (mut go, ids) = Go::new(SubType::Exclusive);
    go.seek(ids[2]);
    go.queue_size = 8;
    go.attach();
    let most = AckId { ack_set: vec![0b100_0000], ..AckId::new(ids[2].ledger, ids[2].entry) };
    go.rig.ask(A, Ack { ids: vec![most], ..ack(&[]) });
    go.attach();
    go.queue[0].2 -= 6;
    go.count(6);
    go.read();
    assert_eq!(go.queue.len(), 1);
    go.take(1);
    assert_eq!((&go.taken[..], go.queue.len()), (&[2][..], 1));
}

/// Its client acks the entry that it discards at its start, even while the next seek is under way. It holds that ack for up to
/// 100 ms, and meanwhile drops the entry if it comes again.
#[test]
fn gos_durable_consumer_is_sent_nothing_while_it_may_hold_an_ack_from_before_its_seek() {
    for (kind, moves) in [(SubType::Exclusive, false), (SubType::Shared, false), (SubType::Shared, true)] {
        let (mut go, ids) = Go::new(kind);
        go.seek(ids[1]);
        go.attach();
        go.seek(ids[0]);
        if moves {
            go.rig.crash();
        }
        go.come_back();
        go.rig.wait(100);
        assert_eq!(go.rig.messages(A).len(), 0, "its client could drop this");
        go.rig.tell(A, Ack { request_id: None, ..ack(&ids[1..2]) });
        go.take_all();
        assert_eq!(go.taken, (0..12).collect::<Vec<_>>());
    }
}

#[test]
fn gos_consumer_without_durability_gets_each_message_once_through_crashes_after_a_seek_to_an_id() {
    let (mut go, ids) = Go::with(Subscribe { durable: Some(false), ..subscribe(SubType::Exclusive) }, false);
    go.seek(ids[1]);
    for (messages, acked) in [(8, &ids[1..3]), (2, &ids[3..5])] {
        go.attach();
        go.take(messages);
        go.rig.ask(A, ack(acked));
        go.rig.crash();
    }
    go.attach();
    go.take(100);
    assert_eq!(go.taken, (1..12).collect::<Vec<_>>());
}

#[test]
fn an_unload_spares_gos_consumer_that_has_sought_to_an_id_only_if_it_has_entries_queued() {
    for (queue_size, is_spared) in [(10, false), (1 << 18, true)] {
        let (mut go, ids) = Go::new(SubType::Exclusive);
        go.seek(ids[0]);
        go.queue_size = queue_size;
        go.attach();
        run(&mut go.rig, Verb::Unload);
        assert_eq!(go.rig.heard(A).is_empty(), is_spared);
    }
}

#[test]
fn gos_seek_to_a_time_before_the_id_that_it_has_sought_to_is_refused_and_its_consumer_goes_on() {
    let (mut go, ids) = Go::new(SubType::Exclusive);
    go.seek(ids[6]);
    go.attach();
    let heard = go.rig.ask(A, Seek { publish_time: Some(0), ..Seek::default() });
    assert!(matches!(heard[..], [Command::CloseConsumer(_), Command::Error(_)]), "{heard:?}");
    go.attach();
    go.take(100);
    assert_eq!(go.taken, (6..12).collect::<Vec<_>>());
}

#[test]
#[should_panic(expected = "it cannot go back")]
fn known_issue_gos_consumer_can_go_back_before_the_id_that_it_has_sought_to() {
    let (mut go, ids) = Go::new(SubType::Exclusive);
    go.seek(ids[6]);
    go.attach();
    go.rig.ask(A, Seek { publish_time: Some(0), ..Seek::default() });
    go.attach();
    go.take(100);
    assert!(go.taken.contains(&0), "it cannot go back");
}

#[test]
fn gos_consumer_is_ended_rather_than_sent_what_is_before_the_id_that_it_has_sought_to() {
    let (mut go, ids) = Go::new(SubType::Exclusive);
    go.seek(ids[6]);
    go.attach();
    // Nothing tells it from a consumer whose process has died.
    go.rig.disconnect(A);
    assert_eq!(run(&mut go.rig, rewinds()[0].clone()), Outcome::Done);
    assert_eq!(error_in(&go.rig.ask(A, go.request.clone())), Some(ServerError::NotAllowed));

    (go.request, go.start) = (subscribe(SubType::Exclusive), None);
    go.attach();
    go.take(100);
    assert_eq!(go.taken, (0..12).collect::<Vec<_>>());
}

fn rewinds() -> [Verb; 2] {
    let (name, id) = (|| "billing".into(), topics::MessageId::EARLIEST);
    [
        Verb::SeekTime { name: name(), time: WallTime(0) },
        Verb::SeekId { name: name(), id, unacked: Vec::new() },
    ]
}

#[test]
fn an_operator_s_rewind_is_refused_rather_than_end_gos_consumer() {
    let absences: [fn(&mut Rig); 4] =
        [|_| {}, |rig| drop(run(rig, Verb::Unload)), Rig::crash, super::snapshots::crash_after_a_snapshot];
    for (nth, absence) in absences.into_iter().enumerate() {
        for rewind in rewinds() {
            let (mut go, ids) = Go::new(SubType::Exclusive);
            go.seek(ids[6]);
            go.attach();
            absence(&mut go.rig);
            let Outcome::Refused(reason) = run(&mut go.rig, rewind) else { panic!("it was rewound: {nth}") };
            assert!(reason.contains("Go consumer"), "{reason}");
            if nth > 0 {
                go.come_back();
            }
            go.take(100);
            assert_eq!(go.taken.last(), Some(&11), "{nth}");
        }
    }
}

#[test]
fn an_operator_s_rewind_is_refused_for_gos_consumer_without_durability_too() {
    let (mut go, ids) = Go::with(Subscribe { durable: Some(false), ..subscribe(SubType::Exclusive) }, false);
    go.seek(ids[6]);
    go.attach();
    assert!(matches!(run(&mut go.rig, rewinds()[1].clone()), Outcome::Refused(_)));
}

#[test]
fn an_operator_may_move_gos_consumer_back_as_far_as_the_id_that_it_has_sought_to() {
    let (mut go, ids) = Go::new(SubType::Exclusive);
    go.seek(ids[6]);
    go.attach();
    let id = topics::MessageId { ledger: ids[6].ledger, entry: ids[6].entry };
    let verb = Verb::SeekId { name: "billing".into(), id, unacked: Vec::new() };
    assert_eq!(run(&mut go.rig, verb), Outcome::Done);
}

/// A return is followed by quiet only until it has granted permits, or it could hold up the others for good.
#[test]
fn gos_consumer_that_keeps_reconnecting_after_a_seek_does_not_keep_its_subscription_quiet() {
    for durable in [true, false] {
        let request = Subscribe { durable: Some(durable), ..subscribe(SubType::Shared) };
        let (mut go, ids) = Go::with(request.clone(), false);
        go.seek(ids[1]);
        go.come_back();
        go.rig.consume(B, Subscribe { consumer_name: "other".into(), ..request }, 100);
        for _ in 0..4 {
            go.rig.wait(50);
            go.come_back();
        }
        go.rig.fill(2);
        assert!(go.rig.received(B).len() >= 2, "durable: {durable}");
    }
}
