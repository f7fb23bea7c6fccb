//! Kafka's consumer groups: what their homes store, and the subscriptions that follow their commits.
//!
//! Such a subscription delivers nothing. It holds retention back and shows the group's lag, so **it must never be ahead
//! of the committed offset**. A commit that could leave it ahead first has it moved back, and any other moves it only
//! once it is durable. A letter that a later one has overtaken moves it no further.

use std::collections::BTreeMap;

use ledger::log::Log;
use ledger::{GenerationId, LedgerId, Level, Now};
use probe::Bug;
use smol_str::SmolStr;

use super::{conditions, create, indices};
use crate::api::groups::{Follow, Followed, Hold, Reminder, SUBSCRIPTION_PREFIX, Standing, home_of};
use crate::api::transactions::Letter;
use crate::api::{Address, Event, Events};
use crate::entries::Offset;
use crate::homed_groups::StoredGroup;
use crate::log::Action;
use crate::shard::Shard;
use crate::shared::{Context, Demand, SubscriptionKey};
use crate::stored::{GroupRecord, Record};
use crate::subscription::{Cause, Locator, Properties, Search, Seeker, Span};

/// The groups of one home, for as long as one request takes.
pub struct GroupStore<'a> {
    shard: &'a mut Shard,
    ledger: LedgerId,
    tenure: GenerationId,
    now: Now,
}

impl<'a> GroupStore<'a> {
    pub(crate) fn new(shard: &'a mut Shard, ledger: LedgerId, open: GenerationId, now: Now) -> Self {
        let tenure = shard.table[ledger].groups.get_or_insert_default().tenure(open);
        Self { shard, ledger, tenure, now }
    }

    /// A number that changes whenever the home has been loaded anew, and then rises.
    pub fn tenure(&self) -> GenerationId {
        self.tenure
    }

    /// Each group, under its namespace, a slash and its name. Its latest changes may not be durable yet.
    pub fn groups(&self) -> &BTreeMap<SmolStr, StoredGroup> {
        self.shard.table[self.ledger].groups.as_ref().expect("it was made with the store").all()
    }

    /// Changes a group.
    pub fn change(&mut self, name: &SmolStr, record: GroupRecord) {
        self.shard.writer.record(
            self.ledger,
            &Record::Group(name.clone(), Box::new(record.clone())),
            self.now,
        );
        self.shard.table[self.ledger].groups.get_or_insert_default().apply(name.clone(), record);
    }

    /// Whether so much waits for the state ledger that nothing more should.
    pub fn is_swamped(&self) -> bool {
        self.shard.is_swamped()
    }

    /// Sends a letter once every change so far is durable.
    pub fn post_when_durable(&mut self, letter: Letter) {
        self.shard.writer.when_durable(Action::Post(Box::new(letter)));
    }

    /// Has [`Event::Done`] sent once every change so far is durable, and a barrier has passed. If the shard is lost first,
    /// it is [`Event::Refused`].
    pub fn confirm(&mut self, address: Address, request_id: u64) {
        self.shard.writer.when_durable(Action::Emit(address, Event::Done(request_id)));
    }
}

/// Takes a home's letter. One that cannot be carried out now is dropped, and comes again.
pub fn on_follow(shard: &mut Shard, follow: Box<Follow>, cx: &mut Context<impl Log, impl Events>) {
    if shard.is_swamped() {
        return;
    }
    // The mark fails if a deletion has come since, which the catalogue may not have known of.
    if let Hold::Later(mark) = follow.hold
        && conditions::may_create(shard, mark, cx.log)
        && create::topic_for(shard, &follow.topic, cx).is_err()
    {
        return answer(shard, &follow, Followed::Refused);
    }
    let ledger = shard.table.find(&follow.topic);
    let ordinal = ledger.map(|ledger| shard.table[ledger].ordinal);
    // Only a salvage can lose a topic's ordinal or its name. Then the offset is kept, since it lies before all that the
    // topic has now, and most consumers would skip to the end without it.
    let may_be_salvaged = |index| match probe::planted(Bug::AnyEraKeepsOffset) {
        true => cx.log.era() != Default::default(),
        false => shard.table.may_be_salvaged_since(index),
    };
    let index = if let Hold::AtLeast(index) | Hold::Exactly(index) = follow.hold { index } else { 0 };
    if follow.ordinal.is_some_and(|meant| ordinal != Some(meant)) && !may_be_salvaged(index) {
        return answer(shard, &follow, Followed::Gone);
    }
    let (Some(ledger), Some(ordinal)) = (ledger, ordinal) else {
        let mark = conditions::mark(shard, &follow.topic, cx.log);
        return answer(shard, &follow, Followed::NoTopic(mark));
    };
    let name = format!("{SUBSCRIPTION_PREFIX}{}", follow.group);
    let topic = &shard.table[ledger];
    let existing = topic.subscriptions.named(&name);
    if existing.is_some_and(|it| it.seek.is_under_way()) {
        return;
    }
    if existing.is_some_and(|it| !it.durable || !it.consumers.is_empty()) {
        return answer(shard, &follow, Followed::Refused);
    }
    let key = existing.map(|it| SubscriptionKey { ledger, id: it.id });
    let last = existing.and_then(|it| it.standing());
    if follow.hold == Hold::Nothing && !is_overtaken(&follow, last) {
        key.into_iter().for_each(|key| create::remove_subscription(shard, key, cx));
    }
    let Some(next) = standing_after(&follow, last).filter(|&next| last != Some(next)) else {
        return answer(shard, &follow, done(ordinal, last));
    };
    let index = next.held.unwrap_or(0);
    let (topic, start) = (&shard.table[ledger], shard.table[ledger].entries.chain.start());
    if topic.check_room_for_subscription(&name, Demand::New, cx.shared).is_err()
        || indices::begin(shard, ledger, start, cx).is_err()
    {
        return answer(shard, &follow, Followed::Refused);
    }
    let key = key.unwrap_or_else(|| {
        // It is known as a hold from its first record on, in case the owner dies before it has found its place.
        let key = create::create_subscription(shard, ledger, &name, true, start, cx);
        set_standing(shard, key, Standing { held: None, ..next }, cx);
        key
    });
    let topic = &mut shard.table[ledger];
    let (indices, chain) = (topic.entries.indices.as_ref().expect("it has begun"), &topic.entries.chain);
    // Until the scale is saved, a successor might count otherwise. The subscription holds everything meanwhile.
    if indices.is_saved() {
        let locator = Locator::new(index, indices.scale(), chain.start()..chain.stored_end(), indices.end());
        let search = Search::for_index(locator, None, &topic.entries, Seeker::Group(follow, next));
        shard.table.subscription(key).0.seek.begin(search);
        shard.agenda.wake(ledger);
    }
}

