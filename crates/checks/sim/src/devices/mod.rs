//! Devices that speak MQTT, beside a seed's usual clients.
//!
//! Trucks publish scans and leave wills. A dispatcher gets all of that, workers share some, and visitors follow a
//! retained message. A screen watches more topics than it has places. An [`Audit`] holds what each is told against the promises.

mod audit;
mod device;
mod report;
mod screen;

use std::time::Duration;

use ledger::{ClusterSettings, Level};

use self::audit::Audit;
use self::device::{Device, Role};
pub use self::report::{FIRST_DEVICE, is_from_device};
use self::screen::Screen;
use crate::dice::Dice;
use crate::env::{Env, Event};
use crate::host::{Address, Host};
use crate::network::Socket;
use crate::scenario::Scenario;

pub struct Fleet {
    dice: Dice,
    audit: Audit,
    devices: Vec<Device>,
    /// Only level 2 frees places.
    screen: Option<Screen>,
    /// The namespace's `mqtt_levels`.
    pub levels: u8,
}

impl Fleet {
    /// Adds devices to a scenario, unless that loses data on purpose or has a script of its own.
    pub fn draw(scenario: &mut Scenario, mut dice: Dice) -> Option<Self> {
        if scenario.drill.is_some()
            || scenario.is_doomed
            || scenario.has_turnover
            || scenario.restores_metadata()
        {
            return None;
        }
        scenario.settings = ClusterSettings { shards: dice.pick(&[1, 4, 4, 8]), ..scenario.settings };
        scenario.brokers = scenario.brokers.max(2);
        scenario.duration = scenario.duration.max(Duration::from_secs(8));
        scenario.retention.take_if(|retention| retention.ttl_seconds.or(retention.backlog_bytes).is_some());

        let roles = [Role::Truck, Role::Truck, Role::Dispatcher, Role::Worker, Role::Worker, Role::Visitor];
        let mut audit = Audit::default();
        audit.has_true_clocks = scenario.has_true_clocks();
        let mut devices = Vec::new();
        for (number, role) in roles.into_iter().enumerate() {
            audit.unsubscribed.extend(matches!(role, Role::Dispatcher | Role::Worker).then_some(number));
            devices.push(Device::new(number, role, scenario, dice.fork()));
        }
        scenario.tuning.session_topics_max = 3;
        let levels = dice.pick(&[0, 1, 1]);
        let screen =
            (scenario.level >= Level::TWO).then(|| Screen::new(devices.len(), scenario, dice.fork()));
        Some(Self { levels, dice, audit, devices, screen })
    }

    pub fn hosts(&self) -> impl Iterator<Item = Host> {
        self.devices.iter().map(Device::host).chain(self.screen.as_ref().map(Screen::host))
    }

    pub fn tick(&mut self, env: &mut Env, host: Host) {
        match self.screen.as_mut().filter(|screen| screen.host() == host) {
            Some(screen) => screen.tick(env, self.audit.is_winding_down),
            None => self.devices[host.number() - FIRST_DEVICE].tick(env, &mut self.audit),
        }
        let pause = if self.audit.is_winding_down { 200..=600 } else { 1..=60 };
        env.agenda.after(self.dice.millis(pause), Event::Wake(Address { host, port: 0 }));
    }

    pub fn on_arrival(&mut self, env: &mut Env, host: Host, socket: Socket) {
        match self.screen.as_mut().filter(|screen| screen.host() == host) {
            Some(screen) => screen.on_arrival(env, socket),
            None => self.devices[host.number() - FIRST_DEVICE].on_arrival(env, socket, &mut self.audit),
        }
    }

    /// No more scans are published, and the devices keep their connections.
    pub fn wind_down(&mut self) {
        self.audit.is_winding_down = true;
    }

    pub fn unfinished(&self) -> Option<String> {
        self.devices
            .iter()
            .find_map(Device::unfinished)
            .or_else(|| self.audit.unfinished())
            .or_else(|| self.screen.as_ref()?.unfinished())
    }
}
