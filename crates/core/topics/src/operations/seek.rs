//! Moving a subscription to a message id or to a publish time.
//!
//! Clients depend on the order: every consumer is sent away, the cursor moves, and only then is the
//! seek answered. A part of Java's reader of several topics is sent away later, since it must be attached to show that
//! the other parts have had their answers too.

use std::ops::Range;

use ledger::WallTime;
use ledger::log::Log;

use super::{detach, kept_start, latest, quiet_eviction, readers};
use crate::api::admin::{Outcome, ResetStep};
use crate::api::{
    Address, DropReason, EntryPart, Event, Events, Handle, MessageId, Refusal, RefusalKind, Request,
    SeekTarget,
};
use crate::cursor::ACK_SET_WORDS_MAX;
use crate::entries::Offset;
use crate::log::Action;
use crate::settings::RECONNECTION;
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::stored::{Record, ViewStart};

use crate::subscription::{Asker, Cause, Search, Seeker, Span};

/// Where a cursor is to go.
#[derive(Default)]
pub struct Landing<'a> {
    pub offset: Offset,
    /// Unless it is empty, it names the messages of the first batch that are wanted.
    pub unacked: &'a [i64],
    /// What is left out, if the offset was [the latest](super::latest) before the topic grew.
    pub gaps: Vec<Range<Offset>>,
}

/// Begins a consumer's seek, now that a barrier has passed since it asked.
pub fn seek(
    shard: &mut Shard,
    address: Address,
    handle: Handle,
    request_id: u64,
    target: SeekTarget,
    cx: &mut Context<impl Log, impl Events>,
) {
    let is_attached = shard.roster.get(address) == Some(handle);
    let Some(key) = cx.shared.attachments.subscription_of(handle).filter(|_| is_attached) else {
        return cx.shared.on_stray(address, Request::Seek(request_id, target), cx.events);
    };
    let terms = shard.table.subscription(key).0.on_seek_request(handle, &target, cx.now.time);
    if let Err(refusal) = kept_start::check_room(&shard.table[key.ledger], terms.place, cx.shared) {
        let refusal = Refusal { kind: RefusalKind::ConsumerBusy, ..refusal };
        return cx.events.emit(address, Event::Refused(request_id, refusal));
    }
    if let Some(refusal) = terms.refusal {
        return send_back(shard, key, address, request_id, refusal, cx);
    }
    let asker = Asker::Client(address, request_id);
    let (subscription, rests_at) = (shard.table.subscription(key).0, terms.not_before);
    let now = cx.now.wall;
    let begin = |mut search: Box<Search>, shard: &mut Shard| {
        search.read_at = now;
        search.not_before = rests_at.unwrap_or_default();
        shard.table.subscription(key).0.seek.begin(search);
        shard.agenda.wake(key.ledger);
    };
    let mut refuse = |refusal| cx.events.emit(address, Event::Refused(request_id, refusal));
    match &target {
        _ if subscription.seek.asker().is_some() => {
            refuse(RefusalKind::ConsumerBusy.because("another seek of this subscription is under way"));
        }
        SeekTarget::Entry(part, _) if !part.unacked.is_empty() && subscription.dispatcher.is_overdrawn() => {
            let reason = "the namespace has no memory left for a place inside a batch; seek to the batch";
            refuse(Refusal { kind: RefusalKind::ConsumerBusy, ..cx.shared.budgets.out_of_memory(reason) });
        }
        SeekTarget::Entry(part, index) if part.unacked.len() <= ACK_SET_WORDS_MAX => match rests_at {
            Some(_) => begin(Search::for_entry(part.clone(), asker), shard),
            None => seek_entry(shard, key, part, index.filter(|_| terms.keeps_start), asker, cx),
        },
        SeekTarget::Time(time) => {
            begin(Search::for_seek(*time, &shard.table[key.ledger].entries, asker), shard)
        }
        SeekTarget::Entry(..) | SeekTarget::Missing => {
            refuse(RefusalKind::NotAllowed.because("a seek needs a message id or a publish time"));
        }
    }
}

/// Refuses the seek of a consumer whose client has dropped what the application had not taken, and hands over no more
/// until it has reconnected.
fn send_back(
    shard: &mut Shard,
    key: SubscriptionKey,
    address: Address,
    request_id: u64,
    refusal: Refusal,
    cx: &mut Context<impl Log, impl Events>,
) {
    detach::evict(shard, address, cx);
    cx.events.emit(address, Event::Refused(request_id, refusal));
    shard.agenda.wake(key.ledger);
}

