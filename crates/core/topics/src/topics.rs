//! The one way in: it knows whether the shard is ready, and takes each input to its operation.

use ledger::log::{Log, LogEvent};
use ledger::{LedgerId, Now, ShardId, Time};
use message::Body;
use records::TopicName;

use crate::api::admin::{self, RequestId, TopicReport};
use crate::api::transactions::{Letter, Note};
use crate::api::{Address, Attach, ClientId, Events, Handle, Refusal, Request, SendId};
use crate::log::Action;
use crate::operations::devices::DeviceStore;
use crate::operations::housekeeping::Housekeeper;
use crate::operations::invariants::Totals;
use crate::operations::prefetch::{self, ENTRIES_PREFETCHED, Errand};
use crate::operations::requests::Sequel;
use crate::operations::takeover::Phase;
use crate::operations::{
    attach, attach_consumer, attach_producer, bookmarks, create, detach, device_subscriptions, dispatch,
    handover, invariants, letters, log_events, merges, operator, paged_requests, permits, publish,
    relayed_requests, report, requests, retention,
};
use crate::prefetch::{Pass, prefetch};
use crate::quirks::LookupHold;
use crate::quirks::SendDigest;
use crate::shard::Shard;
use crate::shared::{Context, Shared, WaitingAttach};
use crate::stored::Host;
use crate::subscription::Repose;

/// One shard's topics.
#[derive(Debug)]
pub struct Topics {
    shard: Shard,
    phase: Phase,
    housekeeper: Housekeeper,
    holds_commits: bool,
}

/// The shard's life.
impl Topics {
    /// Starts on a shard whose whole past is in [`Log::closed`].
    pub fn open(id: ShardId, cx: &mut Context<impl Log, impl Events>) -> Self {
        let mut shard = Shard::new(id, cx.log.epoch(), &cx.shared.tuning);
        let phase = Phase::start(&mut shard, cx);
        Self { shard, phase, housekeeper: Housekeeper::new(cx.now.time), holds_commits: false }
    }

    /// Whether its state is loaded. Until then it takes only the log's events.
    #[inline]
    pub fn is_ready(&self) -> bool {
        matches!(self.phase, Phase::Ready)
    }

    /// Asks the processor for the memory that an errand will need. Call it for a whole batch of them, pass by pass. It
    /// changes nothing.
    #[inline(always)]
    pub fn prefetch(&self, pass: Pass, errand: Errand, shared: &Shared, events: &mut impl Events) {
        if pass == Pass::Shard {
            prefetch(self);
        }
        prefetch::prefetch(&self.shard, pass, errand, shared, events);
    }

    /// Takes all that the shard's log has reported. The lane has prefetched only for the first few entries.
    pub fn on_log_events(&mut self, events: &mut Vec<LogEvent>, cx: &mut Context<impl Log, impl Events>) {
        let mut rest = events.drain(..);
        let mut is_prefetched = true;
        while rest.len() > 0 {
            let next = &rest.as_slice()[..rest.len().min(ENTRIES_PREFETCHED)];
            if !std::mem::take(&mut is_prefetched) {
                prefetch::for_confirmations(&self.shard, next, cx.shared, cx.events);
            }
            rest.by_ref().take(ENTRIES_PREFETCHED).for_each(|event| self.on_log(event, cx));
        }
    }

    /// Takes one thing that the shard's log reports.
    #[inline]
    pub fn on_log(&mut self, event: LogEvent, cx: &mut Context<impl Log, impl Events>) {
        let shard = &mut self.shard;
        match event {
            LogEvent::Confirmed { ticket, position, payload, .. } => {
                log_events::on_confirmed(shard, ticket, Some((position, payload)), cx)
            }
            LogEvent::Passed(ticket) => log_events::on_confirmed(shard, ticket, None, cx),
            LogEvent::Read { id, payloads } => log_events::on_read(shard, &mut self.phase, id, payloads, cx),
            LogEvent::Gathered { id, entries } => {
                log_events::on_gathered(shard, &mut self.phase, id, entries, cx)
            }
            LogEvent::Unreadable { id, reason } => log_events::on_unreadable(shard, id, &reason),
            LogEvent::Rolled => {}
            LogEvent::MergeBegun => merges::check_draft(shard, matches!(self.phase, Phase::Ready), cx.log),
            LogEvent::Merged(volume) => merges::on_merged(shard, volume, cx),
            LogEvent::LossAccepted => self.phase.salvage(shard, cx),
            LogEvent::EntriesGivenUp => self.phase.on_entries_given_up(shard, cx),
        }
    }

