//! What a device has sent behind its `CONNECT`, or behind a `SUBSCRIBE` that waits for places, without waiting for the answer.

use std::collections::VecDeque;

use budget::{Account, Charge};

use crate::packets::Frame;

/// No more is read ahead once the frames take this much.
const BYTES_MAX: usize = 512 << 10;
/// What a frame takes beside its bytes.
const FRAME_BYTES: usize = 96;
pub struct Early {
    frames: VecDeque<Frame>,
    charge: Charge,
    /// Whether the socket has closed behind them.
    pub is_closed: bool,
}

impl Early {
    pub fn new(charge: Charge) -> Self {
        Self { frames: VecDeque::new(), charge, is_closed: false }
    }

    pub fn charge_to(&mut self, account: &Account) {
        self.charge = account.charge(self.charge.amount());
    }

    pub fn is_full(&self) -> bool {
        self.charge.amount() >= BYTES_MAX || self.charge.account().room() == 0
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// A device that has given its call up says none.
    pub fn has_goodbye(&self) -> bool {
        self.frames.iter().any(Frame::is_disconnect)
    }

    pub fn cancels_will(&self) -> bool {
        self.frames.iter().any(Frame::is_normal_disconnect)
    }

    pub fn push(&mut self, frame: Frame) {
        self.charge.set(self.charge.amount() + FRAME_BYTES + frame.bytes());
        self.frames.push_back(frame);
    }

    pub fn pop_if(&mut self, is_due: impl FnOnce(&mut Frame) -> bool) -> Option<Frame> {
        let frame = self.frames.pop_front_if(is_due)?;
        self.charge.set(self.charge.amount() - FRAME_BYTES - frame.bytes());
        Some(frame)
    }
}
