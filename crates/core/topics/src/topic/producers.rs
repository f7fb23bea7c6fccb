//! A topic's producers: their names, and who may publish. That is many at once, one alone, or nobody any more.

use ledger::Time;
use message::{Body, Metadata};
use records::TopicName;

use super::obstacle::Obstacle;
use super::uploads::Uploads;
use crate::api::{Access, Address, ClientId, ProducerOptions, Refusal, RefusalKind};
use crate::deduplication::{NameId, Names, Rule, Verdict};
use crate::shared::{Policies, Shared};

/// Whether a topic takes messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Intake {
    #[default]
    Open,
    /// It is terminated and refuses producers, but their last entries may not be confirmed yet.
    Closing,
    /// The chain has all that it will ever have.
    Closed,
}

/// What a topic knows of those who publish to it.
#[derive(Debug, Default)]
pub struct Producers {
    /// Who is attached under each name, and what is stored under it.
    pub names: Names,
    /// What the topic's policies call a duplicate, as of the last [review](Self::review_rule).
    rule: Rule,
    /// The edition of the policies at that review.
    rule_edition: u64,
    /// Boxed, since most topics never have a chunk.
    pub uploads: Option<Box<Uploads>>,
    pub intake: Intake,
    /// How many are attached. The names of those that have left can be far more.
    count: usize,
    /// It rises whenever a new producer gets exclusive access.
    pub exclusive_epoch: Option<u64>,
    exclusive: Option<Address>,
    /// Until when the exclusive access of a producer that was paused and sent away is kept for its return.
    kept_until: Time,
}

/// What it takes for a producer to get the access that it asks for.
pub enum AccessGrant {
    /// Nothing.
    Free,
    /// The topic's other producers must be evicted.
    ByForce,
}

impl Producers {
    /// What the topic calls a duplicate.
    #[inline]
    pub fn rule(&self) -> Rule {
        self.rule
    }

    /// How many are attached.
    #[inline]
    pub fn count(&self) -> usize {
        self.count
    }

    /// Counts a producer that has taken a name, and has been given its attachment.
    pub fn note_attached(&mut self) {
        self.count += 1;
    }

    /// Whether the policies have changed since the rule was last reviewed.
    #[inline]
    pub fn is_rule_stale(&self, policies: &Policies) -> bool {
        self.rule_edition != policies.edition()
    }

    /// Takes the rule that the policies of its `topic` now ask for.
    pub fn review_rule(&mut self, topic: &TopicName, policies: &Policies) {
        (self.rule, self.rule_edition) = (policies.rule_of(topic), policies.edition());
    }

    /// Judges a send by the rule, which must not be stale.
    #[inline]
    pub fn judge(
        &mut self,
        name: NameId,
        client: ClientId,
        metadata: &Metadata,
        body: &Body,
        shared: &mut Shared,
    ) -> Verdict {
        if self.rule == Rule::BytesOrNumber {
            self.names.keep_count(name, metadata, || shared.connections.client(client).counting());
        }
        if let Some(stamp) = self.names.accept_flat(name, metadata, body, &shared.tuning) {
            shared.stats.flat_publishes += u64::from(metadata.message_count());
            return Verdict::New(stamp);
        }
        self.names.judge(name, metadata, body, self.rule, &shared.tuning)
    }

    /// The refusals that hold whoever else is attached.
    pub fn check_intake(&self, options: &ProducerOptions) -> Result<(), Refusal> {
        if self.intake != Intake::Open {
            return Err(RefusalKind::Terminated.because("this topic has been terminated"));
        }
        let is_superseded =
            options.exclusive_epoch.is_some() && options.exclusive_epoch < self.exclusive_epoch;
        if is_superseded && options.access != Access::Shared {
            return Err(RefusalKind::Fenced.because("another producer has had exclusive access since"));
        }
        Ok(())
    }

    /// If this producer has exclusive access, nobody else gets the topic before `time`, except by force.
    pub fn keep_place(&mut self, producer: Address, time: Time) {
        if self.exclusive == Some(producer) {
            self.kept_until = time;
        }
    }

    /// Makes a producer wait while the topic is kept for another, unless it comes by force.
    pub fn check_kept_place(&self, options: &ProducerOptions, now: Time) -> Result<AccessGrant, Obstacle> {
        let is_returning =
            options.access != Access::Shared && options.exclusive_epoch == self.exclusive_epoch;
        match options.access {
            _ if now >= self.kept_until || is_returning => Ok(AccessGrant::Free),
            Access::ExclusiveWithFencing => Ok(AccessGrant::ByForce),
            Access::WaitForExclusive => Err(Obstacle::Queued),
            // With no rival to answer a ping, it is not refused but tried again.
            Access::Shared | Access::Exclusive => {
                let refusal =
                    RefusalKind::TryAgain.because("this topic's exclusive producer is reconnecting");
                Err(Obstacle::Rivals(Vec::new(), refusal))
            }
        }
    }

    /// Whether the producers that are attached leave room for one with this access.
    pub fn check_access(&self, access: Access) -> Result<AccessGrant, Obstacle> {
        let mut others = self.names.attached().map(|(other, _)| other.client).peekable();
        match (access, self.exclusive) {
            (Access::Shared, None) => Ok(AccessGrant::Free),
            (Access::Shared, Some(other)) => {
                let refusal =
                    RefusalKind::ProducerBusy.because("another producer has exclusive access to this topic");
                Err(Obstacle::Rivals(vec![other.client], refusal))
            }
            _ if others.peek().is_none() => Ok(AccessGrant::Free),
            (Access::ExclusiveWithFencing, _) => Ok(AccessGrant::ByForce),
            (Access::WaitForExclusive, _) => Err(Obstacle::Queued),
            (Access::Exclusive, _) => Err(Obstacle::Rivals(
                others.collect(),
                RefusalKind::Fenced.because("this topic has other producers"),
            )),
        }
    }

    /// The producers that would have to leave for this one to be let in.
    pub fn in_the_way_of(&self, options: &ProducerOptions, subject: &str) -> Vec<Address> {
        if options.access != Access::Shared {
            return self.names.attached().map(|(other, _)| other).collect();
        }
        let name = options.name.as_deref().and_then(|text| self.names.get(self.names.find(text, subject)?));
        self.exclusive.or(name.and_then(|name| name.producer())).into_iter().collect()
    }

    /// Gives a producer exclusive access, at the epoch that it had before or at a new one, which is returned.
    pub fn grant_exclusive(&mut self, producer: Address, former_epoch: Option<u64>) -> u64 {
        let next_epoch = self.exclusive_epoch.map_or(0, |epoch| epoch.saturating_add(1));
        self.exclusive = Some(producer);
        self.kept_until = Time::default();
        *self.exclusive_epoch.insert(former_epoch.unwrap_or(next_epoch))
    }

    /// The epoch of this producer's exclusive access, if it has that.
    pub fn epoch_of(&self, producer: Address) -> Option<u64> {
        self.exclusive_epoch.filter(|_| self.exclusive == Some(producer))
    }

    /// Lets a producer go. Its name is remembered if it may have something to resend.
    pub fn remove(&mut self, producer: Address, name: NameId, topic: &TopicName, shared: &mut Shared) {
        // If Pulsar's rule has just been turned on, the name's number must stay.
        self.rule = shared.policies.rule_of(topic);
        self.count = self.count.checked_sub(1).expect("a producer that leaves was counted");
        self.names.release(name, self.rule, &shared.connections);
        self.exclusive.take_if(|exclusive| *exclusive == producer);
        shared.stats.producers -= 1;
    }
}
