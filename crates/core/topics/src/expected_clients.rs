//! Whether a topic or a subscription is in use, as a deletion without force must know.
//!
//! A client that its broker has lost or sent away is attached nowhere for a while, and yet has not gone. So it is
//! awaited, and the state ledger tells the next owner whom to await. Only the return of those very clients ends the
//! wait early, or one that came and went meanwhile would speak for them.

use ledger::Time;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

/// Some clients, as the sum of the hashes of their names. It takes the same room however many they are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clients(u32);

impl Clients {
    pub const NONE: Self = Self(0);

    /// One client, by what stays the same when it attaches again.
    pub fn named(names: impl Serialize) -> Self {
        let names = postcard::to_stdvec(&names).expect("writing to memory cannot fail");
        Self(SipHasher13::new().hash(&names) as u32 | 1)
    }

    pub fn and(self, others: Self) -> Self {
        Self(self.0.wrapping_add(others.0))
    }
}

/// Who is attached, and who is expected back.
#[derive(Debug, Default)]
pub struct ExpectedClients {
    present: Clients,
    saved: Clients,
    awaited: Option<(Clients, Time)>,
    /// Whether a client has attached since clients were last sent away. It need not be among the awaited.
    has_arrivals: bool,
}

impl ExpectedClients {
    pub fn present(&self) -> Clients {
        self.present
    }

    /// What the state ledger says, unless that is nobody.
    pub fn saved(&self) -> Option<Clients> {
        Some(self.saved).filter(|&saved| saved != Clients::NONE)
    }

    pub fn is_awaited(&self, now: Time) -> bool {
        self.awaited.is_some_and(|(_, until)| now < until)
    }

    /// Whether any is awaited that [`Self::expire`] has not given up.
    pub fn awaits_any(&self) -> bool {
        self.awaited.is_some()
    }

    /// Takes what the state ledger says.
    pub fn restore(&mut self, clients: Clients) {
        self.saved = clients;
    }

    /// Awaits the clients of the last owner.
    pub fn await_saved(&mut self, until: Time) {
        self.awaited = self.saved().map(|clients| (clients, until));
    }

    /// Some of the clients are about to be sent away. One that was awaited already and has returned may now count
    /// twice, which only makes the wait last to its end.
    pub fn await_present(&mut self, until: Time) {
        let has_arrivals = std::mem::take(&mut self.has_arrivals);
        self.awaited = Some(match self.awaited {
            None => (self.present, until),
            Some((awaited, due)) if has_arrivals => (awaited.and(self.present), due.max(until)),
            Some((awaited, due)) => (awaited, due.max(until)),
        });
    }

    /// Returns whether the state ledger is now out of date.
    pub fn note_arrival(&mut self, client: Clients) -> bool {
        self.has_arrivals = true;
        self.set_present(self.present.and(client))
    }

    /// Returns whether the state ledger is now out of date.
    pub fn note_departure(&mut self, client: Clients) -> bool {
        self.set_present(Clients(self.present.0.wrapping_sub(client.0)))
    }

    fn set_present(&mut self, present: Clients) -> bool {
        self.present = present;
        self.awaited.take_if(|(awaited, _)| *awaited == present);
        self.to_save() != self.saved
    }

    /// Gives up on clients that are overdue. Returns whether it did.
    pub fn expire(&mut self, now: Time) -> bool {
        self.awaited.take_if(|(_, until)| *until <= now).is_some()
    }

    /// What the state ledger must now be told, if anything.
    pub fn take_change(&mut self) -> Option<Clients> {
        let clients = self.to_save();
        (std::mem::replace(&mut self.saved, clients) != clients).then_some(clients)
    }

    /// A client that is both awaited and present counts twice, which only makes the next owner wait to the end.
    fn to_save(&self) -> Clients {
        self.awaited.map_or(self.present, |(awaited, _)| awaited.and(self.present))
    }
}
