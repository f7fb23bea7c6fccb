//! Compares ways to share the memory for unfinished frames, in simulated time. `journal/slow-links.md` has the
//! results: `cargo run -p budget --example sharing`.
//!
//! One lane serves a crowd and one neighbour for two minutes. The neighbour is on a fast link, and sends one frame
//! after another. A connection that is closed loses its frame, and sends it again.

use std::collections::BTreeMap;
use std::time::Duration;

use budget::Buffers;
use ledger::Time;

const MB: usize = 1_000_000;
const STEP: Duration = Duration::from_millis(20);
const RUN: Duration = Duration::from_secs(120);
const STALL: Duration = Duration::from_secs(10);
/// Stock clients give up on a send after this long.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Design {
    /// A frame reserves its whole length before it is read, and a holder has one line.
    ReserveFirst,
    /// Bytes are charged as they arrive. Beyond a holder's share, only its oldest frame is read.
    NeverReserve,
    /// What ships: bytes are charged as they arrive until half is used, and frames reserve the rest from then on.
    ReserveLate,
}

#[derive(Clone, Default)]
struct Sender {
    holder: usize,
    frame_bytes: usize,
    bytes_per_second: usize,
    /// It sends only this much of its frame.
    stops_at: Option<usize>,
    received: usize,
    is_waiting: bool,
    began: Time,
    moved_at: Time,
    /// How long each of its frames took.
    times: Vec<Duration>,
}

struct Lane {
    design: Design,
    limit: usize,
    /// The last is the neighbour.
    senders: Vec<Sender>,
    buffers: Buffers,
    /// For the rivals: what each sender is charged, and each holder.
    charges: Vec<usize>,
    held: BTreeMap<usize, usize>,
    used: usize,
    now: Time,
}

impl Lane {
    fn run(design: Design, limit: usize, senders: Vec<Sender>) -> Self {
        let (buffers, charges) = (Buffers::new(limit, 5 * MB), vec![0; senders.len()]);
        let mut lane =
            Self { design, limit, senders, buffers, charges, held: BTreeMap::new(), used: 0, now: Time(0) };
        (0..lane.senders.len()).for_each(|index| lane.connect(index));
        while lane.now < Time(0) + RUN {
            match design {
                Design::ReserveLate => lane.shipping_step(),
                Design::ReserveFirst | Design::NeverReserve => lane.rival_step(),
            }
            lane.now = lane.now + STEP;
        }
        lane
    }

    fn connect(&mut self, index: usize) {
        self.buffers.open(index as u64, &self.senders[index].holder.to_string().into());
        self.charge(index, 0);
        (self.senders[index].received, self.senders[index].is_waiting) = (0, false);
    }

    /// Those that have a frame to send, oldest first.
    fn busy(&self) -> Vec<usize> {
        let is_busy = |&index: &usize| {
            let sender = &self.senders[index];
            sender.began <= self.now && (sender.times.is_empty() || index == self.senders.len() - 1)
        };
        let mut busy: Vec<_> = (0..self.senders.len()).filter(is_busy).collect();
        busy.sort_by_key(|&index| self.senders[index].began);
        busy
    }

    /// Receives up to `most` of a frame in all. Returns whether anything came.
    fn receive(&mut self, index: usize, most: usize) -> bool {
        let sender = &mut self.senders[index];
        let before = sender.received;
        let offered = before + sender.bytes_per_second * STEP.as_millis() as usize / 1000;
        sender.received = offered.min(sender.stops_at.unwrap_or(sender.frame_bytes)).min(most).max(before);
        let has_moved = sender.received > before;
        if has_moved {
            sender.moved_at = self.now;
        }
        if sender.received == sender.frame_bytes {
            sender.times.push(self.now - sender.began);
            sender.began = self.now + STEP;
            self.connect(index);
        }
        has_moved
    }

    /// What `lane::traffic` does.
    fn shipping_step(&mut self) {
        for index in self.busy() {
            let (id, whole) = (index as u64, self.senders[index].frame_bytes);
            let most = if self.buffers.is_quiet() { whole } else { self.buffers.covered(id) };
            if self.senders[index].is_waiting || self.receive(index, most) {
                self.buffers.moved(id, self.now);
            }
            let sender = &mut self.senders[index];
            if sender.received > 0 && !sender.is_waiting && whole > self.buffers.covered(id) {
                self.buffers.hold(id, sender.received, whole, self.now);
                sender.is_waiting = !self.buffers.reserve(id, whole, self.now);
            }
        }
        self.buffers.stalled(self.now, STALL).into_iter().for_each(|id| self.connect(id as usize));
        for id in self.buffers.admit(self.now) {
            self.senders[id as usize].is_waiting = false;
        }
    }

