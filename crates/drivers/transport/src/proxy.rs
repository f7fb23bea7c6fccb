//! The header of the PROXY protocol, with which a proxy names the client whose connection it passes on.
//!
//! Only a listed proxy's header is read, and it may leave the header out, so that brokers and proxies can be changed one at a
//! time. The client of a proxy that sends none could therefore write one itself. So the address is shown to operators, and no
//! right, limit or decision may depend on it. See `journal/proxy-protocol.md`.

use std::io::{self, ErrorKind, Read};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use ipnet::IpNet;
use ppp::{PartialResult, v1, v2};
use serde::Deserialize;

use crate::logins;
use crate::stream::Stream;

/// Version 2 may carry extensions, which are skipped. Those of HAProxy and of the clouds take a few hundred bytes.
const HEADER_BYTES_MAX: usize = 2048;

/// The addresses whose headers are believed.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(try_from = "Vec<String>")]
pub struct Proxies(Arc<[IpNet]>);

impl TryFrom<Vec<String>> for Proxies {
    type Error = String;

    fn try_from(texts: Vec<String>) -> Result<Self, String> {
        let parse = |text: &String| {
            let network = text.parse().or_else(|_| text.parse().map(|one: IpAddr| one.to_canonical().into()));
            network
                .map_err(|_| format!("{text:?} is neither an IP address nor a network such as 10.0.0.0/24"))
        };
        texts.iter().map(parse).collect::<Result<_, _>>().map(Self)
    }
}

impl Proxies {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn include(&self, address: IpAddr) -> bool {
        self.0.iter().any(|network| network.contains(&address.to_canonical()))
    }
}

/// Tells the operator if the first bytes that a caller's protocol gets are a header, which no protocol begins with. Returns
/// whether they are.
pub fn note_stray_header(bytes: &[u8], peer: impl FnOnce() -> Option<SocketAddr>) -> bool {
    let is_header =
        bytes.starts_with(v2::PROTOCOL_PREFIX) || bytes.starts_with(v1::PROTOCOL_PREFIX.as_bytes());
    if is_header {
        logins::refuse_header(peer(), "it has sent a PROXY header; if it is a proxy, list it in `proxies`");
    }
    is_header
}

/// The header with which a relay names a `client` that has `called` it.
pub fn header(client: SocketAddr, called: SocketAddr) -> io::Result<Vec<u8>> {
    let command = v2::Version::Two | v2::Command::Proxy;
    v2::Builder::with_addresses(command, v2::Protocol::Stream, (client, called)).build()
}

/// Takes the header off a stream, if it begins with one, and no byte more. Fails with [`ErrorKind::WouldBlock`] until that is
/// known.
pub(crate) fn read(stream: &mut Stream, has_ended: bool) -> io::Result<()> {
    let mut bytes = [0; HEADER_BYTES_MAX];
    let count = stream.peek(&mut bytes)?;
    match parse(&bytes[..count]) {
        Ok(Some((client, length))) => {
            stream.announced = client.map(Box::new);
            stream.read_exact(&mut bytes[..length])
        }
        Ok(None) if has_ended || count == 0 => Err(ErrorKind::UnexpectedEof.into()),
        Ok(None) => Err(ErrorKind::WouldBlock.into()),
        Err(fault) => {
            let reason = format!("its PROXY header is malformed: {fault}");
            logins::refuse_header(stream.peer_addr().ok(), &reason);
            Err(io::Error::new(ErrorKind::InvalidData, reason))
        }
    }
}

/// The client and the header's length, which is zero if there is no header. `None` if more bytes are needed.
fn parse(bytes: &[u8]) -> Result<Option<(Option<SocketAddr>, usize)>, String> {
    let may_begin = |prefix: &[u8]| bytes.iter().zip(prefix).all(|(ours, theirs)| ours == theirs);
    let found = if may_begin(v2::PROTOCOL_PREFIX) {
        parse_binary(bytes)?
    } else if may_begin(v1::PROTOCOL_PREFIX.as_bytes()) {
        parse_text(bytes)?
    } else {
        Some((None, 0))
    };
    if found.is_none() && bytes.len() >= HEADER_BYTES_MAX {
        return Err(format!("it is longer than {HEADER_BYTES_MAX} bytes"));
    }
    Ok(found)
}

