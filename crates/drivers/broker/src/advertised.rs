//! The address that a broker gives out, which address translation can make differ from the one that it listens on.

use std::num::NonZeroU16;

use serde::Deserialize;
use transport::{BadHost, Host};

/// `HOST` or `HOST:PORT`.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct Advertised {
    pub host: Host,
    pub port: Option<NonZeroU16>,
}

#[derive(Debug, thiserror::Error)]
pub enum BadAddress {
    #[error(transparent)]
    Host(#[from] BadHost),
    #[error("nobody can call port 0; leave the port out to give out that of `listen`")]
    PortZero,
}

impl TryFrom<String> for Advertised {
    type Error = BadAddress;

    fn try_from(text: String) -> Result<Self, BadAddress> {
        // A URL's scheme would otherwise be taken for a host, and blamed for its port.
        let (host, port) = if text.contains("://") { (text.parse()?, None) } else { Host::with_port(&text)? };
        let port = port.map(|port| NonZeroU16::new(port).ok_or(BadAddress::PortZero)).transpose()?;
        Ok(Self { host, port })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_is_optional_and_is_not_confused_with_part_of_an_address() {
        let parse = |text: &str| {
            let parsed = Advertised::try_from(text.to_owned()).ok()?;
            Some((parsed.host.to_string(), parsed.port.map_or(0, u16::from)))
        };
        for (text, host, port) in
            [("a", "a", 0), (" a:7\r", "a", 7), ("::1", "[::1]", 0), ("[::1]:7", "[::1]", 7)]
        {
            assert_eq!(parse(text), Some((host.into(), port)));
        }
        for text in ["", ":7", "a:", "a:0", "a:70000", "0.0.0.0:7", "pulsar://a:7"] {
            assert_eq!(parse(text), None, "{text}");
        }
    }
}