    /// Loads, delivers, writes to the state ledger and runs timers. Call it after each batch of inputs, and
    /// at the [deadline](Self::deadline).
    pub fn flush(&mut self, cx: &mut Context<impl Log, impl Events>) {
        if !self.is_ready() {
            self.phase.advance(&mut self.shard, cx);
        }
        if !self.is_ready() {
            return;
        }
        let shard = &mut self.shard;
        shard.refund_answered();
        retention::note_limits(shard, cx);
        if cx.now.time >= self.housekeeper.deadline() {
            self.housekeeper.run(shard, cx);
        }
        if !shard.page_waiters.due.is_empty() {
            paged_requests::resume(shard, cx);
        }
        if shard.agenda.take_due_retry(cx.now.time) {
            attach::retry_standbys(shard, |_| true, cx);
        }
        if shard.participant.as_ref().is_some_and(|participant| participant.tick_at <= cx.now.time) {
            letters::tick(shard, cx);
        }
        shard.agenda.ring_alarms(cx.now.time);
        dispatch::deliver(shard, cx);
        if shard.agenda.is_sweep_due(cx.now.time) {
            dispatch::sweep(shard, cx);
        }
        if probe::audits_state() {
            shard.writer.check_marks(&mut shard.table);
        }
        if shard.writer.is_due(cx.now.time) && !self.holds_commits {
            shard.writer.flush(shard.id, &mut shard.table, &mut shard.pending, cx);
        }
    }

    /// Gives a topic a round of dispatch at the next flush.
    pub fn wake(&mut self, ledger: ledger::LedgerId) {
        if self.is_ready() && self.shard.table.get_mut(ledger).is_some() {
            self.shard.agenda.wake(ledger);
        }
    }

    /// Only the part of a flush that delivers. A flush must still follow.
    pub fn deliver(&mut self, cx: &mut Context<impl Log, impl Events>) {
        if self.is_ready() {
            dispatch::deliver(&mut self.shard, cx);
        }
    }

    /// When [`Self::flush`] must next be called, even without an input.
    pub fn deadline(&self) -> Time {
        if !self.is_ready() {
            return self.phase.deadline();
        }
        let tick = self.shard.participant.as_ref().map_or(Time::NEVER, |participant| participant.tick_at);
        self.shard
            .agenda
            .deadline()
            .min(tick)
            .min(if self.holds_commits { Time::NEVER } else { self.shard.writer.deadline() })
            .min(self.housekeeper.deadline())
    }

    /// Writes nothing to the state ledger for now, so that no later ack becomes durable.
    pub fn hold_commits(&mut self) {
        self.holds_commits = true;
    }

    /// Ends that. Returns whether a flush must follow.
    pub fn resume_commits(&mut self) -> bool {
        let writer = &self.shard.writer;
        std::mem::take(&mut self.holds_commits)
            && (writer.deadline() < Time::NEVER || writer.is_due(Time::default()))
    }

    /// Says whether another broker is about to take the shard. Meanwhile some consumers are sent nothing, so that their
    /// clients have come to rest when they are sent on.
    pub fn set_moving(&mut self, is_moving: bool) {
        handover::set_moving(&mut self.shard, is_moving);
    }

    /// What [`Self::set_moving`] was last told.
    pub fn is_moving(&self) -> bool {
        self.shard.is_moving
    }

    /// How ready for a move the least ready consumer is.
    pub fn repose(&self, now: Time) -> Repose {
        handover::repose(&self.shard, now)
    }

    /// Has the acks that wait for their commit written at the next flush.
    pub fn hurry_commit(&mut self, now: Time) {
        self.shard.writer.hurry(now);
    }

    /// Drops the shard, and sends its clients to the broker at `next_address` or to a lookup. Whatever waited for its log
    /// may or may not have happened, so requests get an error that clients retry, and producers resend their sends.
    pub fn abandon(self, next_address: Option<&str>, events: &mut impl Events, shared: &mut Shared) {
        if let Phase::Loading(loader) = self.phase {
            loader.into_table().leave_names_to(&mut shared.leftovers);
        }
        handover::abandon(self.shard, next_address, events, shared);
    }

