//! One subscription of the workload, as the command line describes it.

use std::ops::Range;
use std::str::FromStr;

use anyhow::{Context, Error, Result, bail, ensure};
use clap::ValueEnum;
use pulsar_client::Sharing;

#[derive(Clone, Debug, PartialEq)]
pub struct Subscription {
    pub name: String,
    pub sharing: Sharing,
    pub consumers: usize,
    pub receipts: bool,
    pub durable: bool,
    pub absence: Option<Absence>,
    /// The seconds in which the first consumer of each topic grants no permits.
    pub hang: Option<Range<u64>>,
}

/// A stretch of the run in which the consumers take nothing. They catch up afterwards.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Absence {
    /// The second at which they stop reading their sockets. `None`: they grant no permits from the outset.
    pub from: Option<u64>,
    pub until: u64,
}

impl Subscription {
    /// The reader that goes through every topic once more at the end.
    pub fn read_back() -> Self {
        Self { durable: false, ..Self::new("read-back", Sharing::Exclusive) }
    }

    fn new(name: &str, sharing: Sharing) -> Self {
        Self {
            name: name.to_owned(),
            sharing,
            consumers: 1,
            receipts: false,
            durable: true,
            absence: None,
            hang: None,
        }
    }

    /// Whether it follows the tail throughout, so that its latency means something.
    pub fn is_live(&self) -> bool {
        self.durable && self.absence.is_none()
    }

    fn set(&mut self, option: &str) -> Result<()> {
        match option.split_once('=') {
            None if option == "receipts" => self.receipts = true,
            Some(("consumers", count)) => self.consumers = count.parse()?,
            Some(("start", second)) => self.absence = Some(Absence { from: None, until: second.parse()? }),
            Some(("pause", range)) => {
                let Range { start, end } = seconds_of("pause", range)?;
                self.absence = Some(Absence { from: Some(start), until: end });
            }
            Some(("hang", range)) => self.hang = Some(seconds_of("hang", range)?),
            _ => bail!(
                "the options are receipts, consumers=N, start=SECOND, pause=FROM..UNTIL and hang=FROM..UNTIL"
            ),
        }
        Ok(())
    }
}

fn seconds_of(option: &str, range: &str) -> Result<Range<u64>> {
    let (from, until) = range.split_once("..").with_context(|| format!("write {option}=FROM..UNTIL"))?;
    let (from, until) = (from.parse()?, until.parse()?);
    ensure!(from < until, "a {option} must end after it begins");
    Ok(from..until)
}

impl FromStr for Subscription {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut parts = text.split(':');
        let name = parts.next().filter(|name| !name.is_empty()).context("write NAME:TYPE[:OPTION...]")?;
        let sharing = parts
            .next()
            .and_then(|sharing| Sharing::from_str(&sharing.replace('_', "-"), true).ok())
            .context("write NAME:TYPE, where TYPE is exclusive, failover, shared or key-shared")?;
        let mut subscription = Self::new(name, sharing);
        parts.try_for_each(|option| subscription.set(option))?;
        ensure!(subscription.consumers > 0, "a subscription needs a consumer");
        ensure!(
            subscription.consumers == 1 || sharing != Sharing::Exclusive,
            "an exclusive subscription has one consumer"
        );
        ensure!(
            subscription.hang.is_none() || subscription.absence.is_none(),
            "hang cannot be combined with start or pause"
        );
        Ok(subscription)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn options_are_read() {
        let parsed: Subscription = "audit:Key_Shared:receipts:consumers=3:pause=5..9".parse().unwrap();
        let absence = Some(Absence { from: Some(5), until: 9 });
        let plain = Subscription::new("audit", Sharing::KeyShared);
        assert_eq!(parsed, Subscription { consumers: 3, receipts: true, absence, ..plain });
    }

    #[test]
    fn nonsense_is_refused() {
        for text in [
            "",
            "a",
            "a:b",
            "a:shared:loud",
            "a:shared:pause=9..5",
            "a:exclusive:consumers=2",
            "a:shared:hang=1..2:start=3",
        ] {
            assert!(text.parse::<Subscription>().is_err(), "{text}");
        }
    }
}
