//! One round of dispatch over a topic's subscriptions.

use std::ops::Range;
use std::time::Duration;

use budget::Limit;
use ledger::log::Log;
use ledger::protocol::Span;
use ledger::{LedgerId, ShardId, Time};
use records::TopicName;

use crate::api::{ClientId, Events, PingNumber};
use crate::cursor::Acked;
use crate::entries::{Chain, Offset, Spot, Timeline, Window};
use crate::feed::FeedPartition;
use crate::log::{Pending, Reads};
use crate::quirks::Turn;
use crate::settings::MEMORY_POLL;
use crate::shared::{Admission, BacklogRead, Context};
use crate::shelf::Shelves;
use crate::stored::SubscriptionId;

/// What a subscription may use during a round, and what the round has to report.
pub struct Round<'a, 'b, L: Log, E: Events> {
    pub shard: ShardId,
    pub ledger: LedgerId,
    pub name: &'a TopicName,
    pub chain: &'a Chain,
    pub tail: &'a Window,
    /// The entries that are never shown, if the topic may have any.
    pub void: Option<&'a Acked>,
    pub timeline: &'a Timeline,
    /// Set if the topic is a feed's partition.
    pub feed: Option<&'a FeedPartition>,
    /// Set if it is compacted.
    pub shelves: Option<Shelves<'a>>,
    /// The topic's time to live.
    pub ttl: Option<Duration>,
    /// The entries before this have outlived their time to live.
    pub expired_end: Offset,
    /// Whether that limit is known to hold now. If so, those entries are acked already. If not, they are not sent.
    pub may_expire: bool,
    /// If not, its clients need not ack, so an entry counts as acked once it is sent.
    pub is_persistent: bool,
    /// Whether another broker is about to take the shard.
    pub is_moving: bool,
    pub pending: &'a mut Pending,
    pub reads: &'a mut Reads,
    pub cx: &'a mut Context<'b, L, E>,
    /// When the topic needs another round even if nothing happens.
    pub alarm: Time,
    pub deliveries: u64,
    /// Whether it has changed anything that the state ledger keeps, such as a durable cursor.
    pub is_unsaved: bool,
    /// The oldest chunk that has been acked because others follow it.
    pub passed_chunk: Option<Offset>,
    /// No chunk lies before this.
    pub chunks_from: Offset,
    /// Whether a consumer of the subscription that is being served was passed over for want of memory.
    pub has_full_window: bool,
    /// How many entries that subscription has not acked.
    pub backlog: u64,
    /// The steps that it has taken (see `shared/effort.rs`), and after how many it must stop.
    pub steps: usize,
    pub steps_max: usize,
    /// The lane's counts of deliveries at which the subscription that is being served has had what its rates allow.
    pub delivered_messages_max: u64,
    pub delivered_bytes_max: u64,
}

impl<L: Log, E: Events> Round<'_, '_, L, E> {
    /// The first entry that can be read as a chunk of a later message. It may lie before the topic's start.
    pub fn chunks_held_from(&self) -> Offset {
        self.chain.base().offset
    }

    /// Asks for another round after `wait` at the latest.
    pub fn wake_after(&mut self, wait: Duration) {
        self.alarm = self.alarm.min(self.cx.now.time + wait);
    }

    /// Whether the id of the entry at `offset` is known. If not, the topic is woken when it is.
    pub fn has_page(&mut self, offset: Offset) -> bool {
        self.reads.has_page(self.chain, self.ledger, Spot::Offset(offset), self.cx.log)
    }

    /// Notes that something waits for memory. Nothing announces that some is free, so another round must look.
    #[cold]
    pub fn await_memory(&mut self) {
        probe::reached("dispatch: held back for want of memory");
        self.cx.shared.budgets.limits_hit.count(Limit::Memory);
        self.wake_after(MEMORY_POLL);
    }

    /// How long the topic took to store as many entries as the subscription has not acked. The age of its oldest would not
    /// do, since a consumer that keeps up may still leave a few for later.
    pub fn lag(&self) -> Duration {
        let since = self.timeline.stored_at(self.chain.stored_end() - self.backlog);
        Duration::from_millis(since.map_or(0, |since| self.cx.now.wall.0.saturating_sub(since.0)))
    }