/// Asks the homes about the holds that await their word. A home that has died may have left no record of such a hold, and
/// nothing else would ever end it.
pub fn review(shard: &Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let topic = &shard.table[ledger];
    for subscription in topic.subscriptions.iter() {
        if subscription.standing().is_some_and(|it| it.is_awaited) && cx.shared.level >= Level::TWO {
            let group = &subscription.name[SUBSCRIPTION_PREFIX.len()..];
            let key = format!("{}/{group}", topic.name.namespace());
            let home = cx.shared.sharding.shard_of(&home_of(&key));
            let reminder = Reminder { key: key.into(), topic: topic.name.clone() };
            cx.shared.letters.push(Letter::Remind(home, Box::new(reminder)));
        }
    }
}

/// A letter that tightens a hold counts until a later one has said what is saved, since its commit may be saved yet.
fn is_overtaken(follow: &Follow, last: Option<Standing>) -> bool {
    let tightens = matches!(follow.hold, Hold::AtLeast(_) | Hold::AtLeastWhole);
    last.is_some_and(|last| last.serial > follow.serial && !(tightens && last.is_awaited))
        && !probe::planted(Bug::LateFollowCounts)
}

/// Where a letter leaves a subscription, if it has anything to say of that.
fn standing_after(follow: &Follow, last: Option<Standing>) -> Option<Standing> {
    // A letter that makes the subscription may have been held up until after its group's deletion, and may come twice.
    let is_in_doubt = last.is_none_or(|last| last.is_awaited && last.serial == follow.serial);
    let (held, is_awaited) = match follow.hold {
        _ if is_overtaken(follow, last) => return None,
        Hold::Nothing | Hold::Later(_) => return None,
        Hold::AtLeast(index) => (last.map_or(Some(index), |last| last.held.min(Some(index))), true),
        Hold::Exactly(index) => (Some(index), is_in_doubt),
        Hold::AtLeastWhole => (None, true),
        Hold::Whole => (None, is_in_doubt),
    };
    let empty_at = last.and_then(|last| last.empty_at).filter(|_| held.is_none());
    Some(Standing {
        held,
        empty_at,
        serial: last.map_or(follow.serial, |it| it.serial.max(follow.serial)),
        is_awaited,
    })
}

/// Moves the subscription to the entry from which it is to hold `next`, now that it has been found at `offset`.
pub fn on_found(
    shard: &mut Shard,
    key: SubscriptionKey,
    (follow, mut next): (&Follow, Standing),
    offset: Offset,
    cx: &mut Context<impl Log, impl Events>,
) {
    let (subscription, chain) = shard.table.subscription(key);
    let (offset, last) = (offset.min(chain.readable_end()).max(chain.start()), subscription.standing());
    subscription.dispatcher.fetcher().window.clear(&mut cx.shared.stats.read_bytes);
    if offset > subscription.cursor.floor() {
        subscription.settle(Span::Before(offset), Cause::Acked);
    } else if offset < subscription.cursor.floor() && last.is_none_or(|last| next.held < last.held) {
        // Otherwise a limit or an operator has moved it on, and that stands.
        subscription.rewind(offset);
        shard.writer.record(key.ledger, &Record::Rewound(key.id), cx.now);
    }
    shard.writer.touch(key.ledger, cx.now);
    let entries = &shard.table[key.ledger].entries;
    if next.held.is_none() && entries.chain.start() == entries.chain.stored_end() {
        next.empty_at = entries.indices.as_ref().map(|indices| indices.end());
    }
    set_standing(shard, key, next, cx);
    answer(shard, follow, done(shard.table[key.ledger].ordinal, Some(next)));
}

fn set_standing(
    shard: &mut Shard,
    key: SubscriptionKey,
    standing: Standing,
    cx: &mut Context<impl Log, impl Events>,
) {
    create::set_properties(
        shard,
        key,
        Properties::of(&standing.properties()).expect("a few numbers fit"),
        cx,
    );
}

fn done(ordinal: u64, standing: Option<Standing>) -> Followed {
    standing.and_then(|it| it.empty_at).map_or(Followed::Done(ordinal), |at| Followed::WasEmpty(ordinal, at))
}

fn answer(shard: &mut Shard, follow: &Follow, followed: Followed) {
    let (lane, number) = follow.asker;
    shard.writer.when_durable(Action::Post(Box::new(Letter::Followed(lane, number, followed))));
}
