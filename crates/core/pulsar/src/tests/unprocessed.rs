//! A consumer is never made to drop or ack what it has not processed.

use pulsar_wire::{Command, Connect, SubType};
use topics::ClientId;

use super::deduplication::JAVA;
use super::rig::*;

fn greet(rig: &mut Rig, client: ClientId, version: &str) {
    rig.greet(
        client,
        &Connect { client_version: version.into(), protocol_version: 20, ..Connect::default() },
    );
}

#[test]
fn java_is_left_in_quiet_before_a_move_and_backs_off_after_it_unless_it_has_no_order() {
    for kind in [SubType::Exclusive, SubType::Failover, SubType::KeyShared, SubType::Shared] {
        let mut rig = Rig::new();
        greet(&mut rig, A, JAVA);
        rig.consume(A, subscribe(kind), 10);
        rig.with(|topics, _| topics.set_moving(true));
        rig.fill(1);
        assert_eq!(rig.received(A).is_empty(), kind != SubType::Shared);

        let old = rig.claim(|_| false);
        old.abandon(Some("next"), &mut Wire(&mut rig.outbox, &mut Default::default()), &mut rig.shared);
        let [Command::CloseConsumer(close)] = &rig.heard(A)[..] else { panic!("it was not sent on") };
        assert_eq!(close.assigned_broker_url.is_none(), kind != SubType::Shared);
    }
}
