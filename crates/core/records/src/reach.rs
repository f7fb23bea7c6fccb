//! Whether a right on one topic is a right on a whole feed.

/// How far beyond its topic a client's right goes: it holds on all names that begin with so many bytes of that topic's path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reach(pub usize);

impl Reach {
    /// That of every client of a cluster without tokens.
    pub const ALL: Self = Self(0);

    /// Whether it holds on all the sources of the topic's feed, whose name is their prefix and a star.
    pub fn spans(self, feed: &str) -> bool {
        self.0 < feed.len()
    }
}
