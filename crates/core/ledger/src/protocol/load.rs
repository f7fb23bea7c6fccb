//! The figure by which lanes agree on how many storage nodes to write to. It is of level 2.

use serde::{Deserialize, Serialize};

/// How much is written, in all its copies: by one lane in a request, and by all lanes in the reply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// The period of the ring that the lane is in. The reply echoes it.
    pub period: u64,
    /// The mean of the last few seconds.
    pub bytes_per_second: u64,
    /// The most that all lanes are known to have written together in that period, for each second.
    pub peak: u64,
}
