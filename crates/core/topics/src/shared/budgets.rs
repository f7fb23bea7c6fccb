//! The memory that clients can make a lane keep, shared among namespaces by the rule of the crate `budget`.
//!
//! What grows because somebody is slow is in one budget, and what new demand is measured against is in the other. So
//! no backlog, however long, can be the reason for a refusal.

use budget::{Account, Budget, Charge, Limit, LimitCounts, LogRate};
use ledger::Time;
use records::TopicName;

use super::effort::Effort;
use crate::api::{Refusal, RefusalKind};
use crate::settings::BudgetTuning;

/// What is used of a lane's budgets, and how often its limits were hit.
#[derive(Clone, Copy, Debug, Default)]
pub struct BudgetStats {
    /// Of [`BudgetTuning::fixed_bytes`].
    pub fixed_bytes: usize,
    /// Of [`BudgetTuning::elastic_bytes`].
    pub elastic_bytes: usize,
    /// Since the lane started.
    pub limits_hit: LimitCounts,
}

/// Who asks for memory that stays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Demand {
    /// Something that did not exist before. It must fit in the namespace's share.
    New,
    /// A client that may be returning, such as a reader. It is believed unless the namespace is overdrawn.
    Claimed,
    /// The first consumer of a subscription that exists, or the producer of a name that was in use when its namespace
    /// became overdrawn. There are no more of those than subscriptions and names.
    Owed,
}

impl Demand {
    fn is_granted(self, account: &Account, bytes: usize) -> bool {
        match self {
            Self::New => account.admits(bytes),
            Self::Claimed => !account.is_overdrawn(),
            Self::Owed => true,
        }
    }
}

/// A lane's budgets, each with an account for every namespace.
#[derive(Debug)]
pub struct Budgets {
    pub(crate) fixed: Budget,
    /// Counts again what readers' places take of `fixed`. They outlast their clients by hours, and may have only half.
    places: Budget,
    /// These are one budget, the elastic one. A namespace has a share for each, so that its consumers'
    /// prefetch, which takes all that it is given, leaves room for their acks and their attaches.
    pub(crate) loans: Budget,
    pub(crate) gaps: Budget,
    pub(crate) waiting: Budget,
    /// It lasts for minutes, so it must not count against the attaches that wait.
    pub(crate) relayed_requests: Budget,
    /// What transactions keep in a namespace's topics, and what a subject's keep in their coordinators.
    pub(crate) transactions: Budget,
    /// Each subject's calls to coordinators that are under way.
    pub calls: Budget,
    /// The messages that are on their way from a namespace's devices, and those on their way to them. The acks that free
    /// the second may be behind a publish, so no publish waits for that.
    devices: Budget,
    to_devices: Budget,
    /// Whether an entry waits for room in that.
    pub are_devices_held_back: bool,
    pub(crate) effort: Effort,
    pub(crate) limits_hit: LimitCounts,
    /// For every line that a client can cause.
    pub log_rate: LogRate,
}

impl Budgets {
    pub(crate) fn new(tuning: &BudgetTuning) -> Self {
        let elastic = Budget::new(tuning.elastic_bytes);
        Self {
            fixed: Budget::new(tuning.fixed_bytes),
            places: Budget::new(tuning.fixed_bytes / 2),
            loans: elastic.with_new_accounts(),
            gaps: elastic.with_new_accounts(),
            relayed_requests: elastic.with_new_accounts(),
            transactions: elastic.with_new_accounts(),
            calls: elastic.with_new_accounts(),
            devices: elastic.with_new_accounts(),
            to_devices: elastic.with_new_accounts(),
            are_devices_held_back: false,
            waiting: elastic,
            effort: Effort::new(tuning.steps_per_turn),
            limits_hit: LimitCounts::default(),
            log_rate: LogRate::default(),
        }
    }

    /// For the metrics.
    pub fn stats(&self) -> BudgetStats {
        BudgetStats {
            fixed_bytes: self.fixed.used(),
            elastic_bytes: self.loans.used(),
            limits_hit: self.limits_hit,
        }
    }

