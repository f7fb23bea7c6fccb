//! Holding a topic's clients to the numbers that an operator has set. Those that are attached already stay.
//!
//! Those in the way count as rivals, so a client whose old connection is dead does not keep itself out.

use records::Caps;

use super::{Obstacle, Topic};
use crate::api::{ClientId, Refusal, RefusalKind};
use crate::shared::Policies;

impl Topic {
    pub fn check_producer_cap(&self, newcomer: ClientId, policies: &Policies) -> Result<(), Obstacle> {
        if !Caps::is_reached(policies.caps_of(&self.name).producers, || self.producers.count()) {
            return Ok(());
        }
        let rivals = || self.producers.names.attached().map(|(address, _)| address.client);
        // Devices count as one producer, with their wills.
        let of_devices = rivals().chain([newcomer]).filter(|&client| client == ClientId::DEVICES).count();
        if !Caps::is_reached(policies.caps_of(&self.name).producers, || {
            self.producers.count() - of_devices.saturating_sub(1)
        }) {
            return Ok(());
        }
        let reason = format!("{} has as many producers as `maxProducers` allows", self.name);
        Err(in_the_way(rivals(), RefusalKind::ProducerBusy.because(reason)))
    }

    pub fn check_consumer_caps(&self, subscription: &str, policies: &Policies) -> Result<(), Obstacle> {
        let caps = policies.caps_of(&self.name);
        if let Some(consumers) = self.subscriptions.named(subscription).map(|it| &it.consumers)
            && Caps::is_reached(caps.consumers_per_subscription, || consumers.len())
        {
            let rivals = consumers.iter().map(|consumer| consumer.address.client);
            let reason =
                format!("{subscription} has as many consumers as `maxConsumersPerSubscription` allows");
            return Err(in_the_way(rivals, RefusalKind::ConsumerBusy.because(reason)));
        }
        let all = || self.subscriptions.iter().map(|it| &it.consumers);
        if Caps::is_reached(caps.consumers, || all().map(|consumers| consumers.len()).sum()) {
            let rivals = all().flat_map(|consumers| consumers.iter()).map(|consumer| consumer.address.client);
            let reason = format!("{} has as many consumers and readers as `maxConsumers` allows", self.name);
            return Err(in_the_way(rivals, RefusalKind::ConsumerBusy.because(reason)));
        }
        Ok(())
    }

    pub(super) fn check_subscription_cap(&self, policies: &Policies) -> Result<(), Refusal> {
        if !Caps::is_reached(policies.caps_of(&self.name).subscriptions, || self.subscriptions.len()) {
            return Ok(());
        }
        let reason = format!(
            "{} has as many subscriptions and readers as `maxSubscriptionsPerTopic` allows",
            self.name
        );
        Err(RefusalKind::NotAllowed.because(reason))
    }
}

fn in_the_way(rivals: impl Iterator<Item = ClientId>, refusal: Refusal) -> Obstacle {
    let mut rivals: Vec<_> = rivals.collect();
    rivals.sort_unstable();
    rivals.dedup();
    Obstacle::Crowd(rivals, refusal)
}