/// Carries out a consumer's seek to an entry. `index` is kept with its [place](crate::places::Place::sought_index).
pub fn seek_entry(
    shard: &mut Shard,
    key: SubscriptionKey,
    part: &EntryPart,
    index: Option<u32>,
    asker: Asker,
    cx: &mut Context<impl Log, impl Events>,
) {
    let (subscription, chain) = shard.table.subscription(key);
    let sees_tables = subscription.view().is_some();
    let offset = chain.offset_for(sees_tables, part.id);
    let is_there = chain.find_for(sees_tables, part.id) == Ok(offset);
    let unacked = if is_there { part.unacked.as_slice() } else { &[] };
    subscription.seek.end();
    move_knowingly(
        shard,
        key,
        Landing { offset, unacked, gaps: Vec::new() },
        asker,
        Some((part.id, index)),
        cx,
    );
}

/// Begins a seek to a publish time. Rounds of dispatch carry it on.
pub fn search_for(shard: &mut Shard, key: SubscriptionKey, time: WallTime, asker: Asker, step: ResetStep) {
    let mut search = Search::for_seek(time, &shard.table[key.ledger].entries, asker);
    search.step = step;
    shard.table.subscription(key).0.seek.begin(search);
    shard.agenda.wake(key.ledger);
}

/// Moves the cursor to the entry that a search has found.
pub fn finish_search(
    shard: &mut Shard,
    key: SubscriptionKey,
    offset: Offset,
    cx: &mut Context<impl Log, impl Events>,
) {
    let search = shard.table.subscription(key).0.seek.end();
    if let Some((rows, asker)) = search.as_ref().and_then(|search| search.rows.zip(search.asker)) {
        return super::skip::on_counted(shard, key, rows, asker, cx);
    }
    match search.as_ref().and_then(|search| search.located()) {
        Some((Seeker::Reader(address, request_id), located)) => {
            cx.events.emit(address, Event::Located(request_id, located))
        }
        Some((Seeker::Deleter(address, request_id), located)) => {
            // Its own reader must not hold what has come since it attached.
            shard.table.subscription(key).0.rewind(offset);
            let event = match super::retention::delete_before(shard, key.ledger, offset, cx) {
                Ok(()) => Event::Located(request_id, located),
                Err(refusal) => Event::Refused(request_id, refusal),
            };
            return shard.writer.when_durable(crate::log::Action::Emit(address, event));
        }
        Some((Seeker::Group(follow, next), _)) => {
            return super::groups::on_found(shard, key, (&follow, next), offset, cx);
        }
        None => {}
    }
    let step = search.as_ref().map_or(ResetStep::Both, |search| search.step);
    match search.and_then(|search| search.into_request()) {
        Some((asker, SeekTarget::Entry(part, index))) => seek_entry(shard, key, &part, index, asker, cx),
        Some((Asker::Client(address, request_id), _))
            if let Err(refusal) = kept_start::check_search(shard, key, address, offset) =>
        {
            send_back(shard, key, address, request_id, refusal, cx)
        }
        Some((asker, _)) => {
            let (subscription, chain) = shard.table.subscription(key);
            let has_view = subscription.view().is_some();
            // The end lies before the messages of open transactions.
            let sought = if offset >= chain.stored_end() { chain.readable_end() } else { offset };
            let is_among_rows = !has_view && chain.start_for(true) < chain.start() && sought <= chain.start();
            let floor = if has_view { offset } else { offset.max(chain.start()) };
            let landing = Landing { offset: floor, ..Landing::default() };
            if move_cursor(shard, key, landing, asker, step, cx) && is_among_rows {
                super::prepared::set(shard, key, Some(ViewStart::Sought(sought)), cx.now);
            }
        }
        None => {
            shard.table.subscription(key).0.rewind(offset);
            readers::note_start(shard, key, cx);
            shard.agenda.wake(key.ledger);
        }
    }
}

/// Returns whether it has moved.
pub fn move_cursor(
    shard: &mut Shard,
    key: SubscriptionKey,
    landing: Landing,
    asker: Asker,
    step: ResetStep,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    let (Asker::Relay(id) | Asker::Operator(id)) = asker else {
        return move_knowingly(shard, key, landing, asker, None, cx);
    };
    let mut verdict = check_reset(shard, key, asker, landing.offset, step, cx);
    if step == ResetStep::Check && verdict.is_ok() {
        verdict = place(shard, key, &landing, asker, None).map(drop).ok_or_else(keys_unknown);
    }
    if verdict.is_err() || step == ResetStep::Check {
        shard.agenda.wake(key.ledger);
        shard.writer.when_durable(Action::Outcome(id, verdict.err().unwrap_or(Outcome::Done)));
        return false;
    }
    move_knowingly(shard, key, landing, asker, None, cx)
}

