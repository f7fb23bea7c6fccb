//! The memory that clients can make a lane keep, shared among namespaces.
//!
//! There are several budgets and not one, because each is how a namespace gets out of trouble with the next: to
//! ack what its subscriptions hold, a consumer must be able to attach, and to attach it must be able to wait.
//! Crate `budget` has the rule by which each is shared.

use budget::{Budget, Charge, Limit, LimitCounts, LogRate};
use ledger::Time;
use records::TopicName;

use super::effort::Effort;
use crate::api::{Refusal, RefusalKind};
use crate::settings::BudgetTuning;

/// What is used of a lane's budgets, and how often its limits were hit.
#[derive(Clone, Copy, Debug, Default)]
pub struct BudgetStats {
    /// Of [`BudgetTuning::waiting_bytes`].
    pub waiting_bytes: usize,
    /// Of [`BudgetTuning::attachment_bytes`].
    pub attachment_bytes: usize,
    /// Of [`BudgetTuning::subscription_bytes`].
    pub subscription_bytes: usize,
    /// Since the lane started.
    pub limits_hit: LimitCounts,
}

/// A lane's budgets, each with an account for every namespace.
#[derive(Debug)]
pub struct Budgets {
    /// For what stays until a client removes it.
    pub fixed: Budget,
    /// For what is on its way, and can wait.
    pub elastic: Budget,
    pub(crate) waiting: Budget,
    pub(crate) attachments: Budget,
    pub(crate) subscriptions: Budget,
    pub(crate) topics: Budget,
    pub(crate) effort: Effort,
    pub(crate) limits_hit: LimitCounts,
    /// For every line that a client can cause.
    pub log_rate: LogRate,
}

impl Budgets {
    pub(crate) fn new(tuning: &BudgetTuning) -> Self {
        Self {
            fixed: Budget::new(tuning.fixed_bytes),
            elastic: Budget::new(tuning.elastic_bytes),
            waiting: Budget::new(tuning.waiting_bytes),
            attachments: Budget::new(tuning.attachment_bytes),
            subscriptions: Budget::new(tuning.subscription_bytes),
            topics: Budget::new(tuning.topic_bytes),
            effort: Effort::new(tuning.steps_per_turn),
            limits_hit: LimitCounts::default(),
            log_rate: LogRate::default(),
        }
    }

    /// For the metrics.
    pub fn stats(&self) -> BudgetStats {
        BudgetStats {
            waiting_bytes: self.waiting.used(),
            attachment_bytes: self.attachments.used(),
            subscription_bytes: self.subscriptions.used(),
            limits_hit: self.limits_hit,
        }
    }

    /// Charges for a request that has to wait.
    pub fn charge_waiting(&mut self, namespace: &str, bytes: usize) -> Result<Charge, Refusal> {
        self.waiting.account(namespace).try_charge(bytes).ok_or_else(|| {
            let reason = format!("too many requests of {namespace} are waiting here; try again");
            RefusalKind::TryAgain.because(self.refusal(Limit::WaitingBytes, &reason))
        })
    }

    /// Charges for a producer or a consumer.
    pub(crate) fn charge_attachment(&mut self, namespace: &str, bytes: usize) -> Result<Charge, Refusal> {
        self.attachments.account(namespace).try_charge(bytes).ok_or_else(|| {
            let reason =
                format!("{namespace} has too many producers and consumers on this broker; close some");
            RefusalKind::TryAgain.because(self.refusal(Limit::AttachmentBytes, &reason))
        })
    }

    /// Whether a namespace's subscriptions may take this much more. The error is what to tell whoever asked.
    pub(crate) fn check_subscription_memory(&mut self, namespace: &str, bytes: usize) -> Result<(), String> {
        if self.subscriptions.account(namespace).admits(bytes) {
            return Ok(());
        }
        let reason = format!(
            "the subscriptions of {namespace} have used up its share of this broker's memory; delete some, \
             acknowledge their oldest messages"
        );
        Err(self.refusal(Limit::SubscriptionBytes, &reason))
    }

    /// Whether an attach to this topic may be carried out `now`, or its namespace has had its steps.
    pub fn has_steps_for(&mut self, topic: &TopicName, now: Time) -> bool {
        let has_steps = self.effort.left(|| topic.namespace(), now) > 0;
        if !has_steps {
            self.limits_hit.count(Limit::StepsPerTurn);
        }
        has_steps
    }

    /// Counts that `limit` was hit, and returns a message that names its setting.
    pub(crate) fn refusal(&mut self, limit: Limit, reason: &str) -> String {
        self.limits_hit.count(limit);
        format!("{reason}, or raise the brokers' {limit}")
    }
}
