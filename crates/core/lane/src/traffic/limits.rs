//! The bounds on a lane's sockets.

/// The bounds on a broker's connections, and on what they may hold.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// With more than this waiting for a storage node, the link to it is closed.
    pub link_queue_bytes: usize,
    /// The most client connections of the whole broker. Three quarters of its limit on open files is the most
    /// if that is less. Like the next two, it is shared so that one holder gets three quarters at most.
    pub connections: usize,
    /// What one lane may hold of frames that have not fully arrived. Beyond it, senders of large frames wait.
    pub input_bytes: usize,
    /// What one lane may hold for clients that have not read it yet. Beyond it, deliveries wait.
    pub output_bytes: usize,
    /// While others wait for either, a connection that holds some and moves nothing for this long is closed.
    pub stall_seconds: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            link_queue_bytes: 128 << 20,
            connections: 500_000,
            input_bytes: 256 << 20,
            output_bytes: 128 << 20,
            stall_seconds: 10,
        }
    }
}