    /// Asks the background window to let in a read of this weight, for the subscription that is being served. `earlier` is
    /// where that read has waited.
    pub fn enter_background(&mut self, earlier: Option<Admission>, weight: u64) -> Admission {
        let read = BacklogRead {
            topic: (self.shard, self.ledger),
            namespace: self.name.namespace(),
            lag: self.lag(),
            backlog: self.backlog,
            weight,
        };
        self.cx.shared.background.enter(self.cx.now.time, earlier, &read)
    }

    /// Whether the subscription may read this span of its backlog now. If it is a feed's, and the span is only in the bucket,
    /// it may have to wait for its turn. Another round then asks again.
    pub fn has_turn_for(&mut self, id: SubscriptionId, span: &Span) -> bool {
        let closed = self.cx.log.closed();
        let place = self.feed.and_then(|_| ledger::volume::place_in(closed, span.generation));
        let Some(record) = place.map(|place| &closed[place]).filter(|record| !record.is_on_disks()) else {
            return true;
        };
        let (now, reader) = (self.cx.now.time, (self.shard, self.ledger, id));
        let has_turn =
            self.cx.shared.feed_turns.ask(now, reader, self.name.namespace(), || record.held_by_a_feed());
        if !has_turn {
            probe::reached("feed: waits for its turn at the bucket");
            self.wake_after(self.cx.shared.feed_turns.poll_after());
        }
        has_turn
    }

    /// Counts a read of the subscription's backlog against its turn, if it has one.
    pub fn use_turn(&mut self, id: SubscriptionId, span: &Span) {
        if let Some(feed) = self.feed {
            let bytes = (span.entries.end - span.entries.start) * feed.mean_bytes();
            self.cx.shared.feed_turns.note_read((self.shard, self.ledger, id), bytes);
        }
    }

    /// About the size of the entries around `offset`, once they have been read.
    pub fn mean_bytes(&self, offset: Offset) -> u64 {
        self.feed.map_or_else(|| self.chain.mean_bytes(offset), FeedPartition::mean_bytes)
    }

    /// What to read of the start of `offsets`. A feed's limit on bytes is that of the entries which its pointers name.
    pub fn span(&self, offsets: Range<Offset>, bytes_max: u32) -> Span {
        let Some(feed) = self.feed else { return self.chain.span(self.ledger, offsets, bytes_max) };
        let entries = (offsets.end - offsets.start).min(u64::from(bytes_max) / feed.mean_bytes() + 1);
        let bytes_max = (2 * entries * feed.mean_bytes()).min(bytes_max.into()) as u32;
        Span { bytes_max, ..self.chain.span(self.ledger, offsets.start..offsets.start + entries, 0) }
    }

    /// Whether the rest must wait for another round, which then follows by itself.
    pub fn is_spent(&self) -> bool {
        self.must_pause(false)
    }

    /// The same, for a chunk. No rate parts those of one message, since its client would give up on the first ones.
    pub fn must_pause(&self, is_inside_message: bool) -> bool {
        self.steps >= self.steps_max || (!is_inside_message && self.is_over_rate())
    }

    /// Whether the subscription that is being served has had what its rates allow.
    pub fn is_over_rate(&self) -> bool {
        let stats = &self.cx.shared.stats;
        stats.delivered_messages >= self.delivered_messages_max
            || stats.delivered_bytes >= self.delivered_bytes_max
    }
}

impl<L: Log, E: Events> Turn for Round<'_, '_, L, E> {
    fn now(&self) -> Time {
        self.cx.now.time
    }

    fn wake_after(&mut self, wait: Duration) {
        Round::wake_after(self, wait);
    }

    fn ping(&mut self, client: ClientId) -> PingNumber {
        self.cx.shared.connections.ping(client, self.cx.events)
    }

    fn is_answered(&self, client: ClientId, ping: PingNumber) -> bool {
        self.cx.shared.connections.is_answered(client, ping)
    }

    fn awaits_attach(&mut self, client: ClientId) -> bool {
        self.cx.shared.connections.awaits_attach(client, self.name, self.cx.now.time, self.cx.events)
    }
}
