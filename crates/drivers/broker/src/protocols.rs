//! The protocols that a broker speaks. Every lane has all three, since any may own a topic that their clients use.

use kafka::Kafka;
use lane::LaneConfig;
use ledger::Now;
use mqtt::Mqtt;
use pulsar::{KeySource, Pulsar};
use topics::admin::Outcome;

/// A lane with its protocols.
pub type Server = lane::Server<Pulsar, Mqtt, Kafka>;

/// What reaches one.
pub type Input = pulsar::Input;

/// The size of the largest frame that any of them takes.
pub const FRAME_BYTES_MAX: usize = pulsar_wire::DEFAULT_MAX_FRAME;

pub fn server(config: LaneConfig, now: Now) -> Server {
    let token_keys = transport::credentials::installed().map(|credentials| move || credentials.token_keys());
    let mqtt = Mqtt::new(&config, token_keys.map(|keys| Box::new(keys) as mqtt::KeySource));
    let kafka = Kafka::new(&config, token_keys.map(|keys| Box::new(keys) as kafka::KeySource));
    Pulsar::alone(config, token_keys.map(|keys| Box::new(keys) as KeySource), now).and(mqtt).and_also(kafka)
}

/// A lane's answer as the admin API gives it, which is with a URL for an address.
pub fn for_operators(mut outcome: Outcome) -> Outcome {
    if let Outcome::At(location) = &mut outcome {
        location.broker_url = pulsar::url(&location.broker_url);
    }
    outcome
}
