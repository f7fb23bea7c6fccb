//! Holds what each device is told against what the others have sent and been told.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::Time;

use super::report::Report;
use crate::check::{ensure, violated};

#[derive(Default)]
pub struct Audit {
    /// Each truck's scans on each route.
    scans: BTreeMap<(usize, usize), Scans>,
    /// The connections whose `CONNACK` has reached their device, and the wills that must come.
    answered: BTreeSet<(usize, usize)>,
    wills_owed: BTreeSet<(usize, usize)>,
    wills: BTreeSet<(usize, usize)>,
    /// When each connection was opened, and whether the brokers' clocks are good enough to tell their ages.
    opened: BTreeMap<(usize, usize), Time>,
    pub has_true_clocks: bool,
    /// The scans of the first route that no member of the share has had.
    unshared: BTreeSet<Report>,
    /// The devices that must have subscribed before anything is published.
    pub unsubscribed: BTreeSet<usize>,
    pub is_winding_down: bool,
}

#[derive(Default)]
struct Scans {
    /// Each one's level, and the connection on which it was first sent.
    sent: Vec<(u8, usize)>,
    acknowledged: usize,
    /// How many the dispatcher has had.
    dispatched: usize,
}

impl Audit {
    pub fn next_scan(&mut self, (truck, connection): (usize, usize), route: usize, level: u8) -> Report {
        let sent = &mut self.scans.entry((truck, route)).or_default().sent;
        let report = Report::Scan { truck, route, number: sent.len() };
        sent.push((level, connection));
        self.unshared.extend((route == 0).then_some(report));
        report
    }

    /// How many of a truck's scans on a route have been acknowledged, and how many sent.
    pub fn progress(&self, truck: usize, route: usize) -> (usize, usize) {
        self.scans.get(&(truck, route)).map_or((0, 0), |scans| (scans.acknowledged, scans.sent.len()))
    }

    pub fn on_acknowledged(&mut self, report: Report) {
        if let Report::Scan { truck, route, number } = report {
            let scans = self.scans.entry((truck, route)).or_default();
            scans.acknowledged = scans.acknowledged.max(number + 1);
        }
    }

    pub fn on_connect(&mut self, device: usize, connection: usize, now: Time) {
        self.opened.insert((device, connection), now);
    }

    pub fn on_connack(&mut self, device: usize, connection: usize) {
        self.answered.insert((device, connection));
    }

    /// A connection has ended without a goodbye, and no other can cancel its will.
    pub fn expect_will(&mut self, device: usize, connection: usize) {
        self.wills_owed.insert((device, connection));
    }

    /// The dispatcher, which subscribes to everything at level 2, hands a message to its application.
    pub fn on_dispatched(&mut self, report: Report) {
        match report {
            Report::Scan { truck, route, number } => {
                let scans = self.scans.entry((truck, route)).or_default();
                let Some(&(level, connection)) = scans.sent.get(number) else {
                    violated!(RightAnswer, "nobody has sent {report:?}")
                };
                let mut earlier = self.wills_owed.range((truck, 0)..(truck, connection));
                if let Some(will) = earlier.find(|will| route == 0 && !self.wills.contains(will)) {
                    violated!(Order, "{report:?} comes before the will of {will:?}")
                }
                ensure!(
                    number <= scans.dispatched,
                    NeverLost,
                    "{report:?} is delivered, but not scan {}",
                    scans.dispatched
                );
                ensure!(
                    number == scans.dispatched || level < 2,
                    StoredOnce,
                    "{report:?} is delivered twice at level 2"
                );
                scans.dispatched = scans.dispatched.max(number + 1);
            }
            Report::Will { device, connection } => {
                ensure!(self.wills.insert((device, connection)), StoredOnce, "{report:?} comes twice");
                let scans = self.scans.entry((device, 0)).or_default();
                let latest = scans.sent[..scans.dispatched].last().map_or(0, |&(_, connection)| connection);
                // A CONNECT that was never answered may follow a later one, but only if no broker can tell.
                let is_clearly_older = || {
                    let lead = self.opened[&(device, latest)] - self.opened[&(device, connection)];
                    self.has_true_clocks && lead > Duration::from_secs(1)
                };
                let is_late = connection < latest
                    && (self.answered.contains(&(device, connection)) || is_clearly_older());
                ensure!(!is_late, Order, "{report:?} follows a scan of the later connection {latest}");
            }
        }
    }

    pub fn on_shared(&mut self, report: Report) {
        self.unshared.remove(&report);
    }

    pub fn unfinished(&self) -> Option<String> {
        let undelivered = self.scans.iter().find(|(_, scans)| scans.dispatched < scans.sent.len());
        let undelivered =
            undelivered.map(|(key, scans)| format!("scan {} of {key:?} is not delivered", scans.dispatched));
        undelivered
            .or_else(|| Some(format!("the share has not had {:?}", self.unshared.first()?)))
            .or_else(|| {
                Some(format!(
                    "the will of {:?} has not come",
                    self.wills_owed.difference(&self.wills).next()?
                ))
            })
            .or_else(|| Some(format!("device {} cannot subscribe", self.unsubscribed.first()?)))
    }
}
