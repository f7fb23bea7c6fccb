//! What a broker's lanes share with its control thread.

use std::cell::RefCell;

use control::aside::Aside;
use control::lease::Seats;
use ledger::{ClusterSettings, Incarnation, Owner};
use records::Change;

use crate::bucket::{BucketThread, FaultyBucket};

pub struct Process {
    pub incarnation: Incarnation,
    pub aside: RefCell<Aside>,
    pub seats: RefCell<Seats>,
    pub bucket: Option<RefCell<BucketThread>>,
}

impl Process {
    pub fn new(me: &Owner, settings: ClusterSettings, bucket: Option<&FaultyBucket>) -> Self {
        let quorum = settings.replication.ack_quorum();
        Self {
            incarnation: me.incarnation,
            bucket: bucket.map(|bucket| bucket.thread().into()),
            aside: Aside::new(me.clone(), quorum).into(),
            seats: Seats::new(me.clone(), quorum).into(),
        }
    }

    pub fn observe(&self, change: &Change) {
        self.aside.borrow_mut().observe(change);
        self.seats.borrow_mut().observe(change);
    }
}