    #[inline]
    fn ready(&mut self) -> &mut Shard {
        assert!(self.is_ready(), "the lane passes on no request until the shard is ready");
        &mut self.shard
    }
}

/// What clients and operators ask.
impl Topics {
    /// Attaches a producer or a consumer, and creates its topic if that is new. The shard must be ready.
    pub fn attach(&mut self, waiting: WaitingAttach, cx: &mut Context<impl Log, impl Events>) {
        attach::attach(self.ready(), waiting, cx);
    }

    /// Answers an attach that only [asks about](crate::Attach::asks_about) batches. The shard must be ready.
    pub fn tell_stored(&mut self, waiting: WaitingAttach, cx: &mut Context<impl Log, impl Events>) {
        crate::operations::publish::tell_stored(self.ready(), waiting, cx);
    }

    /// An attach has come for an address that is in use. Call it at once, since [`Self::attach`] may follow much later.
    pub fn note_repeat(&mut self, address: Address, cx: &mut Context<impl Log, impl Events>) {
        attach_producer::note_repeat(&mut self.shard, address, cx);
        attach_consumer::note_repeat(&mut self.shard, address, cx);
    }

    /// Takes a request from the producer or consumer at `address`, with the handle that was last given to it. The
    /// shard must be ready.
    pub fn handle(
        &mut self,
        address: Address,
        handle: Handle,
        request: Request,
        cx: &mut Context<impl Log, impl Events>,
    ) -> Sequel {
        let shard = self.ready();
        if !shard.is_moving {
            return requests::route(shard, address, handle, request, false, cx);
        }
        if let Some(request) = requests::put_off_seek(shard, address, handle, request, cx) {
            requests::route(shard, address, handle, request, false, cx);
        }
        Sequel::Flush
    }

    /// The same, for a request that has waited to be relayed, and is to wait no more.
    pub fn resume(
        &mut self,
        address: Address,
        handle: Handle,
        request: Request,
        cx: &mut Context<impl Log, impl Events>,
    ) {
        requests::route(self.ready(), address, handle, request, false, cx);
    }

    /// Takes a request from a consumer that has been sent away.
    pub fn handle_late(
        &mut self,
        address: Address,
        request: Request,
        cx: &mut Context<impl Log, impl Events>,
    ) {
        relayed_requests::on_late_request(&mut self.shard, address, request, cx);
    }

    /// Drops a send for which there is no room, and makes its producer attach again and resend.
    pub fn refuse_send(
        &mut self,
        address: Address,
        send: SendId,
        body: &Body,
        cx: &mut Context<impl Log, impl Events>,
    ) {
        publish::refuse_resumably(&mut self.shard, address, SendDigest::of(send, body), cx);
    }

    /// Ends the attachment at this address, if there is one, without a word to its client.
    pub fn detach(&mut self, address: Address, cx: &mut Context<impl Log, impl Events>) {
        detach::detach(&mut self.shard, address, cx);
    }

    /// Detaches the producers and consumers of a connection that has closed.
    pub fn client_closed(&mut self, client: ClientId, cx: &mut Context<impl Log, impl Events>) {
        self.shard.page_waiters.consumers.retain(|address, _| address.client != client);
        detach::client_closed(&mut self.shard, client, cx);
    }

    /// Goes on delivering to a connection that was congested.
    pub fn client_drained(&mut self, client: ClientId, cx: &mut Context<impl Log, impl Events>) {
        permits::client_drained(&mut self.shard, client, cx);
    }

    /// Takes what another shard or lane says about a transaction. The shard must be ready.
    pub fn on_note(&mut self, note: Note, cx: &mut Context<impl Log, impl Events>) {
        letters::on_note(self.ready(), note, cx);
    }

    /// Carries out an operator's request, whose outcome appears in [`Shared::outcomes`]. The shard must be ready.
    pub fn administer(
        &mut self,
        id: RequestId,
        request: admin::Request,
        cx: &mut Context<impl Log, impl Events>,
    ) {
        operator::administer(self.ready(), id, request, cx);
    }
}

