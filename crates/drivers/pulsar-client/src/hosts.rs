//! The hosts of a service URL, which are asked for lookups in rotation.

use anyhow::{Context, Result, ensure};
use transport::Host;

use crate::clock::{Nanos, SECOND};

const SCHEME: &str = "pulsar://";
const TLS_SCHEME: &str = "pulsar+ssl://";
const DEFAULT_PORT: u16 = 6650;
/// How long a host that has failed is passed over, as long as another has not.
const QUARANTINE: Nanos = 5 * SECOND;

pub struct Hosts {
    /// Each address, and until when to avoid it.
    hosts: Vec<(String, Nanos)>,
    current: usize,
}

impl Hosts {
    pub fn parse(service_url: &str) -> Result<Self> {
        let service_url = service_url.trim();
        let advice = || format!("{service_url:?} is not a service URL; write {SCHEME}host:port,host:port");
        let is_secured = transport::credentials::installed().is_some();
        ensure!(
            service_url.starts_with(TLS_SCHEME) == is_secured,
            "a {TLS_SCHEME} URL needs LEDGERLINE_CREDENTIALS to name a folder of credentials, and any other needs it unset"
        );
        let hosts = service_url
            .strip_prefix(if is_secured { TLS_SCHEME } else { SCHEME })
            .with_context(advice)?
            .split(',');
        let checked = |text: &str| {
            let (host, port) = Host::with_port(text.trim().trim_end_matches('/')).with_context(advice)?;
            Ok((format!("{host}:{}", port.unwrap_or(DEFAULT_PORT)), 0))
        };
        let hosts =
            hosts.map(|text| checked(text.trim().trim_start_matches(SCHEME))).collect::<Result<Vec<_>>>()?;
        Ok(Self { current: rand::random_range(0..hosts.len()), hosts })
    }

    pub fn next(&mut self, now: Nanos) -> &str {
        let count = self.hosts.len();
        let mut order = (1..=count).map(|step| (self.current + step) % count);
        self.current = order.find(|&index| self.hosts[index].1 <= now).unwrap_or((self.current + 1) % count);
        &self.hosts[self.current].0
    }

    pub fn addresses(&self) -> impl Iterator<Item = &str> {
        self.hosts.iter().map(|(address, _)| address.as_str())
    }

    pub fn avoid(&mut self, address: &str, now: Nanos) {
        for (_, until) in self.hosts.iter_mut().filter(|(host, _)| host == address) {
            *until = now + QUARANTINE;
        }
    }
}

/// The `host:port` of one broker's URL.
pub fn address(url: &str) -> String {
    let host = url.trim_start_matches(SCHEME).trim_end_matches('/');
    if host.contains(':') && !host.ends_with(']') {
        host.to_owned()
    } else {
        format!("{host}:{DEFAULT_PORT}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_host_is_passed_over_until_all_have_failed() {
        let mut hosts = Hosts::parse("pulsar://a:1,b/").unwrap();
        hosts.avoid("a:1", 0);
        assert!((0..3).all(|_| hosts.next(1) == "b:6650"));
        hosts.avoid("b:6650", 0);
        assert_eq!(hosts.next(1), "a:1");
        assert!(Hosts::parse("http://a:1").is_err() && Hosts::parse("pulsar://").is_err());
    }
}
