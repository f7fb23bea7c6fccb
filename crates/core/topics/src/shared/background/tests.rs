//! The window beside a model of one link, which publishes and reads share in the order of their coming.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};

use super::*;
use crate::shared::Latencies;

const MILLI: Duration = Duration::from_millis(1);
const MEGABYTE: u64 = 1_000_000;
const ENTRY: u64 = 1000 - ENTRY_BYTES;

#[derive(Default)]
struct Reader {
    namespace: &'static str,
    backlog: u64,
    arrivals_per_milli: u64,
    is_never_answered: bool,
    admission: Option<Admission>,
    weight_read: u64,
}

struct Lane {
    window: Background,
    now: Time,
    readers: Vec<Reader>,
    latencies: Latencies,
    /// If it is 1, there are ten in each.
    millis_per_publish: u64,
    sync: Duration,
    /// Whether the time of a sync varies, as on a disk that others share.
    is_noisy: bool,
    link_per_second: u64,
    link_free_at: Time,
    answers: VecDeque<(Time, usize)>,
}

impl Lane {
    /// One that has taken publishes for a second.
    fn new(link_megabytes: u64) -> Self {
        Self::limited_to(100 * MEGABYTE, link_megabytes)
    }

    fn limited_to(weight_per_second: u64, link_megabytes: u64) -> Self {
        let mut lane = Self {
            window: Background::new(weight_per_second),
            now: Time::default(),
            readers: Vec::new(),
            latencies: Latencies::default(),
            millis_per_publish: 1,
            sync: 5 * MILLI,
            is_noisy: false,
            link_per_second: link_megabytes * MEGABYTE,
            link_free_at: Time::default(),
            answers: VecDeque::new(),
        };
        lane.run(1);
        lane
    }

    fn add(&mut self, count: usize, reader: impl Fn() -> Reader) {
        for _ in 0..count {
            self.readers.push(reader());
            self.ask(self.readers.len() - 1);
        }
    }

    fn ask(&mut self, index: usize) {
        let reader = &mut self.readers[index];
        let weight = weight(self.window.slice(reader.admission.as_ref(), 256, ENTRY), ENTRY);
        let Reader { namespace, backlog, .. } = *reader;
        let topic = (ShardId(0), LedgerId(index as _));
        let read = BacklogRead { topic, namespace, lag: Duration::MAX, backlog, weight };
        let admission = self.window.enter(self.now, reader.admission.take(), &read);
        if matches!(admission, Admission::Entered(_)) && !reader.is_never_answered {
            let takes = Duration::from_secs_f64(weight as f64 / self.link_per_second as f64);
            self.link_free_at = self.link_free_at.max(self.now) + takes;
            self.answers.push_back((self.link_free_at, index));
            reader.weight_read += weight;
        }
        reader.admission = Some(admission);
    }

    /// If it is noisy, that changes by up to a third every 20 ms, and is doubled one time in thirty.
    fn sync_now(&self) -> Duration {
        let mut hasher = DefaultHasher::new();
        (self.now.0 / 20_000).hash(&mut hasher);
        let draw = hasher.finish();
        let factor = if draw.is_multiple_of(30) {
            2.0
        } else {
            0.67 + (draw >> 32) as f64 / f64::from(u32::MAX) * 0.66
        };
        if self.is_noisy { self.sync.mul_f64(factor) } else { self.sync }
    }

    /// Returns the megabytes a second that were read, and the publishes' p99 over that of a lane without backlogs.
    fn run(&mut self, seconds: u64) -> (u64, f64) {
        self.run_for(seconds * 1000)
    }

    fn run_for(&mut self, millis: u64) -> (u64, f64) {
        self.readers.iter_mut().for_each(|reader| reader.weight_read = 0);
        let mut times = Vec::new();
        for _ in 0..millis {
            self.now = self.now + MILLI;
            let took = self.sync_now() + (self.link_free_at - self.now);
            if (self.now.0 / 1000).is_multiple_of(self.millis_per_publish) {
                (0..if self.millis_per_publish == 1 { 10 } else { 1 })
                    .for_each(|_| self.latencies.record(took));
                times.push(took);
            }
            self.window.note_arrivals(self.readers.iter().map(|reader| reader.arrivals_per_milli).sum());
            while let Some((_, index)) = self.answers.pop_front_if(|(due, _)| *due <= self.now) {
                self.window.leave(self.readers[index].admission.take().unwrap());
                self.ask(index);
            }
            for (_, ledger) in self.window.call(self.now, || Publishes::of(&self.latencies)) {
                self.ask(ledger.0 as usize);
            }
        }
        self.window.check_invariants();
        times.sort_unstable();
        let read: u64 = self.readers.iter().map(|reader| reader.weight_read).sum();
        (read * 1000 / millis / MEGABYTE, times[times.len() * 99 / 100].div_duration_f64(self.sync))
    }
}

#[test]
fn without_publishes_no_read_waits() {
    let mut window = Background::new(1);
    let topic = (ShardId(0), LedgerId(1));
    let read = BacklogRead { topic, namespace: "a/b", lag: Duration::MAX, backlog: 1, weight: MEGABYTE };
    assert!((0..100).all(|_| matches!(window.enter(Time(0), None, &read), Admission::Entered(_))));
}

#[test]
fn backlogs_take_most_of_a_link_and_publishes_hardly_notice() {
    for link_megabytes in [40, 80, 1000] {
        let mut lane = Lane::new(link_megabytes);
        lane.add(200, Reader::default);
        let (rate, slowdown) = lane.run(30);
        assert!(rate >= link_megabytes.min(100) / 2 && rate <= 100, "{link_megabytes}: {rate}");
        assert!(slowdown <= 1.2, "{link_megabytes}: {rate} {slowdown}");
    }
}

