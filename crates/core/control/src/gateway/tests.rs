//! A gateway before the brokers `1` and `2`, each of which has two lanes with one shard each.

use ledger::{GenerationId, OpenGeneration, Owner, Revision, ShardRecord, SwapId, Versioned};

use super::*;

const ENTRANCES: Entrances = Entrances { pulsar: 100, mqtt: Some(98), http: Some(99) };

fn broker(number: u8, leaving: bool) -> Change {
    let (incarnation, host) = (Incarnation(number.into()), number.to_string());
    let record = BrokerRecord {
        incarnation,
        host: host.as_str().into(),
        port: 10,
        lanes: 2,
        http_port: 19,
        leaving,
        ..Default::default()
    };
    Change::Broker(host.into(), Some(record))
}

fn shard(shard: u32, owner: u8) -> Change {
    let value = ShardRecord {
        epoch: Default::default(),
        owner: Owner { name: "".into(), incarnation: Incarnation(owner.into()) },
        open: Some(OpenGeneration::default()),
        written_by: SwapId(1),
        fork: None,
        given_up_below: GenerationId(0),
        predecessor: None,
    };
    Change::Shard(ShardId(shard), Versioned { value, revision: Revision(1) })
}

fn answer(gateway: &mut Gateway, number: u8, health: Health) {
    let welcome =
        Welcome { broker: Incarnation(number.into()), health, mqtt_port: Some(18), takes_header: false };
    gateway.on_check(welcome.broker, Some(Answer { address: [10, 0, 0, number].into(), welcome }));
}

fn miss(gateway: &mut Gateway, number: u8, checks: u32) {
    (0..checks).for_each(|_| gateway.on_check(Incarnation(number.into()), None));
}

fn unchecked(lane_ports: Range<u16>) -> Gateway {
    let mut gateway = Gateway::new(ENTRANCES, lane_ports);
    let shards = [shard(0, 1), shard(1, 1), shard(2, 2), shard(3, 2)];
    gateway.observe(&[broker(1, false), broker(2, false)], Time(0));
    gateway.observe(&shards, Time(0));
    gateway.observe(&[Change::Following(true)], Time(0));
    gateway
}

fn healthy() -> Gateway {
    let mut gateway = unchecked(101..105);
    answer(&mut gateway, 1, Health::Ready);
    answer(&mut gateway, 2, Health::Ready);
    gateway
}

/// Those of a broker's ports to which connections may go on.
fn kept(gateway: &Gateway, number: u8) -> Vec<u16> {
    let onward = gateway.plan().kept.into_iter().map(|(_, onward)| onward);
    let ports = onward.filter(|it| it.ip() == IpAddr::from([10, 0, 0, number])).map(|it| it.port());
    BTreeSet::from_iter(ports).into_iter().collect()
}

/// How many lanes get the new callers of the service URL.
fn entrances(gateway: &Gateway) -> usize {
    gateway.plan().offered.get(&ENTRANCES.pulsar).map_or(0, Vec::len)
}

const ALL: [u16; 4] = [10, 11, 18, 19];

#[test]
fn a_silent_broker_loses_new_callers_at_once_and_its_clients_with_its_shards() {
    let mut gateway = healthy();
    miss(&mut gateway, 1, 1);
    assert_eq!(entrances(&gateway), 4);
    miss(&mut gateway, 1, 1);
    assert_eq!((entrances(&gateway), kept(&gateway, 1)), (2, ALL.into()));
    gateway.observe(&[shard(0, 2)], Time(0));
    assert_eq!(kept(&gateway, 1), [11, 18, 19]);
    gateway.observe(&[shard(1, 2)], Time(0));
    assert_eq!((kept(&gateway, 1), kept(&gateway, 2)), (vec![], ALL.into()));
    answer(&mut gateway, 1, Health::Ready);
    assert_eq!((entrances(&gateway), kept(&gateway, 1)), (4, ALL.into()), "a well broker needs no shard");
}

#[test]
fn a_broker_that_is_cut_off_from_the_cluster_loses_all_but_its_operators() {
    let mut gateway = healthy();
    answer(&mut gateway, 1, Health::Unwell);
    gateway.observe(&[shard(0, 2), shard(1, 2)], Time(0));
    assert_eq!(kept(&gateway, 1), [19]);
}

#[test]
fn a_leaving_broker_keeps_its_clients_while_it_answers() {
    let mut gateway = healthy();
    answer(&mut gateway, 1, Health::Unwell);
    gateway.observe(&[broker(1, true), shard(0, 2), shard(1, 2)], Time(0));
    assert_eq!((entrances(&gateway), kept(&gateway, 1)), (2, ALL.into()));
    miss(&mut gateway, 1, MISSES_OF_SILENCE);
    assert!(kept(&gateway, 1).is_empty());
}

