//! The door of broker `a`, in a cluster in which `b` has two lanes.

use budget::Budget;
use ledger::{
    BrokerRecord, GenerationId, OpenGeneration, Owner, Revision, ShardId, ShardRecord, SwapId, Versioned,
};
use pulsar_wire::Connect;

use security::TokenKeys;

use super::*;

const CLUSTER: ClusterId = ClusterId(77);
const A: Incarnation = Incarnation(1);
const B: Incarnation = Incarnation(2);

fn broker(name: &str, incarnation: Incarnation) -> Change {
    let record = BrokerRecord { incarnation, host: name.into(), port: 10, lanes: 2, ..Default::default() };
    Change::Broker(name.into(), Some(record))
}

fn shard(shard: u32, incarnation: Incarnation, is_open: bool) -> Change {
    let value = ShardRecord {
        epoch: Default::default(),
        owner: Owner { name: "".into(), incarnation },
        open: is_open.then(OpenGeneration::default),
        written_by: SwapId(1),
        fork: None,
        given_up_below: GenerationId(0),
        predecessor: None,
    };
    Change::Shard(ShardId(shard), Versioned { value, revision: Revision(1) })
}

fn origin() -> Origin {
    Origin { address: [7; 16], holder: "the address 7".into(), announced: None }
}

fn door() -> Door {
    let mut door = Door::new(CLUSTER, A, Timeouts::default());
    for change in [broker("a", A), broker("b", B), shard(0, B, true), shard(1, B, true), shard(2, B, true)] {
        assert!(door.observe(&change, Time(0)).is_empty());
    }
    door
}

fn asking_for(lane: &str) -> Command {
    Connect { proxy_to_broker_url: Some(lane.into()), ..Default::default() }.into()
}

fn admit(door: &Door, first: &mut Command, keys: Option<&TokenKeys>, time: Time) -> Result<Way, TurnedAway> {
    let share_of = |holder: &str| Budget::<String>::new(100).account(holder);
    let token = keys.map(|keys| crate::Authorisation::examine(first, keys, Now::default().wall));
    door.admit(first, origin(), token.as_ref(), share_of, Now { time, ..Now::default() })
}

fn relays(door: &Door, lane: &str, time: Time) -> bool {
    matches!(admit(door, &mut asking_for(lane), None, time), Ok(Way::Relay(address, _)) if address == lane)
}

#[test]
fn a_lane_may_be_named_by_its_url_and_any_other_url_gets_an_error() {
    let way = |lane| admit(&door(), &mut asking_for(lane), None, Time(0));
    assert!(matches!(way("pulsar://a:11"), Ok(Way::HandOver(1))));
    assert!(matches!(way("pulsar+ssl://b:10/"), Ok(Way::Relay(address, _)) if address == "b:10"));
    assert!(matches!(way("http://b:10"), Err(TurnedAway::With(_))));
}

#[test]
fn its_own_lanes_get_the_socket_and_only_members_lanes_get_a_relay() {
    let door = door();
    assert!(matches!(admit(&door, &mut Connect::default().into(), None, Time(0)), Ok(Way::HandOver(0))));
    assert!(matches!(admit(&door, &mut asking_for("a:11"), None, Time(0)), Ok(Way::HandOver(1))));
    assert!(relays(&door, "b:10", Time(0)) && relays(&door, "b:11", Time(0)));
    for lane in ["b:9", "b:12", "b:19", "b:+10", "b:010", "bb:10", "c:10", "b", ""] {
        assert!(
            matches!(admit(&door, &mut asking_for(lane), None, Time(0)), Err(TurnedAway::NoSuchLane(_))),
            "{lane}"
        );
    }
}

#[test]
fn a_caller_without_a_token_or_with_a_forged_mark_gets_no_further() {
    let mut first = asking_for("b:10");
    assert!(matches!(admit(&door(), &mut first, Some(&TokenKeys::default()), Time(0)), Ok(Way::HandOver(0))));
    assert!(first.refuse_options().is_some(), "that lane would serve it in the other's place");
    let mut forged = Connect::default();
    Mark { door: A, origin: origin() }.put(&mut forged, ClusterId(78));
    assert!(matches!(admit(&door(), &mut forged.into(), None, Time(0)), Err(TurnedAway::With(_))));
}

