//! A broker's lane under hostile clients, and on a forged state ledger.

use lane::{ClientId, Tuning};
use message::{Body, Metadata};
use pulsar::Input;
use pulsar_wire::{CloseConsumer, Command, Flow, Frame, PROTOCOL_VERSION, Producer, SendMessage, Subscribe};
use records::Retention;
use rig::Choices;
use rig::Rig;
use topics::BudgetTuning;

use crate::commands;
use crate::decoders::over_the_wire;

const CLIENTS: usize = 2;
/// Each owner leaves a generation on the disk, which is in memory and so counts towards the cap.
const OWNERS_MAX: usize = 12;

/// Whatever clients have done, a bystander on another topic is served, and so it is by the next owner,
/// which has to load what they left in the state ledger.
pub fn client_commands(choices: &mut Choices) {
    let mut rig = Rig::new(tuning(choices));
    for _ in 0..OWNERS_MAX {
        if !choices.are_left() {
            return;
        }
        harass(&mut rig, choices);
        serve_a_bystander(&mut rig);
        rig.restart_broker();
        rig.tick(None);
        serve_a_bystander(&mut rig);
    }
}

/// The same when the hostile clients' namespace has nearly used up its budgets, so that their commands meet
/// every refusal. The totals must still add up afterwards.
pub fn client_commands_at_the_limits(choices: &mut Choices) {
    const SUBSCRIPTIONS: u64 = 48;
    let mut tuning = tuning(choices);
    tuning.topics.budgets = BudgetTuning {
        fixed_bytes: 160 << 10,
        elastic_bytes: 16 << 10,
        subscriptions_per_topic: 2,
        consumers_per_subscription: 2,
        ..BudgetTuning::default()
    };
    let mut rig = Rig::new(tuning);
    let filler = rig.connect(PROTOCOL_VERSION);
    let spare = choices.below(4) as u64;
    for number in spare..SUBSCRIPTIONS {
        let topic = format!("persistent://public/default/filler-{number}");
        rig.send(
            filler,
            Subscribe { topic, subscription: "s".into(), consumer_id: number, ..Default::default() },
        );
        rig.tick(None);
        if number < SUBSCRIPTIONS - 16 {
            rig.send(filler, CloseConsumer { consumer_id: number, ..Default::default() });
        }
    }
    for _ in 0..2 {
        harass(&mut rig, choices);
        serve_a_bystander(&mut rig);
        rig.server.lane.check_invariants();
        rig.restart_broker();
        rig.tick(None);
    }
}

/// The shard may stay closed. If it opens, it must stand up to clients.
pub fn state_ledger(choices: &mut Choices) {
    let mut rig = Rig::new(tuning(choices));
    for _ in 0..OWNERS_MAX {
        if !choices.are_left() {
            return;
        }
        harass(&mut rig, choices);
        rig.tick(None);
        // A load that fails writes nothing, so the next one starts from the same entries.
        for _ in 0..8 {
            rig.restart_broker();
            rig.tick(Some(choices));
            if rig.server.lane.stats().starting_shards == 0 {
                break;
            }
        }
    }
}

/// Limits so small that a few commands reach them.
pub fn tuning(choices: &mut Choices) -> Tuning {
    let mut tuning = Tuning::default();
    tuning.log.roll_bytes = choices.pick(&[1 << 30, 2000]);
    let topics = &mut tuning.topics;
    topics.tail_cache_bytes = choices.pick(&[1 << 20, 300]);
    topics.read_bytes = choices.pick(&[1 << 20, 300]);
    topics.unacked_entries_max = choices.pick(&[1000, 4]);
    topics.parked_entries_max = choices.pick(&[1000, 2]);
    topics.delayed_entries_max = choices.pick(&[1000, 2]);
    topics.snapshot_gap_bytes = choices.pick(&[32 << 10, 100]);
    topics.state_entry_bytes = choices.pick(&[1 << 20, 40]);
    topics.producer_memory_seconds = choices.pick(&[3600, 1]);
    (topics.probe_millis, topics.retention_interval_millis) = (500, 500);
    tuning
}

fn harass(rig: &mut Rig, choices: &mut Choices) {
    let mut clients = [ClientId(0); CLIENTS];
    for _ in 0..choices.below(200) {
        let client = &mut clients[choices.below(CLIENTS)];
        if !rig.port.open.contains(client) {
            *client = rig.connect(choices.pick(&[PROTOCOL_VERSION, PROTOCOL_VERSION, 12, -1]));
        }
        match choices.below(64) {
            0..4 => rig.tick(None),
            4 => {
                rig.port.open.remove(client);
                rig.input(Input::ClientClosed(*client));
            }
            5 if rig.port.congested.remove(client) => rig.input(Input::ClientDrained(*client)),
            5 => drop(rig.port.congested.insert(*client)),
            6 => {
                let [age_seconds, ttl_seconds, bytes, backlog_bytes] =
                    [2, 2, 999, 999].map(|usual| choices.maybe(2, |choices| choices.number(usual)));
                rig.meta.set_retention(
                    "public/default",
                    Some(Retention {
                        age_seconds,
                        ttl_seconds,
                        bytes,
                        backlog_bytes,
                        ..Retention::default()
                    }),
                );
            }
            _ => {
                let frame = commands::frame(choices);
                let mangler = choices.one_in(32).then_some(&mut *choices);
                if let Some(frame) = over_the_wire(&frame, mangler) {
                    rig.send(*client, frame);
                }
            }
        }
        match choices.below(4) {
            0 => {}
            1 => rig.flush(),
            _ => rig.settle(None),
        }
    }
}

pub fn serve_a_bystander(rig: &mut Rig) {
    let client = rig.connect(PROTOCOL_VERSION);
    rig.port.listener = Some(client);
    let topic = format!("persistent://quiet/place/{}", client.0);
    rig.send(client, Subscribe { topic: topic.clone(), subscription: "s".into(), ..Default::default() });
    rig.send(client, Producer { topic, producer_name: Some("p".into()), ..Default::default() });
    rig.tick(None);
    let body = Body::compose(&Metadata { producer_name: "p", ..Default::default() }, b"hello");
    rig.send(client, Frame { command: SendMessage::default().into(), body: Some(body) });
    rig.send(client, Flow { consumer_id: 0, permits: 1 });
    rig.tick(None);

    let heard = std::mem::take(&mut rig.port.heard);
    let has_receipt = heard.iter().any(|command| matches!(command, Command::SendReceipt(_)));
    let has_message = heard.iter().any(|command| matches!(command, Command::Message(_)));
    assert!(has_receipt && has_message, "a bystander heard only {heard:?}; {:?}", rig.server.lane.stats());
}
