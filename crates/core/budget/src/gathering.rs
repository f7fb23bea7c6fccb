//! Letting several frames for one connection share a packet.
//!
//! A packet costs many times what a small frame does, so a frame that is not urgent may wait for others. That only
//! helps a peer that takes a stream of frames. A peer that waits for each frame before it asks for the next is
//! recognised by its writes of a single frame, and its frames stop waiting.

/// This much fills a packet, so waiting for more would save nothing.
const GATHERED_BYTES_MAX: usize = 60 << 10;
/// After this many writes in a row that carried a single frame, frames stop waiting.
const SINGLE_WRITES_MAX: u32 = 4;
/// From then on one frame in this many waits, to find out whether the peer has changed.
const RETRY_EVERY: u32 = 16;

/// What a driver must do about a frame that it has just queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gather {
    /// Write the connection's output at the end of this turn.
    WriteNow,
    /// Start a timer. When it ends, call [`Gathering::timer_ended`] and write the output.
    StartTimer,
    /// Nothing, because a timer is already running.
    KeepWaiting,
}

/// Decides whether one connection's frames wait for others.
#[derive(Debug, Default)]
pub struct Gathering {
    has_timer: bool,
    /// The frames since the last write that were allowed to wait.
    frames: u32,
    /// How many writes in a row have carried just one such frame.
    single_writes: u32,
}

impl Gathering {
    /// Counts a frame that is not urgent. `is_worthwhile` says whether the sender is busy enough to want it to wait.
    #[inline]
    pub fn add(&mut self, is_worthwhile: bool, queued_bytes: usize) -> Gather {
        self.frames = self.frames.saturating_add(1);
        let expects_more =
            self.single_writes < SINGLE_WRITES_MAX || self.single_writes.is_multiple_of(RETRY_EVERY);
        if !is_worthwhile || !expects_more || queued_bytes >= GATHERED_BYTES_MAX {
            Gather::WriteNow
        } else if self.has_timer {
            Gather::KeepWaiting
        } else {
            self.has_timer = true;
            Gather::StartTimer
        }
    }

    /// Whether a timer is running, at whose end the output will be written.
    pub fn is_waiting(&self) -> bool {
        self.has_timer
    }

    /// Notes the end of the timer that [`Gather::StartTimer`] asked for.
    pub fn timer_ended(&mut self) {
        self.has_timer = false;
    }

    /// Notes that the connection's output has been written.
    #[inline]
    pub fn written(&mut self) {
        match std::mem::take(&mut self.frames) {
            0 => {}
            1 => self.single_writes = self.single_writes.wrapping_add(1),
            _ => self.single_writes = 0,
        }
    }

    /// Keeps the next few frames from waiting.
    pub fn hurry(&mut self) {
        self.single_writes = SINGLE_WRITES_MAX;
    }
}