/// Where a cursor comes to lie.
struct Placing {
    offset: Offset,
    gaps: Vec<Range<Offset>>,
    is_at_end: bool,
}

/// `None` if the subscription has a view, and it is not known which gaps that may have.
fn place(
    shard: &mut Shard,
    key: SubscriptionKey,
    landing: &Landing,
    asker: Asker,
    target: Option<MessageId>,
) -> Option<Placing> {
    let (subscription, chain) = shard.table.subscription(key);
    // The end lies before the messages of open transactions, as for a new subscription.
    let is_at_end = landing.offset >= chain.stored_end()
        && (subscription.durable || matches!(asker, Asker::Operator(_)) || target == Some(MessageId::LATEST));
    let offset = if is_at_end { chain.readable_end() } else { landing.offset };
    let has_view = subscription.view().is_some();
    let topic = &shard.table[key.ledger];
    let gaps = if is_at_end { latest::gaps(topic) } else { landing.gaps.clone() };
    let gaps = if has_view { latest::gaps_of_view(topic, offset, gaps)? } else { gaps };
    Some(Placing { offset, gaps, is_at_end })
}

fn keys_unknown() -> Outcome {
    Outcome::Refused(latest::KEYS_UNKNOWN.into())
}

/// Refuses a seek to the latest, whose view must wait for the open transactions.
fn refuse_view(
    shard: &mut Shard,
    key: SubscriptionKey,
    asker: Asker,
    cx: &mut Context<impl Log, impl Events>,
) {
    shard.table.subscription(key).0.seek.replace_absent_seeker(None);
    shard.agenda.wake(key.ledger);
    match asker {
        Asker::Client(address, request_id) => {
            // The error for a passing obstacle would make the client close its connection.
            let refusal = RefusalKind::ConsumerBusy.because(latest::KEYS_UNKNOWN);
            let seeker = shard.table.subscription(key).0.consumers.at(address);
            if seeker.is_some_and(|it| it.quirks.keeps_start()) {
                send_back(shard, key, address, request_id, refusal, cx);
            } else {
                cx.events.emit(address, Event::Refused(request_id, refusal));
            }
        }
        Asker::Relay(id) | Asker::Operator(id) => {
            shard.writer.when_durable(Action::Outcome(id, keys_unknown()))
        }
    }
}

/// Counts what an operator's reset to `offset` drops beyond the stable end, where no skip reaches, and in its `gaps`.
fn count_withheld_drops(
    shard: &mut Shard,
    key: SubscriptionKey,
    offset: Offset,
    gaps: &[Range<Offset>],
    cx: &mut Context<impl Log, impl Events>,
) {
    let topic = &mut shard.table[key.ledger];
    let subscription = topic.subscriptions.iter().find(|each| each.id == key.id).expect("it is being moved");
    let mut loss = topic.loss_in(subscription, &(topic.entries.chain.readable_end()..offset));
    gaps.iter().for_each(|gap| loss += topic.loss_in(subscription, gap));
    let subscription = topic.subscriptions.with_id(key.id).expect("it is being moved");
    subscription.note_drop(DropReason::Skipped, loss, &topic.name, cx.shared, cx.now.time);
}