/// What is asked for devices. The shard must be ready.
impl Topics {
    /// What a topic keeps for them, if it exists.
    pub fn device_store<'a>(
        &'a mut self,
        topic: &TopicName,
        shared: &'a mut Shared,
        now: Now,
    ) -> Option<DeviceStore<'a>> {
        let ledger = self.shard.table.find(topic)?;
        Some(DeviceStore::new(self.ready(), ledger, shared, now))
    }

    /// Sends a letter once every change so far is saved, unless too much waits for that.
    pub fn post_when_durable(&mut self, letter: Letter) {
        if !self.shard.is_swamped() {
            self.ready().writer.when_durable(Action::Post(Box::new(letter)));
        }
    }

    /// Creates the topic that stands for a home of sessions.
    pub fn create_home(
        &mut self,
        topic: &TopicName,
        cx: &mut Context<impl Log, impl Events>,
    ) -> Result<(), Refusal> {
        create::topic_for(self.ready(), topic, cx).map(drop)
    }

    /// Makes sure that a topic, if it exists, has a durable subscription of this name, or else that it has none.
    pub fn keep_subscription(
        &mut self,
        topic: &TopicName,
        name: &str,
        wanted_from: Option<crate::api::devices::Beginning>,
        cx: &mut Context<impl Log, impl Events>,
    ) -> Result<(), Refusal> {
        match (self.shard.table.find(topic), wanted_from) {
            (Some(ledger), Some(from)) => {
                device_subscriptions::open_subscription(self.ready(), ledger, name, from, cx)?
            }
            (Some(ledger), None) => device_subscriptions::close_subscription(self.ready(), ledger, name, cx),
            (None, _) => {}
        }
        Ok(())
    }
}

/// What is asked for consumer groups. The shard must be ready.
impl Topics {
    /// Those of a home, if it exists.
    pub fn group_store(
        &mut self,
        home: &TopicName,
        open: ledger::GenerationId,
        now: Now,
    ) -> Option<crate::GroupStore<'_>> {
        let ledger = self.shard.table.find(home)?;
        Some(crate::GroupStore::new(self.ready(), ledger, open, now))
    }

    /// Whether a home has any.
    pub fn has_groups(&self, home: &TopicName) -> bool {
        self.shard.table.find(home).is_some_and(|ledger| self.shard.table[ledger].groups.is_some())
    }

    /// Takes a letter from a group's home.
    pub fn on_follow(&mut self, follow: Box<crate::groups::Follow>, cx: &mut Context<impl Log, impl Events>) {
        crate::operations::groups::on_follow(self.ready(), follow, cx);
    }
}

/// What the lane wants to know.
impl Topics {
    /// Whether the shard has this topic.
    pub fn has(&self, topic: &TopicName) -> bool {
        self.shard.table.find(topic).is_some()
    }

    /// How many topics the shard has.
    pub fn count(&self) -> usize {
        self.shard.table.live()
    }

    /// The ten or fewer that have lately had most traffic.
    pub fn busiest(&self) -> &[TopicName] {
        &self.shard.busiest
    }

    /// Whether a lookup from this host must wait, because a consumer there could lose messages if it reconnected now.
    pub fn hold_of_lookup(
        &self,
        topic: &TopicName,
        host: Host,
        is_after_crash: bool,
        now: Time,
    ) -> LookupHold {
        let judge = |ledger| self.shard.lookup_holds.on_lookup(ledger, host, is_after_crash, now);
        self.shard.table.find(topic).map_or(LookupHold::None, judge)
    }

    /// Notes which of a connection's consumers could lose messages if they reconnected at once. Call it before
    /// [`Self::client_closed`], if the connection came through a door, whose broker may have crashed.
    pub fn note_lost_door(&mut self, client: ClientId, cx: &mut Context<impl Log, impl Events>) {
        let shard = &mut self.shard;
        let at_risk = detach::subscriptions_of(shard, client, cx.shared).into_iter().filter_map(|key| {
            let topic = &shard.table[key.ledger];
            let subscription = topic.subscriptions.iter().find(|each| each.id == key.id)?;
            Some((key.ledger, subscription.host_that_may_skip(&topic.entries)?))
        });
        shard.lookup_holds.on_lost_door(at_risk, cx.now.time);
    }

    /// Whether a deletion holds this topic, so that the catalogue must admit each attach.
    pub fn is_held(&self, topic: &TopicName) -> bool {
        self.shard.table.find(topic).is_some_and(|ledger| self.shard.table[ledger].held_for.is_some())
    }

