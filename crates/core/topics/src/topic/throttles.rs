//! Holding a topic to the rates that an operator has set.
//!
//! An entry is never split, so it goes whole if anything is allowed at all, and what it overdraws is made up by waiting.
//! What is not used is saved up for one period.

use std::collections::BTreeMap;

use ledger::Time;
use records::{Caps, RateCap};

use crate::stored::SubscriptionId;

const MICROS_PER_SECOND: i128 = 1_000_000;

/// What a topic has used of its rates. Only a topic that has any has this.
#[derive(Debug)]
pub struct Throttles {
    publishes: Option<Throttle>,
    deliveries: Option<Throttle>,
    subscription_rate: Option<RateCap>,
    subscriptions: BTreeMap<SubscriptionId, Throttle>,
}

/// So much may be delivered now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Allowance {
    pub messages: u64,
    pub bytes: u64,
}

impl Throttles {
    /// Keeps what has been used of each rate that is unchanged.
    pub fn review(before: Option<Box<Self>>, caps: Caps) -> Option<Box<Self>> {
        let [publish, dispatch, subscription_rate] =
            [caps.publish_rate, caps.dispatch_rate, caps.subscription_dispatch_rate]
                .map(|rate| rate.filter(RateCap::limits_anything));
        publish.or(dispatch).or(subscription_rate)?;
        let (publishes, deliveries, mut subscriptions) =
            before.map(|it| (it.publishes, it.deliveries, it.subscriptions)).unwrap_or_default();
        let kept = |before: Option<Throttle>, rate: Option<RateCap>| {
            rate.map(|rate| before.filter(|it| it.rate == rate).unwrap_or(Throttle::new(rate)))
        };
        subscriptions.retain(|_, it| Some(it.rate) == subscription_rate);
        let (publishes, deliveries) = (kept(publishes, publish), kept(deliveries, dispatch));
        Some(Box::new(Self { publishes, deliveries, subscription_rate, subscriptions }))
    }

    /// Returns until when its producer must then wait, if it must.
    pub fn count_publish(&mut self, messages: u64, bytes: u64, now: Time) -> Option<Time> {
        self.publishes.as_mut()?.count(messages, bytes, now);
        self.next_publish(now)
    }

    /// When the rate allows a publish again, unless it does now.
    pub fn next_publish(&mut self, now: Time) -> Option<Time> {
        self.publishes.as_mut()?.allowance(now).err()
    }

    /// The error is when a subscription may be sent anything again.
    pub fn allowance(&mut self, id: SubscriptionId, now: Time) -> Result<Allowance, Time> {
        self.of_deliveries(id).try_fold(
            Allowance { messages: u64::MAX, bytes: u64::MAX },
            |least, throttle| {
                let Allowance { messages, bytes } = throttle.allowance(now)?;
                Ok(Allowance { messages: messages.min(least.messages), bytes: bytes.min(least.bytes) })
            },
        )
    }

    pub fn count_deliveries(&mut self, id: SubscriptionId, messages: u64, bytes: u64, now: Time) {
        self.of_deliveries(id).for_each(|throttle| throttle.count(messages, bytes, now));
    }

    pub fn forget(&mut self, id: SubscriptionId) {
        self.subscriptions.remove(&id);
    }

    fn of_deliveries(&mut self, id: SubscriptionId) -> impl Iterator<Item = &mut Throttle> {
        let own =
            self.subscription_rate.map(|rate| self.subscriptions.entry(id).or_insert(Throttle::new(rate)));
        self.deliveries.as_mut().into_iter().chain(own)
    }
}

#[derive(Clone, Copy, Debug)]
struct Throttle {
    rate: RateCap,
    /// The messages and the bytes that are allowed, each times the period's microseconds, so that nothing is rounded.
    credits: [i128; 2],
    credited_at: Option<Time>,
}

impl Throttle {
    fn new(rate: RateCap) -> Self {
        Self { rate, credits: [0; 2], credited_at: None }
    }