/// Refuses an operator's rewind that the limits would undo, or that would end a consumer. A client's seek is its own
/// affair, and the client for C++ ends its process if two topics refuse one.
fn check_reset(
    shard: &mut Shard,
    key: SubscriptionKey,
    asker: Asker,
    offset: Offset,
    step: ResetStep,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(), Outcome> {
    kept_start::check_rewind(shard, key, offset, cx.now.time).map_err(Outcome::Refused)?;
    if let Asker::Relay(_) = asker {
        return Ok(());
    }
    let subscription = shard.table.subscription(key).0;
    if !subscription.durable && offset < subscription.dispatcher.next().max(subscription.cursor.acked_end()) {
        return Err(Outcome::Refused(
            "a reader's client remembers what it has been sent, and would discard some of that if it came again; \
             have the reader itself seek"
                .into(),
        ));
    }
    if step == ResetStep::Move {
        return Ok(());
    }
    let topic = &mut shard.table[key.ledger];
    topic.review_policies(&cx.shared.policies);
    let subscription = topic.subscriptions.iter().find(|each| each.id == key.id).expect("it is being moved");
    let retention = cx.shared.policies.retention_of(&topic.name).unwrap_or_default();
    Ok(topic.check_rewind(subscription, offset, retention, cx.now.wall)?)
}

/// `known` is the id that the client has sought to, which it will name when it comes back. Returns whether it has moved.
fn move_knowingly(
    shard: &mut Shard,
    key: SubscriptionKey,
    landing: Landing,
    asker: Asker,
    known: Option<(MessageId, Option<u32>)>,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    let Some(Placing { offset, gaps, is_at_end }) =
        place(shard, key, &landing, asker, known.map(|(id, _)| id))
    else {
        refuse_view(shard, key, asker, cx);
        return false;
    };
    let (is_operators, unacked) = (matches!(asker, Asker::Operator(_)), landing.unacked);
    if is_operators {
        super::skip::to(shard, key, landing.offset, cx);
        count_withheld_drops(shard, key, offset, &gaps, cx);
    }
    let subscription = shard.table.subscription(key).0;
    let seeker = match asker {
        Asker::Client(address, _) => subscription.consumers.at(address).and_then(|it| it.quirks.place()),
        Asker::Relay(_) => subscription.seek.absent_seeker().map(|seeker| seeker.place),
        Asker::Operator(_) => None,
    };
    let places = readers::places_of(shard, key);
    super::views::on_seek(
        shard,
        key,
        known.map(|(id, _)| id),
        offset,
        places.iter().map(|&(reader, _)| reader),
        cx.now,
    );
    let subscription = shard.table.subscription(key).0;
    let is_durable = subscription.durable;
    subscription.seek.note_move();
    if let (Asker::Client(address, _), 1) = (&asker, subscription.consumers.len())
        && !(is_durable && subscription.expected_clients.is_awaited(cx.now.time))
    {
        subscription.seek.set_lone_seeker(Some(*address));
    }
    subscription.kept_until = cx.now.time + RECONNECTION;
    let target = known.map(|(id, _)| id);
    let has_siblings = matches!(asker, Asker::Relay(id)
        if cx.shared.relayed_requests.get_mut(id).is_some_and(|it| it.seeks_with_siblings()));
    let topic = &mut shard.table[key.ledger];
    let subscription = topic.subscriptions.with_id(key.id).expect("it is being moved");
    let known_to_topic = (&topic.places, &topic.entries.chain);
    let parting = subscription.on_cursor_move((asker, has_siblings), target, known_to_topic, cx.now.time);
    if parting.seeker_stays {
        quiet_eviction::review_soon(shard, key.ledger, cx.now.time);
    } else {
        detach::evict_consumers(shard, key, cx);
    }
    if !is_durable {
        for (reader, names_ids) in places {
            readers::note_seek(shard, key.ledger, reader, offset, &gaps, known.filter(|_| names_ids), cx);
        }
    } else if let Some((seeker, (id, _))) = seeker.zip(known) {
        kept_start::note_seek(shard, key.ledger, seeker, id, offset, cx);
        shard.table.subscription(key).0.quirks.on_start_kept(id);
    }
    let (subscription, chain) = shard.table.subscription(key);
    subscription.rewind(offset);
    subscription.quirks.on_seek(offset, chain.stored_end(), parting.laden);
    if !unacked.is_empty() {
        subscription.settle(Span::AllBut(offset, unacked), Cause::BeforeStart);
    }
    if is_durable {
        shard.writer.record(key.ledger, &Record::Rewound(key.id), cx.now);
        shard.writer.touch(key.ledger, cx.now);
        super::devices::note_seek(shard, key, cx);
    }
    latest::pass(shard, key, &gaps, cx.now);
    // Whatever lies before the log has been moved up to its start.
    let is_earliest = offset == shard.table[key.ledger].entries.chain.start();
    let start = if is_earliest { ViewStart::Earliest } else { ViewStart::At(offset) };
    let wants_all = target.map_or(is_earliest && !is_at_end, |id| id == MessageId::EARLIEST);
    super::prepared::set(shard, key, (is_operators || wants_all).then_some(start), cx.now);
    super::prepared::set_doubt(shard, key, None, cx);
    if is_operators || wants_all {
        super::prepared::set_gaps(shard, key, offset, gaps, cx);
    } else {
        super::prepared::on_plain_start(shard, key, offset, gaps, cx);
    }
    shard.writer.when_durable(asker.success());
    true
}
