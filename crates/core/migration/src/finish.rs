//! Handing one topic over, while no application uses it on either side.

use std::collections::BTreeMap;

use probe::{Bug, planted};

use crate::acks::{Difference, Surplus, difference, floor_for};
use crate::copy::{Copied, Tuning, catch_up};
use crate::entry::{Bits, Id};
use crate::error::{Result, refuse, retry};
use crate::listing::{Listing, list};
use crate::reading::last_of;
use crate::server::{Consumer, Cursor, Kind, Server, Stats, Subscription};
use crate::stamp::Source;
use crate::tip::{BOOKMARK, Chain};

/// A target may forget acks in a crash. One that has still not kept them after so many tries never will.
const ROUNDS_MAX: usize = 6;

/// What a source that is at rest looks like. If it looks different later, an application has come back.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    life: Option<u64>,
    last: Option<Id>,
    subscriptions: BTreeMap<String, Subscription>,
}

impl Snapshot {
    /// Fails while the topic is in use.
    pub fn of(source: &impl Server) -> Result<Self> {
        let Stats { mut subscriptions, life, .. } = at_rest(source, "source")?;
        subscriptions.remove(BOOKMARK);
        Ok(Self { life, last: last_of(source)?, subscriptions })
    }

    /// Whether the only change until `later` is that backlogs have shrunk, as they do when messages expire.
    pub fn has_only_shrunk_to(&self, later: &Self) -> bool {
        let mut pairs = self.subscriptions.values().zip(later.subscriptions.values());
        (self.life, self.last) == (later.life, later.last)
            && self.subscriptions.keys().eq(later.subscriptions.keys())
            && pairs.all(|(before, after)| {
                after.backlog <= before.backlog && after.properties == before.properties
            })
    }
}

fn at_rest(server: &impl Server, side: &str) -> Result<Stats> {
    let stats = server.stats()?;
    if let Some(name) = stats.producers.first() {
        return retry(format!("the producer {name} is attached to the {side}"));
    }
    if let Some((name, _)) = stats.subscriptions.iter().find(|(_, subscription)| subscription.consumers > 0) {
        return retry(format!("the subscription {name} has a consumer on the {side}"));
    }
    if stats.open_transactions > 0 {
        return retry(format!("a transaction is open on the {side}, and hides the messages behind it"));
    }
    Ok(stats)
}

/// What [`finish`] has done.
#[derive(Clone, Debug)]
pub struct Moved {
    /// The state of the source that the target now has.
    pub snapshot: Snapshot,
    /// How many subscriptions were carried.
    pub subscriptions: usize,
    /// How many entries they are owed together.
    pub owed: usize,
    /// How many of those are batches that are acked in part.
    pub partial: usize,
    /// How many of them the target will not send, or only in part, because its acks were [kept](Surplus::Keep).
    pub forgone: usize,
    /// The subscriptions that only the target has. They are left as they are.
    pub extra: Vec<String>,
}

/// Copies the rest, moves the acks, and compares the two sides.
pub fn finish(
    source: &impl Server,
    target: &impl Server,
    leg: u32,
    tuning: Tuning,
    surplus: Surplus,
    report: &mut dyn FnMut(Copied),
) -> Result<Moved> {
    let snapshot = Snapshot::of(source)?;
    let mut extra = at_rest(target, "target")?.subscriptions;
    let present = Source { leg, life: snapshot.life };
    let chain = catch_up(source, target, present, snapshot.last, tuning, report)?;
    let mut debts = Vec::new();
    for (name, subscription) in &snapshot.subscriptions {
        if extra.remove(name).is_some_and(|there| there.properties != subscription.properties) {
            target.set_properties(name, &subscription.properties)?;
        }
        let cursor = Cursor::Durable { name, starts_at_end: false, properties: &subscription.properties };
        let owed = if subscription.backlog == 0 {
            Listing::new()
        } else {
            list(source, name, &mut source.attach(cursor)?)?
        };
        debts.push(Debt { name, cursor, owed });
    }
    extra.remove(BOOKMARK);
    let forgone = move_acks(&debts, &chain, present, target, surplus)?;
    let owed = || debts.iter().flat_map(|debt| debt.owed.values()).filter(|listed| listed.is_owed());
    let (partial, owed) = (owed().filter(|listed| listed.unacked != Bits::All).count(), owed().count());
    let subscriptions = debts.len();
    Ok(Moved { snapshot, subscriptions, owed, partial, forgone, extra: extra.into_keys().collect() })
}

