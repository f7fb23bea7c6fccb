//! One thread's MQTT devices, each with a socket and a kept session. They do what stock clients do: they ping, give up a
//! silent socket, and call any of the addresses again after a pause.
//!
//! A device is *online* once its status has been stored. Resending is up to the worker, which hears of every return.

pub mod levels;
mod packets;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use anyhow::Result;
use mqtt_proto::v3::{ConnectReturnCode, Packet};
use pulsar_client::Handle;
use pulsar_client::clock::{Clock, MILLISECOND, Nanos, SECOND};
use records::TopicName;
use transport::{ConnectionId, Event, Network};

pub use self::packets::{check_name, id_of, is_status};
use crate::args::Devices;

const KEEP_ALIVE: Nanos = packets::KEEP_ALIVE_SECONDS as Nanos * SECOND;
/// A device calls again after a random pause within these bounds.
const PAUSE: (Nanos, Nanos) = (50 * MILLISECOND, 250 * MILLISECOND);
/// A thread with many devices to connect must still read the answers.
const CALLS_PER_TURN: usize = 256;

pub enum News {
    Online(Handle),
    /// Whatever it has sent and had no answer to may be lost.
    Offline(Handle),
    /// A `PUBACK`, with its packet ID.
    Stored(Handle, u16),
    /// Something that a stock client would not recover from.
    Fatal(String),
}

pub struct Fleet<'a> {
    settings: &'a Devices,
    clock: Clock,
    network: Network<Handle>,
    devices: Vec<Device>,
    /// Those without a socket, by when they call.
    waiting: BinaryHeap<Reverse<(Nanos, Handle)>>,
    online: usize,
    /// When the sockets were last checked for silence.
    reviewed_at: Nanos,
    /// Why the latest connection ended.
    trouble: String,
}

struct Device {
    topic: TopicName,
    client_id: String,
    socket: Option<ConnectionId>,
    is_online: bool,
    /// Whether a broker has confirmed its session, and its filter if it has one.
    has_session: bool,
    /// When it last heard its broker, or else called it.
    heard_at: Nanos,
    has_pinged: bool,
}

impl<'a> Fleet<'a> {
    pub fn new(settings: &'a Devices, clock: Clock) -> Result<Self> {
        Ok(Self {
            settings,
            clock,
            network: Network::new()?,
            devices: Vec::new(),
            waiting: BinaryHeap::new(),
            online: 0,
            reviewed_at: 0,
            trouble: "no broker has answered".into(),
        })
    }

    /// Adds the device with the next handle. It is its topic's with this `number`.
    pub fn add(&mut self, topic: &TopicName, number: u32) {
        self.waiting.push(Reverse((0, self.devices.len())));
        self.devices.push(Device {
            topic: topic.clone(),
            client_id: format!("{}-{number}", topic.local_name()),
            socket: None,
            is_online: false,
            has_session: false,
            heard_at: 0,
            has_pinged: false,
        });
    }

    pub fn is_online(&self, handle: Handle) -> bool {
        self.devices[handle].is_online
    }

    pub fn online(&self) -> usize {
        self.online
    }

    pub fn offline(&self) -> usize {
        self.devices.len() - self.online
    }

    pub fn trouble(&self) -> &str {
        &self.trouble
    }

    /// Publishes at QoS 1. The device must be online.
    pub fn publish(&mut self, handle: Handle, sequence: u64, is_resend: bool, payload: &[u8]) {
        let device = &self.devices[handle];
        let socket = device.socket.expect("a device that is online has a socket");
        send(&mut self.network, socket, &packets::position(&device.topic, sequence, is_resend, payload));
    }

    pub fn flush(&mut self) {
        self.network.flush();
    }

    /// Closes every socket without a goodbye.
    pub fn drop_all_sockets(&mut self, news: &mut Vec<News>) {
        for handle in 0..self.devices.len() {
            self.lose(handle, "its socket was dropped on purpose".into(), news);
        }
    }

    /// Has every device say goodbye, so that none leaves its will.
    pub fn leave(&mut self) {
        for socket in self.devices.iter_mut().filter_map(|device| device.socket.take()) {
            send(&mut self.network, socket, &Packet::Disconnect);
            self.network.close(socket);
        }
    }

    /// Waits for news for at most `timeout`.
    pub fn receive(&mut self, timeout: Nanos, news: &mut Vec<News>) -> Result<()> {
        let now = self.clock.now();
        self.call_due(now);
        if now - self.reviewed_at >= SECOND {
            self.reviewed_at = now;
            self.review(now, news);
        }
        self.network.wait_precisely(Duration::from_nanos(timeout))?;
        while let Some(event) = self.network.next_event() {
            match event {
                Event::Readable(socket) => self.read(socket, news),
                Event::Closed { state: handle, error, .. } => self.lose(handle, error.to_string(), news),
                Event::Incoming(_) | Event::Drained(_) => {}
            }
        }
        Ok(())
    }

