//! The one type for a host that a person has named. It ends up in certificates and in the URLs that clients are sent to,
//! where a stray space or port fails far from its cause.

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const NAME_BYTES_MAX: usize = 253;

/// A host's name or IP address, as it is written before a port: an IPv6 address has its brackets.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Host(String);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{text:?} is not a host's name or address: {reason}")]
pub struct BadHost {
    text: String,
    reason: &'static str,
}

impl Host {
    pub fn loopback() -> Self {
        Self("127.0.0.1".into())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Without brackets, as a certificate has it.
    pub fn bare(&self) -> &str {
        self.0.trim_matches(['[', ']'])
    }

    /// Whether only its own machine can call it.
    pub fn is_loopback(&self) -> bool {
        self.0 == "localhost" || self.bare().parse().is_ok_and(|address: IpAddr| address.is_loopback())
    }

    /// Reads `host` or `host:port`.
    pub fn with_port(text: &str) -> Result<(Self, Option<u16>), BadHost> {
        let text = tidy(text);
        match text.rsplit_once(':').filter(|(host, _)| !host.contains(':') || host.ends_with(']')) {
            Some((host, port)) => {
                let bad = BadHost { text: text.into(), reason: "its port must be a number up to 65535" };
                Ok((host.parse()?, Some(port.parse().or(Err(bad))?)))
            }
            None => Ok((text.parse()?, None)),
        }
    }
}

/// Reads the URL of a node's port, and gives it back without a final slash. Without a scheme it is taken for `http`.
pub fn node_url(text: &str) -> Result<String, BadHost> {
    let text = tidy(text);
    let (scheme, rest) = text.split_once("://").unwrap_or(("http", text));
    let scheme = scheme.to_ascii_lowercase();
    if !["http", "https"].contains(&scheme.as_str()) {
        return Err(BadHost { text: text.into(), reason: "this URL must begin with http:// or https://" });
    }
    let (authority, path) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
    // To call this address is to call one's own machine, so a node's `listen` will do there.
    let (host, port) = Host::with_port(&authority.replacen(
        "0.0.0.0:",
        "127.0.0.1:",
        authority.starts_with("0.0.0.0:").into(),
    ))?;
    let port = port.map(|port| format!(":{port}")).unwrap_or_default();
    Ok(format!("{scheme}://{host}{port}{}", path.trim_end_matches('/')))
}

/// Without the spaces, line ends and byte-order mark that come with a list or a file.
fn tidy(text: &str) -> &str {
    text.trim_matches(|letter: char| letter.is_whitespace() || letter == '\u{feff}')
}

impl FromStr for Host {
    type Err = BadHost;

    fn from_str(text: &str) -> Result<Self, BadHost> {
        let name = tidy(text);
        let bad = |reason| Err(BadHost { text: text.into(), reason });
        let bare = name.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')).unwrap_or(name);
        let labels = || name.strip_suffix('.').unwrap_or(name).split('.');
        let is_label = |label: &str| {
            (1..64).contains(&label.len())
                && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
        };
        match bare.parse::<IpAddr>() {
            Ok(address) if address.is_unspecified() => {
                bad("that is for listening; give one that others can call")
            }
            Ok(IpAddr::V4(_)) => Ok(Self(bare.into())),
            Ok(IpAddr::V6(_)) => Ok(Self(format!("[{bare}]"))),
            Err(_) if name.is_empty() => bad("it is empty"),
            Err(_) if name.contains("://") => bad("give it without the scheme and the port"),
            Err(_) if name.contains(char::is_whitespace) || name.contains([',', ';']) => {
                bad("it is several; a list has commas between its hosts")
            }
            Err(_) if name.contains(':') => bad("give it without the port"),
            Err(_) if name.len() > NAME_BYTES_MAX || !labels().all(is_label) => {
                bad("between its dots, a name has 1 to 63 ASCII letters, digits, hyphens and underscores")
            }
            Err(_)
                if name.contains('.')
                    && labels().all(|label| label.bytes().all(|byte| byte.is_ascii_digit())) =>
            {
                bad("an IPv4 address is four numbers up to 255, without leading zeros")
            }
            Err(_) => Ok(Self(name.into())),
        }
    }
}

impl TryFrom<String> for Host {
    type Error = BadHost;

    fn try_from(text: String) -> Result<Self, BadHost> {
        text.parse()
    }
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_is_tidied_or_refused_with_its_fault() {
        for (text, host) in
            [(" store1\r", "store1"), ("::1", "[::1]"), ("[::1]", "[::1]"), ("\u{feff}a_b.C-1.", "a_b.C-1.")]
        {
            assert_eq!(text.parse::<Host>().unwrap().as_str(), host);
        }
        for (text, fault) in [
            (" ", "empty"),
            ("host:7900", "port"),
            ("pulsar://host", "scheme"),
            ("meta1 store1", "commas"),
            ("0.0.0.0", "listening"),
            ("10.0.0.256", "IPv4"),
            ("../etc", "letters"),
            ("z\u{fc}rich", "ASCII"),
        ] {
            assert!(text.parse::<Host>().unwrap_err().reason.contains(fault), "{text}");
        }
    }

    #[test]
    fn the_url_of_a_node_has_a_scheme_and_a_sound_host() {
        for (text, url) in [
            (" HTTP://a:1/\r", "http://a:1"),
            ("a:1", "http://a:1"),
            ("https://[::1]:2/b/", "https://[::1]:2/b"),
        ] {
            assert_eq!(node_url(text).unwrap(), url);
        }
        assert!(
            ["pulsar://a:1", "http://a:1,b:1", "http://a:70000", "http://"]
                .iter()
                .all(|text| node_url(text).is_err())
        );
    }
}
