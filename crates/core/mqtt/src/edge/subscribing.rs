//! `SUBSCRIBE` and `UNSUBSCRIBE`. Each is answered once all its topics have saved their part, and the device is not read
//! meanwhile. So what it publishes next meets the new filters.

use ledger::Time;
use mqtt_proto::v5::{
    DisconnectReasonCode as Code, Packet, RetainHandling, Suback, Subscribe, SubscribeReasonCode,
    SubscriptionOptions, Unsuback, Unsubscribe, UnsubscribeReasonCode,
};
use records::TopicName;
use security::Right;
use topics::devices::{Change, Filter, Source};

use super::ids::LinkIndex;
use super::link::{Link, Stage, Subscriber};
use super::links::Links;
use super::socket::{Cx, Refusal};
use crate::names::{NAME_BYTES_MAX, has_wildcard, is_filter, is_shared, pattern_of, root_of};

/// How many filters a session may have in one topic. Each message there is tried against them all.
const FILTERS_MAX: usize = 256;

/// The answer that waits for the topics.
pub enum Pending {
    /// With the index of each granted filter's link.
    Suback(Suback, Vec<Option<LinkIndex>>),
    Unsuback(Unsuback),
    /// The device has asked nothing, and filters are being put back.
    Restoration,
}

fn change_of(subscriber: &mut Subscriber) -> &mut Change {
    subscriber.change.get_or_insert_with(|| {
        subscriber.changes += 1;
        Change { serial: subscriber.changes, ..Change::default() }
    })
}

impl Pending {
    pub fn subscribe(subscribe: Subscribe, links: &mut Links, cx: &mut Cx) -> Result<Self, Refusal> {
        let tag = subscribe.properties.subscription_id.map(|tag| tag.value());
        if tag == Some(0)
            || subscribe.topics.iter().any(|(text, options)| is_shared(text) && options.no_local)
        {
            return Err(Refusal::breach(
                "no subscription identifier is zero, and no shared filter has No Local",
            ));
        }
        let (mut suback, mut indexes) = (Suback::new(subscribe.pid, Vec::new()), Vec::new());
        for (text, options) in &subscribe.topics {
            let added = add(text, options, tag, links, cx);
            indexes.push(added.as_ref().ok().map(|&(index, _)| index));
            let code = added.map_or_else(
                |refusal| note_refusal(&mut suback, &refusal, subscribe.topics.len(), links),
                |(_, level)| level,
            );
            suback
                .topics
                .push(SubscribeReasonCode::from_u8(code).unwrap_or(SubscribeReasonCode::TopicFilterInvalid));
        }
        Ok(Self::Suback(suback, indexes))
    }

    pub fn unsubscribe(unsubscribe: Unsubscribe, links: &mut Links) -> Self {
        let mut codes = Vec::new();
        for text in &unsubscribe.topics {
            let (index, is_kept) = (links.find(pattern_of(text)), links.me.is_kept);
            codes.push(match index.is_some_and(|index| remove(text, &mut links[index], is_kept)) {
                true => UnsubscribeReasonCode::Success,
                false => UnsubscribeReasonCode::NoSubscriptionExisted,
            });
        }
        Self::Unsuback(Unsuback::new(unsubscribe.pid, codes))
    }

    /// The link with this index has refused its change.
    pub fn on_refused(&mut self, index: LinkIndex, reason: &str, links: &Links) {
        let Self::Suback(suback, indexes) = self else { return };
        note_refusal(suback, &Refusal::new(Code::QuotaExceeded, reason), indexes.len(), links);
        for (code, _) in suback.topics.iter_mut().zip(indexes).filter(|(_, link)| **link == Some(index)) {
            *code = SubscribeReasonCode::QuotaExceeded;
        }
    }

    pub fn is_due(links: &Links) -> bool {
        !links.all.iter().any(Link::is_changing)
    }

    pub fn into_packet(self) -> Option<Packet> {
        match self {
            Self::Suback(suback, _) => Some(suback.into()),
            Self::Unsuback(unsuback) => Some(unsuback.into()),
            Self::Restoration => None,
        }
    }
}

/// Takes a topic's answer to the change with this serial number. Returns whether that was awaited.
pub fn on_changed(index: LinkIndex, serial: u64, is_made: bool, now: Time, links: &mut Links) -> bool {
    let link = &mut links.all[usize::from(index.0)];
    let Some(subscriber) = link.subscriber.as_mut().filter(|own| !own.is_copying) else { return false };
    let Some(change) = subscriber.change.take_if(|change| change.serial == serial) else { return false };
    subscriber.changing.end();
    if !is_made {
        return true;
    }
    subscriber.last_made = serial;
    subscriber.run.iter_mut().for_each(|run| run.note_change(now));
    link.has_had_filters |= !change.added.is_empty();
    link.expected.retain(|filter| change.added.iter().all(|(added, _)| added.text != filter.text));
    let before = subscriber.bytes();
    subscriber.filters.retain(|text| !change.removed.contains(text));
    subscriber.filters.extend(change.added.iter().map(|(filter, _)| filter.text.clone()));
    subscriber.filters.sort_unstable();
    subscriber.filters.dedup();
    subscriber.filters.shrink_to_fit();
    links.kept.set(links.kept.amount() + subscriber.bytes() - before);
    if links.me.is_kept && !change.added.is_empty() {
        subscriber.change = Some(change);
        subscriber.is_copying = true;
    }
    true
}