    fn call_due(&mut self, now: Nanos) {
        for _ in 0..CALLS_PER_TURN {
            let Some(&Reverse((_, handle))) = self.waiting.peek().filter(|next| next.0.0 <= now) else {
                break;
            };
            self.waiting.pop();
            let (device, addresses) = (&mut self.devices[handle], &self.settings.mqtt);
            let socket = self.network.connect(&addresses[rand::random_range(0..addresses.len())], handle);
            let connect = packets::connect(&device.topic, &device.client_id, false, self.settings.mqtt_will);
            send(&mut self.network, socket, &connect);
            (device.socket, device.heard_at, device.has_pinged) = (Some(socket), now, false);
        }
    }

    fn review(&mut self, now: Nanos, news: &mut Vec<News>) {
        for handle in 0..self.devices.len() {
            let device = &mut self.devices[handle];
            let (Some(socket), silence) = (device.socket, now.saturating_sub(device.heard_at)) else {
                continue;
            };
            if silence > KEEP_ALIVE {
                self.lose(handle, "a broker was silent for a whole keep-alive".into(), news);
            } else if silence > KEEP_ALIVE / 2 && device.is_online && !device.has_pinged {
                device.has_pinged = true;
                send(&mut self.network, socket, &Packet::Pingreq);
            }
        }
    }

    fn read(&mut self, socket: ConnectionId, news: &mut Vec<News>) {
        let Some(&mut handle) = self.network.state(socket) else { return };
        let mut received = smallvec::SmallVec::<[_; 4]>::new();
        self.network.read(socket, |_, bytes| {
            let mut rest = bytes;
            // A broker has nothing to send these devices but short answers.
            while let Some((packet, later)) =
                rest.get(1).and_then(|&size| rest.split_at_checked(2 + size as usize))
            {
                received.push(Packet::decode(packet).ok().flatten());
                rest = later;
            }
            bytes.len() - rest.len()
        });
        for packet in received {
            if self.devices[handle].socket == Some(socket) {
                self.on_packet(handle, socket, packet, news);
            }
        }
    }

    fn on_packet(
        &mut self,
        handle: Handle,
        socket: ConnectionId,
        packet: Option<Packet>,
        news: &mut Vec<News>,
    ) {
        let device = &mut self.devices[handle];
        (device.heard_at, device.has_pinged) = (self.clock.now(), false);
        match packet {
            Some(Packet::Puback(id)) if device.is_online => news.push(News::Stored(handle, id.value())),
            Some(Packet::Puback(id)) if id.value() == packets::OWN_ID => {
                (device.is_online, device.has_session) = (true, true);
                self.online += 1;
                news.push(News::Online(handle));
            }
            Some(Packet::Connack(connack)) if connack.code == ConnectReturnCode::Accepted => {
                if device.has_session && !connack.session_present {
                    news.push(News::Fatal(format!("the session of {} has been lost", device.client_id)));
                }
                if self.settings.mqtt_listen && !device.has_session {
                    let filter = format!("{}/orders", device.topic.local_name());
                    send(&mut self.network, socket, &packets::subscribe(&[filter]));
                }
                send(&mut self.network, socket, &packets::status(&device.topic, self.settings.mqtt_will));
            }
            Some(Packet::Connack(connack)) => {
                self.lose(handle, format!("a broker has refused a device: {:?}", connack.code), news)
            }
            Some(Packet::Pingresp) => {}
            Some(Packet::Suback(suback))
                if !suback.topics.contains(&mqtt_proto::v3::SubscribeReturnCode::Failure) => {}
            other => {
                let why =
                    format!("{} was sent a refusal, or what it cannot take: {other:?}", device.client_id);
                news.push(News::Fatal(why.clone()));
                self.lose(handle, why, news);
            }
        }
    }

    fn lose(&mut self, handle: Handle, why: String, news: &mut Vec<News>) {
        let device = &mut self.devices[handle];
        let Some(socket) = device.socket.take() else { return };
        self.network.close(socket);
        self.trouble = why;
        if std::mem::take(&mut device.is_online) {
            self.online -= 1;
            news.push(News::Offline(handle));
        }
        self.waiting.push(Reverse((self.clock.now() + rand::random_range(PAUSE.0..PAUSE.1), handle)));
    }
}

fn send<T>(network: &mut Network<T>, socket: ConnectionId, packet: &Packet) {
    let bytes = packet.encode().expect("no packet of a device's is too large");
    network.write(socket, |output| output.extend_from_slice(bytes.as_ref()));
}
