//! A device's way into the lane.

use lane::turn::{Driver, Step};
use lane::{ClientId, Decoded};
use mqtt_proto::v5;

use crate::Rig;

/// Offers a device's bytes, as a turn does.
pub fn read(rig: &mut Rig, client: ClientId, unread: &mut Vec<u8>) {
    let now = rig.now;
    let traffic = rig.port.traffic();
    traffic.begin_turn(now.time);
    let mut slice = traffic.begin_read(client, now.time).expect("the turn has just begun");
    loop {
        match rig.server.read(now, &mut slice, unread, &mut rig.port) {
            _ if !rig.port.open.contains(&client) => return,
            Decoded::Frame(Step::Throttled, _) | Decoded::Partial(_) => return,
            Decoded::Frame(_, length) => drop(unread.drain(..length)),
            Decoded::Malformed(reason) => {
                return rig.server.dismiss(client, lane::Dismissal::Malformed, &reason, &mut rig.port);
            }
        }
    }
}

pub fn encode(packet: impl Into<v5::Packet>) -> Vec<u8> {
    packet.into().encode().expect("it is not too large").as_ref().into()
}