fn parse_binary(bytes: &[u8]) -> Result<Option<(Option<SocketAddr>, usize)>, String> {
    let header = match v2::Header::try_from(bytes) {
        Err(fault) if fault.is_incomplete() => return Ok(None),
        other => other.map_err(|fault| fault.to_string())?,
    };
    let client = match header.addresses {
        // The proxy speaks for itself, as in a check of its own.
        _ if header.command == v2::Command::Local => None,
        v2::Addresses::IPv4(ends) => Some((ends.source_address, ends.source_port).into()),
        v2::Addresses::IPv6(ends) => Some((ends.source_address, ends.source_port).into()),
        v2::Addresses::Unix(_) | v2::Addresses::Unspecified => None,
    };
    Ok(Some((client, header.len())))
}

fn parse_text(bytes: &[u8]) -> Result<Option<(Option<SocketAddr>, usize)>, String> {
    let Some(end) = bytes.iter().position(|&byte| byte == b'\n') else { return Ok(None) };
    let line = &bytes[..=end];
    // The parser cuts the line by bytes, which it must not do inside a character.
    if !line.is_ascii() {
        return Err("it is not ASCII".into());
    }
    let client = match v1::Header::try_from(line).map_err(|fault| fault.to_string())?.addresses {
        v1::Addresses::Tcp4(ends) => Some((ends.source_address, ends.source_port).into()),
        v1::Addresses::Tcp6(ends) => Some((ends.source_address, ends.source_port).into()),
        v1::Addresses::Unknown => None,
    };
    Ok(Some((client, line.len())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_header_of_either_version_is_awaited_whole_and_what_follows_is_left() {
        for (client, called) in [("192.0.2.7:5000", "10.0.0.1:6650"), ("[2001:db8::7]:5000", "[::1]:6650")] {
            let (client, called): (SocketAddr, SocketAddr) =
                (client.parse().unwrap(), called.parse().unwrap());
            let family = if client.is_ipv4() { 4 } else { 6 };
            let text = format!("PROXY TCP{family} {} {} 5000 6650\r\n", client.ip(), called.ip());
            for header in [header(client, called).unwrap(), text.into_bytes()] {
                assert!((0..header.len()).all(|cut| parse(&header[..cut]) == Ok(None)));
                let followed = [&header[..], b"\0\r\n"].concat();
                assert_eq!(parse(&followed), Ok(Some((Some(client), header.len()))));
            }
        }
    }

    #[test]
    fn other_bytes_name_nobody() {
        for first in [&b"\0\0\0\x20"[..], b"\x16\x03", b"\x10", b"GET /", b"PUT /", b"\xffLN"] {
            assert_eq!(parse(first), Ok(Some((None, 0))));
        }
        assert_eq!(parse(b"PROXY UNKNOWN\r\n\0"), Ok(Some((None, 15))));
        assert_eq!(parse(&[v2::PROTOCOL_PREFIX, b"\x20\0\0\0"].concat()), Ok(Some((None, 16))));
    }

    #[test]
    fn a_malformed_or_endless_header_is_refused() {
        let endless = [b"PROXY ", &[b'x'; HEADER_BYTES_MAX][..]].concat();
        let long = [v2::PROTOCOL_PREFIX, b"\x21\x11\xff\xff", &[0; HEADER_BYTES_MAX]].concat();
        let short = [v2::PROTOCOL_PREFIX, b"\x21\x11\0\x01\0"].concat();
        for bad in [
            &b"PROXY TCP4 a b 1 2\r\n"[..],
            b"PROXY\n",
            "PROXY \r\u{e9}\n".as_bytes(),
            &endless,
            &long,
            &short,
        ] {
            assert!(parse(bad).is_err(), "{bad:?}");
        }
    }

    #[test]
    fn proxies_are_addresses_or_networks() {
        let proxies = Proxies::try_from(vec!["10.0.0.0/24".to_owned(), "192.0.2.1".into()]).unwrap();
        let includes = |address: &str| proxies.include(address.parse().unwrap());
        assert!(includes("10.0.0.9") && includes("::ffff:192.0.2.1"));
        assert!(!includes("10.0.1.9") && !includes("192.0.2.2"));
        assert!(Proxies::try_from(vec!["proxy".to_owned()]).unwrap_err().contains("\"proxy\" is neither"));
    }
}
