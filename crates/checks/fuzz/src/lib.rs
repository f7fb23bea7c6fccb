//! Hostile input for the client protocol, the storage protocol, the disk and the state ledger.
//!
//! A [`Target`] turns any bytes into a run of the shipping code. The bytes are not fed to it raw: they
//! choose among well-formed messages, edge values and mutations, and checksums are made good again
//! afterwards, so that even random bytes get behind the decoders. No run may panic, spin, or hold
//! more memory than its target's cap.

mod commands;
#[cfg(test)]
mod costs;
#[cfg(test)]
mod crashes;
#[cfg(test)]
mod crossings;
mod decoders;
mod devices;
mod disk;
#[cfg(test)]
mod gathering;
#[cfg(test)]
mod holds;
mod kafka;
mod lane;
#[cfg(test)]
mod moves;
mod node;
#[cfg(test)]
mod returns;
#[cfg(test)]
mod schemas;
#[cfg(test)]
mod sizes;
mod stretched;
#[cfg(test)]
mod tenants;

use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use rig::Choices;
use strum::{Display, EnumIter, EnumString};

/// Longer inputs are cut, so that the caps on memory can be constants.
const INPUT_BYTES_MAX: usize = 4096;

#[derive(Clone, Copy, Debug, Display, EnumIter, EnumString)]
#[strum(serialize_all = "kebab-case")]
pub enum Target {
    /// Mangled frames, into the client protocol's decoder.
    ClientFrames,
    /// Well-formed commands with hostile values, into a broker's lane.
    ClientCommands,
    /// The same, from a namespace that has nearly used up its budgets.
    ClientLimits,
    /// Hostile and mangled packets of MQTT, into a broker's lane.
    DevicePackets,
    /// Kafka's requests, to a whole lane.
    KafkaRequests,
    /// One of Kafka's record batches, converted to an entry and back.
    KafkaBatch,
    /// One of Kafka's requests, with a string and a list as long as a frame allows.
    KafkaStretched,
    /// The same for Pulsar's commands.
    ClientStretched,
    /// Mangled frames, into the storage protocol's decoder.
    StorageFrames,
    /// Well-formed requests with hostile values, into a storage node.
    StorageRequests,
    /// A damaged or forged journal and generation files, into a starting storage node.
    Disk,
    /// Forged entries of the state ledger, into a broker that takes a shard over.
    StateLedger,
}

impl Target {
    /// Panics if the code under test does, or if it holds too much memory.
    pub fn run(self, input: &[u8]) {
        let choices = &mut Choices::new(&input[..input.len().min(INPUT_BYTES_MAX)]);
        let (run, bytes_max): (fn(&mut Choices), u64) = match self {
            Self::ClientFrames => (decoders::client_frames, 256 << 10),
            Self::ClientCommands => (lane::client_commands, 2 << 20),
            Self::ClientLimits => (lane::client_commands_at_the_limits, 2 << 20),
            Self::DevicePackets => (devices::device_packets, 2 << 20),
            Self::KafkaRequests => (kafka::kafka_requests, 16 << 20),
            Self::KafkaBatch => (kafka::kafka_batch, 16 << 20),
            Self::KafkaStretched => (stretched::kafka_request, 160 << 20),
            Self::ClientStretched => (stretched::pulsar_commands, 64 << 20),
            Self::StorageFrames => (decoders::storage_frames, 256 << 10),
            Self::StorageRequests => (node::storage_requests, 2 << 20),
            Self::Disk => (disk::replay, 2 << 20),
            Self::StateLedger => (lane::state_ledger, 2 << 20),
        };
        let peak = allocation_counter::measure(|| run(choices)).bytes_max;
        assert!(peak <= bytes_max, "{self} held {peak} bytes at once, over its cap of {bytes_max}");
    }

    /// Runs on the input that `seed` stands for, and says whether all went well.
    pub fn survives(self, seed: u64) -> bool {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut input = vec![0; rng.random_range(0..=INPUT_BYTES_MAX)];
        rng.fill_bytes(&mut input);
        std::panic::catch_unwind(|| self.run(&input)).is_ok()
    }
}