    fn period(&self) -> i128 {
        i128::from(self.rate.seconds.get()) * MICROS_PER_SECOND
    }

    /// The credits that have a limit, brought up to date, each with its place and its amount in a period.
    fn limited(&mut self, now: Time) -> impl Iterator<Item = (usize, &mut i128, i128)> {
        let period = self.period();
        let elapsed =
            self.credited_at.replace(now).map_or(period, |then| now.0.saturating_sub(then.0).into());
        let amounts = [self.rate.messages, self.rate.bytes].map(i128::from);
        for (credit, amount) in self.credits.iter_mut().zip(amounts) {
            *credit = credit.saturating_add(amount.saturating_mul(elapsed)).min(amount * period);
        }
        let all = self.credits.iter_mut().zip(amounts).enumerate();
        all.filter_map(|(place, (credit, amount))| (amount > 0).then_some((place, credit, amount)))
    }

    fn count(&mut self, messages: u64, bytes: u64, now: Time) {
        let period = self.period();
        for (place, credit, _) in self.limited(now) {
            *credit -= i128::from([messages, bytes][place]) * period;
        }
    }

    fn allowance(&mut self, now: Time) -> Result<Allowance, Time> {
        let (period, mut allowed, mut wait) = (self.period(), [u64::MAX; 2], 0);
        for (place, credit, amount) in self.limited(now) {
            allowed[place] = u64::try_from(*credit / period).unwrap_or(0);
            wait = wait.max((period - *credit + amount - 1) / amount);
        }
        match allowed {
            [0, _] | [_, 0] => Err(Time(now.0.saturating_add(u64::try_from(wait).unwrap_or(u64::MAX)))),
            [messages, bytes] => Ok(Allowance { messages, bytes }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rate(messages: i64, bytes: i64, seconds: u32) -> RateCap {
        RateCap { messages, bytes, seconds: seconds.try_into().unwrap() }
    }

    #[test]
    fn a_greedy_sender_gets_one_period_at_once_and_then_the_rate_whatever_its_batches() {
        for (rate, batch, expected) in [
            (rate(100, -1, 1), 1, 6_100),
            (rate(100, 0, 1), 1_000, 7_000),
            (rate(1_000, 500, 1), 1, 3_050),
            (rate(10, -1, 30), 1, 30),
            (rate(3_000_000, -1, 1), 3_000, 183_000_000),
        ] {
            let (mut throttle, mut now, mut sent) = (Throttle::new(rate), Time(0), 0_u64);
            while now <= Time(60_000_000) {
                match throttle.allowance(now) {
                    Ok(_) => {
                        throttle.count(batch, 10 * batch, now);
                        sent += batch;
                    }
                    Err(later) => now = Some(later).filter(|&later| later > now).expect("it must not spin"),
                }
            }
            assert!(sent.abs_diff(expected) <= batch, "{rate:?}: {sent}");
        }
    }

    #[test]
    fn the_largest_rates_do_not_overflow() {
        let mut throttle = Throttle::new(rate(i64::MAX, i64::MIN, u32::MAX));
        throttle.count(1 << 32, 1 << 32, Time(0));
        assert!(throttle.allowance(Time(1 << 60)).is_ok());
    }

    #[test]
    fn a_review_forgives_no_debt_unless_the_rate_has_changed() {
        let caps = |messages| Caps { publish_rate: Some(rate(messages, -1, 1)), ..Caps::UNSET };
        let mut throttles = Throttles::review(None, caps(10)).unwrap();
        assert!(throttles.count_publish(50, 0, Time(0)).is_some());
        throttles = Throttles::review(Some(throttles), caps(10)).unwrap();
        assert!(throttles.count_publish(1, 0, Time(0)).is_some());
        throttles = Throttles::review(Some(throttles), caps(20)).unwrap();
        assert!(throttles.count_publish(1, 0, Time(0)).is_none());
        assert!(Throttles::review(Some(throttles), caps(-1)).is_none());
    }
}