#[test]
fn without_a_takeover_clients_are_let_go_only_late_and_then_even_if_no_broker_is_well() {
    let mut gateway = healthy();
    miss(&mut gateway, 2, MISSES_OF_DEATH - 1);
    miss(&mut gateway, 1, MISSES_OF_DEATH - 1);
    assert_eq!((kept(&gateway, 1), kept(&gateway, 2)), (ALL.into(), ALL.into()));
    miss(&mut gateway, 1, 1);
    miss(&mut gateway, 2, 1);
    assert!(gateway.plan().kept.is_empty() && gateway.plan().offered.is_empty());
    answer(&mut gateway, 2, Health::Serving);
    assert_eq!((entrances(&gateway), kept(&gateway, 1)), (2, vec![]));
}

#[test]
fn no_client_goes_to_a_run_that_does_not_know_the_gateway() {
    let mut gateway = unchecked(101..105);
    answer(&mut gateway, 2, Health::Ready);
    let welcome =
        Welcome { broker: Incarnation(7), health: Health::Ready, mqtt_port: None, takes_header: false };
    gateway.on_check(Incarnation(1), Some(Answer { address: [10, 0, 0, 1].into(), welcome }));
    assert_eq!((gateway.has_heard_enough(), kept(&gateway, 1)), (false, vec![]));
    miss(&mut gateway, 1, MISSES_OF_DEATH);
    assert!(gateway.has_heard_enough());
}

#[test]
fn a_lane_keeps_its_port_and_one_without_gets_the_next_that_is_free() {
    let mut gateway = healthy();
    let before = gateway.introduction("g").ports;
    assert_eq!(BTreeSet::from_iter(before.values().copied()), (101..105).collect());
    gateway.observe(&[broker(0, false)], Time(0));
    assert_eq!((gateway.introduction("g").ports, gateway.lanes_without_port()), (before.clone(), 2));
    miss(&mut gateway, 1, MISSES_OF_DEATH);
    gateway.observe(&[Change::Broker("1".into(), None)], Time(0));
    let after = gateway.introduction("g").ports;
    assert_eq!(
        (after["2:10"], after["2:11"], gateway.lanes_without_port()),
        (before["2:10"], before["2:11"], 0)
    );
}

#[test]
fn a_broker_names_a_gateways_ports_to_its_clients_alone_even_after_it_has_hung_up_on_them() {
    let (own, other) = (IpAddr::from([10, 0, 0, 9]), IpAddr::from([10, 0, 0, 8]));
    let mut known = KnownGateways::default();
    known.on_introduction(own, Introduction { host: "g".into(), ports: [("1:10".into(), 101)].into() });
    assert_eq!(Vec::from_iter((0..100).flat_map(|_| known.tick())), [own]);
    let mapped = std::net::Ipv4Addr::new(10, 0, 0, 9).to_ipv6_mapped().into();
    assert_eq!(known.address_for(mapped, "1:10").as_deref(), Some("g:101"));
    assert_eq!(known.address_for(own, "2:10"), None);
    assert_eq!(known.address_for(other, "1:10").as_deref(), Some("1:10"));
}

#[test]
fn a_broker_without_a_lease_is_kept_for_as_long_as_it_answers() {
    let mut gateway = healthy();
    let before = gateway.plan();
    gateway.observe(&["1", "2"].map(|name| Change::Broker(name.into(), None)), Time(0));
    assert_eq!(gateway.plan(), before);
    miss(&mut gateway, 1, MISSES_OF_DEATH);
    assert_eq!((gateway.brokers().count(), gateway.introduction("g").ports.len()), (1, 2));
}

#[test]
fn a_new_run_inherits_the_ports_in_whatever_order_the_lanes_came() {
    let mut first = Gateway::new(ENTRANCES, 101..119);
    (1..10).rev().for_each(|number| first.observe(&[broker(number, false)], Time(0)));
    let ports_with = |bequest| {
        let mut next = Gateway::new(ENTRANCES, 101..119);
        next.inherit(bequest);
        next.observe(&Vec::from_iter((1..10).map(|number| broker(number, false))), Time(0));
        next.introduction("g")
    };
    assert_ne!(ports_with(Bequest::new()), first.introduction("g"));
    assert_eq!(ports_with(first.plan().bequest), first.introduction("g"));
}

#[test]
fn a_gateway_that_is_expected_is_told_no_address_until_it_speaks_or_its_rules_have_lapsed() {
    let (own, mut known) = (IpAddr::from([10, 0, 0, 9]), KnownGateways::default());
    known.expect(own);
    (0..50).for_each(|_| drop(known.tick()));
    assert_eq!(known.address_for(own, "1:10"), None);
    (0..50).for_each(|_| drop(known.tick()));
    assert_eq!(known.address_for(own, "1:10").as_deref(), Some("1:10"));

    known.on_introduction(own, Introduction { host: "g".into(), ports: [("1:10".into(), 101)].into() });
    known.expect(own);
    assert_eq!(known.address_for(own, "1:10").as_deref(), Some("g:101"));
}