    fn rival_step(&mut self) {
        // The holders that have a line, or whose oldest frame has had its turn.
        let mut crowded = Vec::new();
        let busy = self.busy();
        for &index in &busy {
            let Sender { holder, frame_bytes, .. } = self.senders[index];
            let room = (3 * self.limit.saturating_sub(self.used)).saturating_sub(self.held[&holder]) / 4;
            let is_first = !crowded.contains(&holder);
            let may_read = if self.design == Design::ReserveFirst {
                self.charges[index] > 0 || (is_first && frame_bytes <= room)
            } else {
                room > 0 || (is_first && self.used < self.limit) || index == busy[0]
            };
            if is_first && (!may_read || self.design == Design::NeverReserve) {
                crowded.push(holder);
            }
            self.senders[index].is_waiting = !may_read;
            if !may_read {
                self.senders[index].moved_at = self.now;
                continue;
            }
            self.receive(index, frame_bytes);
            let received = self.senders[index].received;
            let is_reserved = self.design == Design::ReserveFirst && received > 0;
            self.charge(index, if is_reserved { frame_bytes } else { received });
        }
        if self.senders.iter().any(|sender| sender.is_waiting) {
            let is_stalled = |&index: &usize| self.now - self.senders[index].moved_at >= STALL;
            busy.into_iter()
                .filter(is_stalled)
                .collect::<Vec<_>>()
                .into_iter()
                .for_each(|index| self.connect(index));
        }
    }

    fn charge(&mut self, index: usize, bytes: usize) {
        let before = std::mem::replace(&mut self.charges[index], bytes);
        let held = self.held.entry(self.senders[index].holder).or_default();
        *held = *held + bytes - before;
        self.used = self.used + bytes - before;
    }

    /// How many of the crowd's frames came in time, and the neighbour's longest wait.
    fn outcome(&self) -> String {
        let (neighbour, crowd) = self.senders.split_last().expect("there is a neighbour");
        let in_time = crowd.iter().flat_map(|sender| &sender.times).filter(|&&time| time <= SEND_TIMEOUT);
        let longest = neighbour.times.iter().copied().fold(self.now - neighbour.began, Duration::max);
        format!("{}; {:.1} s", in_time.count(), longest.as_secs_f64())
    }
}

fn main() {
    let truck = Sender { frame_bytes: 2 * MB, bytes_per_second: MB / 10, ..Sender::default() };
    let warehouse = Sender { frame_bytes: 20_000, bytes_per_second: 5 * MB, ..Sender::default() };
    let fast = Sender { frame_bytes: 5 * MB, ..warehouse.clone() };
    let other = Sender { holder: 1, ..fast.clone() };
    let stopping = |stops_at| Sender { stops_at: Some(stops_at), ..fast.clone() };
    let apart = (1..=80).map(|holder| Sender { holder, ..truck.clone() }).collect();
    let steady = |count: u32| {
        (0..count)
            .map(|n| Sender { began: Time(0) + 90 * n * Duration::from_secs(1) / count, ..truck.clone() })
            .collect()
    };
    let loads: [(&str, Vec<Sender>, &Sender); 9] = [
        ("80 trucks at once", vec![truck.clone(); 80], &warehouse),
        ("The same from 80 addresses", apart, &warehouse),
        ("200 trucks at once", vec![truck.clone(); 200], &warehouse),
        ("540 trucks in 90 s", steady(540), &warehouse),
        ("900 trucks in 90 s", steady(900), &warehouse),
        ("1,200 trucks in 90 s", steady(1200), &warehouse),
        ("200 fast senders of 5 MB", vec![fast.clone(); 200], &warehouse),
        ("200 stop just short of 5 MB", vec![stopping(5 * MB - 1); 200], &other),
        ("200 stop after 20 KB of 5 MB", vec![stopping(20_000); 200], &fast),
    ];
    let designs = [Design::ReserveFirst, Design::NeverReserve, Design::ReserveLate];
    for mebibytes in [64, 256] {
        println!(
            "\n| {mebibytes} MiB | {} |\n|---|---|---|---|",
            designs.map(|it| format!("{it:?}")).join(" | ")
        );
        for (load, crowd, neighbour) in &loads {
            let senders = [crowd, &[(*neighbour).clone()][..]].concat();
            let outcomes =
                designs.map(|design| Lane::run(design, mebibytes << 20, senders.clone()).outcome());
            println!("| {load} | {} |", outcomes.join(" | "));
        }
    }
}
