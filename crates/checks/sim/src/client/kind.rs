//! The families of clients, which differ in how they resend.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Java,
    /// Release 0.21, which subscribes once more if it is closed before its answer.
    Go,
    /// Release 0.22, which abandons such a subscribe, and begins a batch's acks from the ack set of its delivery.
    NewerGo,
    /// The client for C++, which is also Python's and Node's.
    Cpp,
    /// It gives each resend a new publish time, counts from zero at every start, and never counts reconnections.
    PulsarRs,
    /// One that brokers do not know. It may close a producer, and then attach it again and resend.
    Unknown,
    /// Another, which says at every attach that it is the first.
    Uncounting,
}

impl Kind {
    pub fn version(self) -> &'static str {
        match self {
            Self::Java => "Pulsar-Java-v4.2.4",
            Self::Go => "Pulsar-Go-v0.21.0",
            Self::NewerGo => "Pulsar-Go-v0.22.0",
            Self::Cpp => "Pulsar-CPP-v4.2.0",
            Self::PulsarRs => "pulsar-rs-v6.9.1",
            Self::Unknown | Self::Uncounting => "Another client 1.0",
        }
    }

    /// Java's client begins at a random number below 2^62, by which a broker tells it from an application that has
    /// restarted. The others begin at zero.
    pub fn first_request_id(self) -> u64 {
        if self == Self::Java { 10u64.pow(18) } else { 0 }
    }

    pub fn is_go(self) -> bool {
        matches!(self, Self::Go | Self::NewerGo)
    }

    pub fn counts_reconnections(self) -> bool {
        !matches!(self, Self::PulsarRs | Self::Uncounting)
    }

    pub fn resends_after_closing(self) -> bool {
        matches!(self, Self::PulsarRs | Self::Unknown)
    }
}
