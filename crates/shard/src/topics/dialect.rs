//! How far a client keeps to the habits of the official ones, judged by its `Connect`.
//!
//! Deduplicating a client that counts from zero at every start would acknowledge its new messages and
//! drop them. Storing a resend twice is the lesser harm, so in doubt nothing is deduplicated.

use pulsar_wire::Connect;

use super::deduplication::Numbering;

/// The protocol version of pulsar-rs. The official clients have announced later ones for years.
const PLAIN_PROTOCOL: i32 = 12;
const FIRST_RESENDING_PULSAR_RS: [u32; 3] = [6, 9, 1];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dialect {
    /// Its sequence numbers rise on the wire.
    Java,
    /// Go, C++ and the clients built on that. A send may overtake one with a lower number.
    Official,
    /// A recent pulsar-rs. It obeys `CloseProducer` and then resends, but counts from zero at every start.
    Resending,
    /// It counts from zero, never resends, and notices only a closed socket.
    Plain,
}

impl Dialect {
    pub fn of(connect: &Connect) -> Self {
        let pulsar_rs = connect.client_version.strip_prefix("pulsar-rs-v").unwrap_or_default();
        let release = pulsar_rs.split('.').map_while(|number| number.parse::<u32>().ok());
        if connect.protocol_version > PLAIN_PROTOCOL && pulsar_rs.is_empty() {
            if connect.client_version.starts_with("Pulsar-Java-") { Self::Java } else { Self::Official }
        } else if release.ge(FIRST_RESENDING_PULSAR_RS) {
            Self::Resending
        } else {
            Self::Plain
        }
    }

    pub fn numbering(self, reconnections: u64, has_namesakes: bool) -> Numbering {
        match self {
            Self::Java if reconnections > 0 && has_namesakes => Numbering::Reused,
            Self::Java => Numbering::Rising,
            Self::Official if reconnections > 0 => Numbering::Reused,
            _ => Numbering::Unique,
        }
    }

    /// A name that the broker made up ends with its producer, so under it no count ever starts again.
    pub fn can_be_deduplicated(self, name_is_generated: bool) -> bool {
        matches!(self, Self::Java | Self::Official) || (self == Self::Resending && name_is_generated)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pulsar_rs_is_known_by_its_release() {
        for (version, protocol_version, dialect) in [
            ("Pulsar-Java-v4.2.4", 21, Dialect::Java),
            ("Pulsar-CPP-v3.7.2", 20, Dialect::Official),
            ("2.0.1-incubating", 12, Dialect::Plain),
            ("pulsar-rs-v6.9.0", 12, Dialect::Plain),
            ("pulsar-rs-v6.9.1", 12, Dialect::Resending),
            ("pulsar-rs-v6.10.0", 21, Dialect::Resending),
        ] {
            let connect = Connect { client_version: version.into(), protocol_version, ..Connect::default() };
            assert_eq!(Dialect::of(&connect), dialect, "{version}");
        }
    }
}