#[test]
fn without_a_limit_backlogs_take_most_of_any_link_and_publishes_hardly_notice() {
    for link_megabytes in [40, 125, 400, 1250] {
        let mut lane =
            Lane::limited_to(crate::TopicTuning::default().backlog_bytes_per_second, link_megabytes);
        lane.add(200, Reader::default);
        let (rate, slowdown) = lane.run(30);
        assert!(rate >= link_megabytes / 2 && slowdown <= 1.2, "{link_megabytes}: {rate} {slowdown}");
    }
}

#[test]
fn beside_a_noisy_disk_backlogs_neither_stall_nor_overshoot() {
    for link_megabytes in [125, 400, 1250] {
        let mut lane = Lane::limited_to(u64::MAX, link_megabytes);
        lane.is_noisy = true;
        let quiet = lane.run(10).1;
        lane.add(200, Reader::default);
        for (rate, slowdown) in [lane.run(3), lane.run(30)] {
            assert!(
                rate >= link_megabytes / 2 && slowdown <= 1.2 * quiet,
                "{link_megabytes}: {rate} {slowdown}"
            );
        }
    }
}

#[test]
fn quick_publishes_stay_within_half_of_the_gate_and_a_hiccup_of_theirs_is_soon_forgotten() {
    for link_megabytes in [125, 400, 1250] {
        let mut lane = Lane::limited_to(u64::MAX, link_megabytes);
        lane.sync = MILLI;
        lane.run(1);
        lane.add(200, Reader::default);
        lane.sync = 10 * MILLI;
        lane.run_for(100);
        lane.sync = MILLI;
        for (rate, milliseconds) in [lane.run(3), lane.run(20)] {
            assert!(
                rate >= link_megabytes / 2 && milliseconds <= 5.0,
                "{link_megabytes}: {rate} {milliseconds}"
            );
        }
    }
}

#[test]
fn a_few_publishes_hardly_slow_a_backlog() {
    for (millis_per_publish, sync) in [(50, MILLI), (500, MILLI), (50, 5 * MILLI)] {
        let mut lane = Lane::limited_to(u64::MAX, 400);
        (lane.millis_per_publish, lane.sync) = (millis_per_publish, sync);
        lane.run(3);
        lane.add(16, Reader::default);
        let (rate, _) = lane.run(2);
        assert!(rate >= 200, "{millis_per_publish} {sync:?}: {rate}");
    }
}

#[test]
fn a_disk_that_has_become_slower_is_soon_not_blamed_on_the_backlogs() {
    let mut lane = Lane::new(1000);
    lane.add(200, Reader::default);
    lane.run(3);
    lane.sync *= 2;
    lane.run(10);
    assert!(lane.run(2).0 >= 90);
}

#[test]
fn a_stall_just_before_the_backlogs_is_not_taken_for_what_is_usual() {
    let mut lane = Lane::limited_to(u64::MAX, 400);
    lane.sync = 60 * MILLI;
    lane.run(2);
    lane.sync = 2 * MILLI;
    lane.add(200, Reader::default);
    let (rate, slowdown) = lane.run(4);
    assert!(rate >= 200 && lane.sync.mul_f64(slowdown) <= 5 * MILLI, "{rate} {slowdown}");
}

#[test]
fn beside_publishes_a_turn_delivers_little_of_what_was_read_ahead() {
    let in_a_turn =
        |window: &mut Background, now| (0..16).filter(|_| window.may_hand_over(now, 100_000)).count();
    let Lane { mut window, now, .. } = Lane::new(1000);
    assert_eq!([in_a_turn(&mut window, now), in_a_turn(&mut window, now + MILLI)], [3, 3]);
    assert_eq!(in_a_turn(&mut Background::new(1), now), 16);
}

#[test]
fn readers_outrun_their_topics_although_publishes_suffer() {
    let mut lane = Lane::new(21);
    lane.add(100, || Reader { arrivals_per_milli: 100, ..Reader::default() });
    lane.run(1);
    assert!(lane.run(10).0 >= 20);
}

#[test]
fn without_room_for_that_no_publish_waits_behind_more_than_a_window() {
    let mut lane = Lane::new(10);
    lane.add(1000, || Reader { arrivals_per_milli: 10, ..Reader::default() });
    let slowest = lane.sync.mul_f64(lane.run(10).1);
    assert!(slowest < 3 * HORIZON, "{slowest:?}");
}

#[test]
fn one_namespaces_backlogs_leave_half_of_the_window_to_another() {
    let mut lane = Lane::new(1000);
    lane.add(10, || Reader { namespace: "other/eu", ..Reader::default() });
    lane.add(500, Reader::default);
    let all = lane.run(5).0 * 5 * MEGABYTE;
    let others: u64 = lane.readers[..10].iter().map(|reader| reader.weight_read).sum();
    assert!((45..=55).contains(&(100 * others / all)), "{others} of {all}");
}

#[test]
fn a_busy_topics_reader_gets_its_share_and_starves_no_quiet_one() {
    let mut lane = Lane::new(1000);
    lane.add(1, || Reader { backlog: 100_000, ..Reader::default() });
    lane.add(900, || Reader { backlog: 1_000, ..Reader::default() });
    let all = lane.run(10).0 * 10 * MEGABYTE;
    assert!(100 * lane.readers[0].weight_read / all >= 7, "it has a tenth of the backlog");
    assert!(lane.readers.iter().all(|reader| reader.weight_read > 0));
}

#[test]
fn reads_that_are_never_answered_hold_no_other_up_for_long() {
    let mut lane = Lane::new(1000);
    lane.add(1000, || Reader { is_never_answered: true, ..Reader::default() });
    lane.add(10, Reader::default);
    lane.run(5);
    assert!(lane.run(1).0 >= 90);
}
