//! Making sure, before a run, that the first level of an MQTT name chooses its topic. Otherwise every message would seem lost.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use mqtt_proto::v3::{ConnectReturnCode, Packet};
use records::TopicName;
use transport::{Event, Network};

use super::{packets, send};

const PATIENCE: Duration = Duration::from_secs(30);

/// A broker refuses a wildcard in the levels that choose the topic, so its answer to two filters shows how many those are.
pub fn check(address: &str, topic: &TopicName) -> Result<()> {
    let mut network = Network::<()>::new()?;
    let socket = network.connect(address, ());
    send(&mut network, socket, &packets::connect(topic, "", true, false));
    let (began, mut received) = (Instant::now(), Vec::new());
    loop {
        ensure!(began.elapsed() < PATIENCE, "{address} does not answer a device");
        network.flush();
        network.wait(Some(PATIENCE))?;
        while let Some(event) = network.next_event() {
            match event {
                Event::Readable(id) => network.read(id, |_, bytes| {
                    received.extend_from_slice(bytes);
                    bytes.len()
                }),
                Event::Closed { error, .. } if received.is_empty() => bail!("cannot call {address}: {error}"),
                _ => {}
            }
        }
        match received[..] {
            [0x20, 2, _, code, ..] => {
                let code = ConnectReturnCode::from_u8(code)?;
                ensure!(code == ConnectReturnCode::Accepted, "{address} has refused a device: {code:?}");
                let filters = ["+/levels".into(), format!("{}/+", topic.local_name())];
                send(&mut network, socket, &packets::subscribe(&filters));
                received.clear();
            }
            // The codec cannot read a refusal in a SUBACK.
            [0x90, 4, _, _, first, second, ..] => {
                send(&mut network, socket, &Packet::Disconnect);
                network.close(socket);
                let namespace = topic.namespace();
                ensure!(
                    first == 0x80 && second != 0x80,
                    "devices cannot reach their topics; run `ledgerline namespaces set {namespace} --mqtt-levels 1`, \
                     and use a token that may produce and consume there"
                );
                return Ok(());
            }
            _ => {}
        }
    }
}
