//! What a broker's lanes share with its control thread.

use std::cell::RefCell;

use control::aside::Aside;
use control::lease::Seats;
use ledger::{ClusterSettings, Incarnation, Owner};
use records::Change;

pub struct Process {
    pub incarnation: Incarnation,
    pub aside: RefCell<Aside>,
    pub seats: RefCell<Seats>,
}

impl Process {
    pub fn new(me: &Owner, settings: ClusterSettings) -> Self {
        let quorum = settings.replication.ack_quorum();
        Self {
            incarnation: me.incarnation,
            aside: Aside::new(me.clone(), quorum).into(),
            seats: Seats::new(me.clone(), quorum).into(),
        }
    }

    pub fn observe(&self, change: &Change) {
        self.aside.borrow_mut().observe(change);
        self.seats.borrow_mut().observe(change);
    }
}