#[test]
fn the_address_that_a_proxy_has_given_is_passed_on_only_once_every_lane_can_read_it() {
    let announced = Origin { announced: Some([9; 16]), ..origin() };
    let passed_on = |door: &Door| {
        let (mut first, share_of) = (asking_for("b:10"), |it: &str| Budget::<String>::new(9).account(it));
        door.admit(&mut first, announced.clone(), None, share_of, Now::default()).unwrap();
        let Command::Connect(mut connect) = first else { unreachable!() };
        Mark::take(&mut connect, CLUSTER).unwrap().origin
    };
    let mut door = door();
    assert_eq!(passed_on(&door), origin());
    door.observe(&Change::Level(Level::TWO), Time(0));
    assert_eq!(passed_on(&door), announced);
}

#[test]
fn a_caller_is_relayed_once_at_most() {
    let (door, mut first) = (door(), asking_for("b:10"));
    assert!(matches!(admit(&door, &mut first, None, Time(0)), Ok(Way::Relay(..))));
    assert!(matches!(admit(&door, &mut first.clone(), None, Time(0)), Err(TurnedAway::NoSuchLane(_))));
    let mut its_own = Door::new(CLUSTER, B, Timeouts::default());
    its_own.observe(&broker("b", B), Time(0));
    assert!(matches!(admit(&its_own, &mut first, None, Time(0)), Ok(Way::HandOver(0))));
}

#[test]
fn relays_end_when_their_lane_has_lost_its_last_open_shard() {
    let mut door = door();
    for change in [shard(4, B, false), shard(0, A, true), shard(2, B, true), broker("b", B)] {
        assert!(door.observe(&change, Time(0)).is_empty());
    }
    assert_eq!(door.observe(&shard(2, A, true), Time(0)), ["b:10"]);
    assert!(!relays(&door, "b:10", Time(1)) && relays(&door, "b:11", Time(1)));
    assert!(relays(&door, "b:10", Time(0) + Timeouts::default().patience()));
    door.observe(&shard(6, B, false), Time(1));
    assert!(relays(&door, "b:10", Time(1)));
}

#[test]
fn relays_end_when_their_broker_has_gone_or_restarted() {
    let mut door = door();
    assert_eq!(door.observe(&broker("b", Incarnation(3)), Time(0)), ["b:10", "b:11"]);
    assert!(door.observe(&shard(1, A, true), Time(0)).is_empty() && relays(&door, "b:11", Time(0)));
    assert_eq!(door.observe(&Change::Broker("b".into(), None), Time(0)), ["b:10", "b:11"]);
    assert!(!relays(&door, "b:11", Time(0)));
}

#[test]
fn stuck_sockets_hold_no_more_than_is_stated() {
    for sockets in [1, 256, 4096, 150_000] {
        let held: usize = (1..=sockets).map(Door::read_bytes_max).sum();
        assert!(held < (64 << 20) + sockets * (4 << 10));
    }
}

#[test]
fn a_broker_is_given_up_only_with_the_last_shard_of_its_last_lane() {
    let mut lanes = door().lanes;
    let given_up =
        [0, 2, 1].map(|taken| lanes.observe(&shard(taken, A, true), Time(0)).and_then(|it| it.broker));
    assert_eq!(given_up, [None, None, Some(B)]);
}

#[test]
fn a_broker_that_is_leaving_keeps_its_relays_until_it_has_gone() {
    let (mut door, mut leaving) = (door(), broker("b", B));
    if let Change::Broker(_, Some(record)) = &mut leaving {
        record.leaving = true;
    }
    for change in [leaving, shard(0, A, true), shard(1, A, true), shard(2, A, true)] {
        assert!(door.observe(&change, Time(0)).is_empty());
    }
    assert_eq!(door.observe(&Change::Broker("b".into(), None), Time(0)), ["b:10", "b:11"]);
}

#[test]
fn a_lane_learns_where_a_relayed_client_is() {
    let mut first = asking_for("b:10");
    admit(&door(), &mut first, None, Time(0)).unwrap();
    let Command::Connect(connect) = &mut first else { panic!("it is still a Connect") };
    let mark = Mark::take(connect, CLUSTER).unwrap();
    assert_eq!((mark.door, mark.origin), (A, origin()));
    assert!(first.refuse_options().is_none());
}

#[test]
fn a_cut_off_broker_s_door_closes_its_relays_and_leads_to_no_lane_until_the_cut_ends() {
    let mut door = door();
    assert!(door.note_isolation(true) && !door.note_isolation(true));
    for mut first in [asking_for("b:10"), asking_for("a:10")] {
        assert!(matches!(admit(&door, &mut first, None, Time(0)), Err(TurnedAway::Shut)));
    }
    assert!(matches!(admit(&door, &mut Connect::default().into(), None, Time(0)), Ok(Way::HandOver(0))));
    assert!(!door.note_isolation(false) && relays(&door, "b:10", Time(0)));
}
