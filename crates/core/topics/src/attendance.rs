//! Whether a topic or a subscription is in use, as a deletion without force must know.
//!
//! A client that its broker has lost or sent away is attached nowhere for a while, and yet has not gone. So the state
//! ledger says what had clients, and the next owner awaits them.

use ledger::Time;

/// What is known of some clients, besides whether they are attached now.
#[derive(Debug, Default)]
pub struct Attendance {
    is_saved_as_in_use: bool,
    awaited_until: Option<Time>,
}

impl Attendance {
    pub fn is_saved_as_in_use(&self) -> bool {
        self.is_saved_as_in_use
    }

    pub fn is_awaited(&self, now: Time) -> bool {
        self.awaited_until.is_some_and(|until| now < until)
    }

    /// Takes what the state ledger says.
    pub fn restore(&mut self, is_in_use: bool) {
        self.is_saved_as_in_use = is_in_use;
    }

    /// The clients, if there were any, have lost their attachments through no wish of their own.
    pub fn await_return(&mut self, until: Time) {
        if self.is_saved_as_in_use {
            self.awaited_until = self.awaited_until.max(Some(until));
        }
    }

    /// A client has attached. Returns whether the state ledger has yet to say so.
    pub fn note_arrival(&mut self) -> bool {
        self.awaited_until = None;
        !self.is_saved_as_in_use
    }

    /// Gives up on clients that are overdue. Returns whether it did.
    pub fn expire(&mut self, now: Time) -> bool {
        self.awaited_until.take_if(|until| *until <= now).is_some()
    }

    /// What the state ledger must now be told, if anything.
    pub fn take_change(&mut self, has_clients: bool) -> Option<bool> {
        let is_in_use = has_clients || self.awaited_until.is_some();
        (std::mem::replace(&mut self.is_saved_as_in_use, is_in_use) != is_in_use).then_some(is_in_use)
    }
}