/// Takes the home's answer to the same.
pub fn on_copied(topic: &TopicName, serial: u64, links: &mut Links) {
    if let Some(link) = links.all.iter_mut().find(|link| link.topic == *topic)
        && let is_gone = link.stage() == Stage::Absent
        && let Some(subscriber) = link.subscriber.as_mut().filter(|own| own.is_copying)
        && subscriber.change.as_ref().is_some_and(|change| change.serial == serial)
    {
        // A removal goes on to its topic, unless that is gone.
        subscriber.change.take_if(|change| change.removed.is_empty() || is_gone);
        subscriber.is_copying = false;
        subscriber.changing.end();
    }
}

/// Gives a `SUBACK` of so many filters its reason in words, and returns the code.
fn note_refusal(suback: &mut Suback, refusal: &Refusal, filters: usize, links: &Links) -> u8 {
    suback.properties.reason_string =
        links.socket.words(refusal, filters).filter(|_| links.socket.wants_reasons);
    refusal.code
}

/// Adds a filter to its link's change. Returns that link's index, and the level that is granted.
fn add(
    text: &str,
    options: &SubscriptionOptions,
    tag: Option<u32>,
    links: &mut Links,
    cx: &mut Cx,
) -> Result<(LinkIndex, u8), Refusal> {
    let (pattern, levels) = (pattern_of(text), links.me.levels);
    if !is_filter(text) {
        let reason =
            format!("a wildcard must be a whole level, and a filter may have {NAME_BYTES_MAX} bytes at most");
        return Err(Refusal::new(Code::TopicFilterInvalid, reason));
    }
    if root_of(pattern, 1) == "$SYS" {
        return Err(Refusal::new(Code::UnspecifiedError, "there is no $SYS; read the broker's /metrics"));
    }
    if has_wildcard(root_of(pattern, levels)) {
        let reason =
            format!("the first {levels} levels choose the topic in this namespace, and take no wildcard");
        return Err(Refusal::new(Code::WildcardSubscriptionsNotSupported, reason));
    }
    let index = links.open(pattern, Right::Consume, cx)?;
    let subscriber = links[index].as_subscriber();
    let is_new = subscriber.filters.iter().all(|known| known != text);
    let asked = subscriber.change.as_ref().map_or(0, |change| change.added.len());
    if asked + if is_new { subscriber.filters.len() } else { 0 } >= FILTERS_MAX {
        return Err(Refusal::new(
            Code::QuotaExceeded,
            format!("a session may have {FILTERS_MAX} filters in a topic"),
        ));
    }
    let wants_retained = match options.retain_handling {
        _ if is_shared(text) => false,
        RetainHandling::SendAtSubscribe => true,
        RetainHandling::SendAtSubscribeIfNotExist => is_new,
        RetainHandling::DoNotSend => false,
    };
    // A share's message goes to another member if this one is lost, and so may be delivered twice.
    let level = (options.max_qos as u8).min(if is_shared(text) { 1 } else { 2 });
    let filter = Filter {
        text: text.into(),
        level,
        skips_own: options.no_local,
        shows_retained: options.retain_as_published,
        tag,
    };
    if wants_retained {
        subscriber.acks.forget(Source::Retained);
    }
    change_of(subscriber).added.push((filter, wants_retained));
    Ok((index, level))
}

/// Adds a filter's removal to its link's change. Returns whether the connection knew that filter.
fn remove(text: &str, link: &mut Link, is_kept: bool) -> bool {
    let was_expected = link.expected.extract_if(.., |filter| filter.text == text).count() > 0;
    let own = link.subscriber.as_deref();
    let is_known = was_expected || own.is_some_and(|own| own.filters.iter().any(|known| known == text));
    // The topic or the home may have one that has not been put back.
    if is_known || is_kept || own.is_some_and(|own| own.is_resumed) {
        let is_gone = link.stage() == Stage::Absent;
        let subscriber = link.as_subscriber();
        subscriber.is_copying = is_kept || is_gone;
        let removed = &mut change_of(subscriber).removed;
        if removed.iter().all(|earlier| earlier != text) && (is_known || removed.len() < FILTERS_MAX) {
            removed.push(text.into());
        }
    }
    is_known
}
