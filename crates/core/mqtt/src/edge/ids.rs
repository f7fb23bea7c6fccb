//! The numbers by which a connection knows its topics. Each is used again under other conditions, so each has a type of its own.
//! Taking one for another has let one topic's ack take another topic's message.

/// Where a link lies among its connection's. The next topic in that place has the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LinkIndex(pub u8);

/// What its topic's answers call a link. A connection never uses one twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkNumber(pub u64);

/// A topic's place in its session's list, which is part of the packet IDs of its deliveries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot(pub u8);

/// A topic's number for a session. A topic that is deleted and made again draws another, and counts its offsets anew.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GuestNumber(pub u64);

/// Where a delivery has come from. Its place in a topic means something only together with this.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    pub index: LinkIndex,
    pub number: LinkNumber,
    pub guest: Option<GuestNumber>,
}

/// Some of a connection's links.
#[derive(Clone, Copy, Default)]
pub struct LinkSet(u64);

impl LinkSet {
    pub fn contains(self, index: LinkIndex) -> bool {
        self.0 >> index.0 & 1 == 1
    }
}

impl FromIterator<LinkIndex> for LinkSet {
    fn from_iter<I: IntoIterator<Item = LinkIndex>>(indexes: I) -> Self {
        Self(indexes.into_iter().fold(0, |bits, index| bits | 1 << index.0))
    }
}