    /// Charges for a request that has to wait. That is owed, since it is the broker that is not ready.
    pub fn charge_waiting(&mut self, namespace: &str, bytes: usize) -> Result<Charge, Refusal> {
        let account = self.waiting.account(namespace);
        if account.is_overdrawn() {
            return Err(
                self.out_of_memory(&format!("too many requests of {namespace} are waiting here; try again"))
            );
        }
        Ok(account.charge(bytes))
    }

    /// A namespace's accounts for what its devices keep, and for their messages that are on the way.
    pub fn device_accounts(&mut self, namespace: &str) -> [Account; 2] {
        [self.fixed.account(namespace), self.devices.account(namespace)]
    }

    /// A namespace's account for the messages that are on their way to its devices.
    pub fn delivery_account(&mut self, namespace: &str) -> Account {
        self.to_devices.account(namespace)
    }

    /// Whether an entry of this size may set out for one of them. Large ones stop first: each must fit, unless the
    /// account is all but empty.
    pub(crate) fn admit_delivery(&mut self, namespace: &str, bytes: usize) -> bool {
        const LARGE_BYTES: usize = 256 << 10;
        let account = self.delivery_account(namespace);
        let has_room = if bytes > LARGE_BYTES {
            account.room() > bytes.min(8 * account.held())
        } else {
            !account.is_overdrawn()
        };
        if !has_room {
            self.limits_hit.count(Limit::Memory);
            self.are_devices_held_back = true;
        }
        has_room
    }

    /// Whether a namespace may keep `bytes` more.
    pub(crate) fn admit(&mut self, namespace: &str, bytes: usize, demand: Demand) -> Result<(), Refusal> {
        if demand.is_granted(&self.fixed.account(namespace), bytes) {
            return Ok(());
        }
        Err(self.out_of_memory(&format!(
            "the topics, subscriptions, producers and consumers of {namespace} have used up its share of this \
             broker's memory; remove some, add brokers"
        )))
    }

    /// Whether a namespace may have one more place, of `bytes`. None is ever given up for another.
    pub(crate) fn admit_place(
        &mut self,
        namespace: &str,
        bytes: usize,
        demand: Demand,
    ) -> Result<(), Refusal> {
        if demand.is_granted(&self.places.account(namespace), bytes) {
            return Ok(());
        }
        Err(self.out_of_memory(&format!(
            "the readers of {namespace}, with those that have left without closing, have used up their share of this \
             broker's memory; close readers before their programs end, add brokers"
        )))
    }

    /// Whether a transaction may keep more in a namespace's topics.
    pub(crate) fn admit_to_transaction(&mut self, namespace: &str) -> Result<(), Refusal> {
        if !self.transactions.account(namespace).is_overdrawn() {
            return Ok(());
        }
        Err(self.out_of_memory(&format!(
            "the open transactions and the aborted messages of {namespace} have used up their share of this \
             broker's memory; end transactions sooner, set a retention"
        )))
    }

    /// Charges for a place, whether or not there is room.
    pub(crate) fn charge_place(&mut self, namespace: &str, bytes: usize) -> [Charge; 2] {
        [&mut self.fixed, &mut self.places].map(|budget| budget.account(namespace).charge(bytes))
    }

    /// Others may leave at any moment, so it is worth trying again.
    pub(crate) fn out_of_memory(&mut self, reason: &str) -> Refusal {
        self.limits_hit.count(Limit::Memory);
        RefusalKind::TryAgain.because(format!("{reason}, or raise the brokers' {}", Limit::Memory))
    }

    /// Whether an attach to this topic may be carried out `now`, or its namespace has had its steps.
    pub fn has_steps_for(&mut self, topic: &TopicName, now: Time) -> bool {
        let has_steps = self.effort.left(|| topic.namespace(), now) > 0;
        if !has_steps {
            self.limits_hit.count(Limit::StepsPerTurn);
        }
        has_steps
    }

    /// Counts that a fixed limit was hit, and returns a message that names it.
    pub(crate) fn refusal(&mut self, limit: Limit, reason: &str) -> String {
        self.limits_hit.count(limit);
        format!("{reason} (this is the limit {limit})")
    }
}