    /// The topics that a salvage has named, unless they are being deleted.
    pub fn salvaged(&self, shared: &Shared) -> impl Iterator<Item = &TopicName> {
        let alike = self.shard.table.beginning_with(TopicName::SALVAGED_PREFIX);
        alike
            .filter(|topic| topic.name.is_salvaged(shared.shards) && topic.held_for.is_none())
            .map(|topic| &topic.name)
    }

    /// What to note in an attach when the catalogue is asked about it. See [`WaitingAttach::note_question`].
    pub fn feeds_made(&self) -> u32 {
        self.shard.table.feeds_made()
    }

    /// Whether the topic has turned a message away, for want of its feed's numbers for its schemas.
    pub fn wants_translation(&self, topic: &TopicName) -> bool {
        self.shard.table.find(topic).is_some_and(|ledger| self.shard.table[ledger].translation.is_wanted())
    }

    /// Whether an admitted attach must wait for [`Verb::Inherit`](crate::admin::Verb::Inherit). It may create the topic.
    pub fn awaits_inheritance(&mut self, topic: &TopicName, cx: &mut Context<impl Log, impl Events>) -> bool {
        crate::operations::create::awaits_inheritance(&mut self.shard, topic, cx)
    }

    /// The bookmarks that other partitions must have before this attach makes its subscription.
    pub fn bookmarks_needed_by(&self, attach: &Attach) -> Option<admin::Bookmark> {
        bookmarks::needed_by(&self.shard, attach)
    }

    /// The topic whose ledger this is. `None` for the state ledger.
    pub fn name_of(&self, ledger: LedgerId) -> Option<&TopicName> {
        (1..=self.shard.table.len()).contains(&(ledger.0 as usize)).then(|| &self.shard.table[ledger].name)
    }

    /// How far a reader that goes by indices is.
    pub fn progress(&self, handle: Handle, shared: &Shared) -> Option<crate::Progress> {
        crate::operations::indices::progress(&self.shard, handle, shared)
    }

    /// No coordinator of this shard has given a transaction this number, or a higher one.
    pub fn transactions_below(&self) -> u64 {
        let known = self.shard.participant.iter().flat_map(|participant| &participant.coordinators);
        let coordinators = known.filter_map(|&(_, ledger)| self.shard.table[ledger].coordinator.as_ref());
        coordinators.map(|coordinator| coordinator.reserved_end()).max().unwrap_or(0)
    }

    /// The topic as an operator sees it, if it exists.
    pub fn inspect(&self, topic: &TopicName, shared: &Shared) -> Option<TopicReport> {
        self.shard.table.find(topic).map(|ledger| report::report(&self.shard, ledger, shared))
    }

    /// For how long each transaction that has entries or acks here has been undecided, as far as this owner knows.
    pub fn undecided_for(&self, now: Time) -> impl Iterator<Item = std::time::Duration> {
        let shares = self.shard.participant.iter().flat_map(|participant| participant.shares.values());
        shares.filter(|share| !share.ledgers.is_empty()).map(move |share| now - share.since.time)
    }

    /// Publishes and deliveries since the last call. Those that consumers have fallen behind with count too.
    pub fn take_load(&mut self) -> u64 {
        let load = std::mem::take(&mut self.shard.load);
        load.publishes + load.deliveries.max(load.deliveries_owed)
    }

    /// What an operator has to look into.
    pub fn alerts(&self) -> impl Iterator<Item = &str> {
        self.phase.failure().into_iter().chain(self.shard.reads.alerts())
    }

    /// Why this build cannot read the shard's state, if that is what keeps the shard closed.
    pub fn unreadable(&self) -> Option<&str> {
        if let Phase::Unreadable(reason) = &self.phase { Some(reason) } else { None }
    }

    /// The clients that wait for the log, although they may have nothing attached any more.
    pub fn waiting_clients(&self) -> impl Iterator<Item = ClientId> {
        self.shard.pending.actions().chain(self.shard.writer.actions()).filter_map(Action::client)
    }

    /// Panics if the shard's state contradicts itself, and adds what the shard holds to `totals`.
    pub fn check_invariants(&self, shared: &Shared, totals: &mut Totals) {
        invariants::check_invariants(&self.shard, shared, totals);
    }
}