/// What one subscription is owed on the source.
struct Debt<'a> {
    name: &'a str,
    cursor: Cursor<'a>,
    owed: Listing,
}

/// Acks, and compares what the target has saved, until nothing is left to ack. Returns how many entries are forgone.
fn move_acks(
    debts: &[Debt],
    chain: &Chain,
    present: Source,
    target: &impl Server,
    surplus: Surplus,
) -> Result<usize> {
    let mut unsettled: Vec<&Debt> = debts.iter().collect();
    // On Pulsar a reload takes several times as long, and most topics are caught up. If one is not after all, it gets the reload.
    if let Some(last) = chain.last
        && debts.iter().all(|debt| debt.owed.is_empty())
        && target.kind()? == Kind::Pulsar
    {
        for debt in debts {
            target.attach(debt.cursor)?;
            target.skip_durably(debt.name, last)?;
        }
        let saved = target.stats()?.subscriptions;
        unsettled.retain(|debt| saved.get(debt.name).is_none_or(|it| it.backlog > 0));
    }
    let (mut lacking, mut forgone_by) = ("", BTreeMap::new());
    for round in 0..ROUNDS_MAX {
        // What the first round finds may be acks of a process that was killed, which are not saved yet.
        let is_check = round > 0;
        if is_check && unsettled.iter().any(|debt| debt.owed.is_empty()) {
            let saved = target.stats()?.subscriptions;
            let is_clear = |name| saved.get(name).is_some_and(|it: &Subscription| it.backlog == 0);
            unsettled.retain(|debt| !(debt.owed.is_empty() && is_clear(debt.name)));
        }
        let (mut acked, mut must_save) = (Vec::new(), !is_check);
        for debt in unsettled {
            let mut consumer = target.attach(debt.cursor)?;
            if !is_check {
                floor_for(&debt.owed, chain, present, target)?
                    .map_or(Ok(()), |floor| consumer.ack_through(floor))?;
                if debt.owed.is_empty() {
                    acked.push(debt);
                    continue;
                }
            }
            let has = list(target, debt.name, &mut consumer)?;
            if has.last_key_value().is_some_and(|(&id, it)| Some(id) > chain.last && it.is_owed()) {
                return retry("something has published to the target meanwhile");
            }
            let Difference { acks, forgone } = difference(debt.name, &debt.owed, &has, surplus)?;
            forgone_by.insert(debt.name, forgone);
            consumer.ack(&acks)?;
            if !is_check || !acks.is_empty() {
                acked.push(debt);
            }
            must_save |= acks.iter().any(|(_, left)| left.is_none());
        }
        unsettled = acked;
        let Some(first) = unsettled.first() else { return Ok(forgone_by.values().sum()) };
        lacking = first.name;
        // A reload also makes Pulsar forget the acks inside batches, so those are made again afterwards.
        if must_save && target.kind()? == Kind::Pulsar && !planted(Bug::MigrationTrustsAckReceipts) {
            target.reload()?;
            unsettled = debts.iter().collect();
        }
    }
    refuse(format!(
        "the target does not keep all the acks of the subscription {lacking}, so messages would come again. On Apache \
         Pulsar, raise managedLedgerMaxUnackedRangesToPersist, and turn on acknowledgmentAtBatchIndexLevelEnabled"
    ))
}
