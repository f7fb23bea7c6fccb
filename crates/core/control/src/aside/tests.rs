use std::collections::BTreeSet;

use ledger::{BrokerRecord, Incarnation};

use super::*;

fn broker(name: &str, leaving: Option<bool>) -> Change {
    let record = |leaving| BrokerRecord { incarnation: Incarnation(1), leaving, ..BrokerRecord::default() };
    Change::Broker(name.into(), leaving.map(record))
}

fn me() -> Owner {
    Owner { name: "me".into(), incarnation: Incarnation(1) }
}

/// What holds in each second. As it is made, a firewall keeps clients from this broker, and not from its heir.
struct World {
    has_clients: fn(u64) -> bool,
    is_sent_clients: fn(u64) -> bool,
    reaches_itself: fn(u64) -> bool,
    heir_has_clients: bool,
    heir_is_doubted: fn(u64) -> bool,
    heir_is_ready: fn(u64) -> bool,
    has_idle_clients: bool,
    can_be_spared: fn(u64) -> bool,
    is_cut_off: bool,
    /// So many more heirs never answer.
    silent_heirs: usize,
}

const FIREWALL: World = World {
    has_clients: |_| false,
    is_sent_clients: |_| true,
    reaches_itself: |_| true,
    heir_has_clients: true,
    heir_is_doubted: |_| false,
    heir_is_ready: |_| true,
    has_idle_clients: false,
    can_be_spared: |_| true,
    is_cut_off: false,
    silent_heirs: 0,
};

impl World {
    /// The seconds at which the broker stands aside and returns, in turn, and whether it is doubted in the end.
    fn run(&self) -> (Vec<u64>, bool) {
        let mut aside = Aside::new(me(), 2);
        let silent = (0..self.silent_heirs).map(|nth| broker(&nth.to_string(), Some(false)));
        for change in
            silent.chain([Change::Following(true), broker("me", Some(false)), broker("heir", Some(false))])
        {
            aside.observe(&change);
        }
        let (mut changes, mut pinged_at) = (Vec::new(), None);
        for second in 1..=1000 {
            aside.observe(&broker("a leaver", (!(self.can_be_spared)(second)).then_some(true)));
            let survey = aside.survey(&self.own(second - 1, pinged_at));
            let is_asked = survey.heirs.iter().any(|(name, _)| name == "heir");
            let findings = Findings {
                heirs: Vec::from_iter((is_asked && (self.heir_is_ready)(second)).then(|| self.heir(second))),
                reaches_itself: survey.dials_itself.then(|| (self.reaches_itself)(second)),
            };
            let concluded = aside.conclude(&self.own(second, pinged_at), &findings, Time(second * 1_000_000));
            if concluded.pings_clients {
                pinged_at = Some(second);
            }
            if concluded.reason.is_some() == changes.len().is_multiple_of(2) {
                changes.push(second);
            }
        }
        (changes, aside.unreached.is_doubted())
    }

    fn changes(&self) -> Vec<u64> {
        self.run().0
    }

    fn own(&self, second: u64, pinged_at: Option<u64>) -> Own {
        let ponged = pinged_at.filter(|_| self.has_idle_clients).map(|at| Duration::from_secs(second - at));
        let lane = LaneStats {
            client_heard: (self.has_clients)(second).then_some(Duration::ZERO).or(ponged),
            storage_nodes_up: if self.is_cut_off { 1 } else { 3 },
            ..LaneStats::default()
        };
        Own { lanes: vec![lane], ..Own::default() }
    }

    fn heir(&self, second: u64) -> Vantage {
        Vantage {
            name: "heir".into(),
            client_heard: self.heir_has_clients.then_some(Duration::ZERO),
            referred_to: (self.is_sent_clients)(second).then(|| "me".into()).into_iter().collect(),
            is_doubted: (self.heir_is_doubted)(second),
            ..Vantage::default()
        }
    }
}

#[test]
fn a_broker_stands_aside_only_while_another_has_long_been_better_off() {
    let heir_is_ready = |second| matches!(second, 9..14 | 16..21 | 30..50);
    assert_eq!(World { is_cut_off: true, heir_is_ready, ..FIREWALL }.changes(), [35, 50]);
}

#[test]
fn one_ready_heir_among_many_that_are_cut_off_too_keeps_it_aside() {
    assert_eq!(World { is_cut_off: true, silent_heirs: 30, ..FIREWALL }.changes().len(), 1);
}

#[test]
fn a_backlog_is_left_only_to_a_broker_that_reaches_a_holder_and_all_that_this_one_does() {
    let nodes =
        |letters: &str| letters.chars().map(|it| it.to_string().into()).collect::<BTreeSet<NodeName>>();
    let lacking = |letters| Vantage { storage_nodes_down: nodes(letters), ..Vantage::default() };
    let mut rule = Outreached::default();
    for (own, heir, awaited, is_left, why) in [
        ("abc", "", "", false, "no read waits"),
        ("abc", "abc", "abc", false, "the holders are down for all"),
        ("abcd", "abc", "abc", false, "the heir's further node is no holder"),
        ("abc", "def", "abc", false, "the heir might pass the shards back"),
        ("abc", "ab", "abc", true, "the heir reaches a holder"),
        ("abc", "ab", "", true, "the read has left with its shard"),
        ("ab", "ab", "", false, "the link is back"),
        ("abc", "", "", false, "that read is forgotten"),
    ] {
        let lane = LaneStats { storage_nodes_awaited: nodes(awaited), ..LaneStats::default() };
        assert_eq!(rule.judge(&[lane], Some(&lacking(own)), &[lacking(heir)]).is_some(), is_left, "{why}");
    }
}

#[test]
fn a_broker_that_no_client_reaches_stands_aside_and_is_tried_ever_more_rarely() {
    assert_eq!(FIREWALL.changes(), [7, 127, 134, 614, 621]);
}

#[test]
fn one_that_cannot_reach_itself_stays_aside_until_it_can() {
    let has_clients = |second| second > 502;
    let world = World { reaches_itself: |it| it >= 500, has_clients, heir_has_clients: false, ..FIREWALL };
    assert_eq!(world.run(), (vec![7, 500], false));
}

#[test]
fn one_that_hears_any_client_or_is_only_idle_stays_although_it_cannot_reach_itself() {
    let translated = || World { reaches_itself: |_| false, ..FIREWALL };
    assert!(World { has_clients: |it| it % 6 == 0, ..translated() }.changes().is_empty());
    assert!(World { is_sent_clients: |_| false, ..translated() }.changes().is_empty());
    assert!(World { is_sent_clients: |it| (100..104).contains(&it), ..translated() }.changes().is_empty());
}

#[test]
#[should_panic(expected = "it stands aside")]
fn known_issue_rare_lookups_move_no_idle_broker_behind_a_translated_address() {
    let world = World { is_sent_clients: |it| it % 100 < 4, reaches_itself: |_| false, ..FIREWALL };
    assert!(world.changes().is_empty(), "it stands aside");
}

/// One client is let through. The others look it up again and again, and the heir serves all of them.
#[test]
#[should_panic(expected = "it keeps its shards")]
fn known_issue_a_broker_that_only_some_clients_reach_stands_aside() {
    assert!(!World { has_clients: |_| true, ..FIREWALL }.changes().is_empty(), "it keeps its shards");
}

#[test]
fn a_broker_stands_aside_however_seldom_its_barred_client_looks_it_up() {
    assert_eq!(World { is_sent_clients: |it| it % 70 > 65, ..FIREWALL }.changes()[..1], [138]);
    assert_eq!(World { is_sent_clients: |it| it % 400 > 395, ..FIREWALL }.changes()[..1], [798]);
}

#[test]
fn two_lookups_are_enough_however_they_fall_among_the_looks_and_one_is_not() {
    assert_eq!(
        World { is_sent_clients: |it| matches!(it, 19..=21 | 38..=40), ..FIREWALL }.changes()[..1],
        [40]
    );
    assert!(World { is_sent_clients: |it| matches!(it, 19..=21 | 23), ..FIREWALL }.changes().is_empty());
}

#[test]
fn lookups_alone_move_no_idle_client_and_no_broker_that_is_needed() {
    assert!(World { has_idle_clients: true, ..FIREWALL }.changes().is_empty());
    assert_eq!(World { can_be_spared: |it| (10..50).contains(&it), ..FIREWALL }.changes(), [10, 50]);
    assert_eq!(World { can_be_spared: |_| false, reaches_itself: |_| false, ..FIREWALL }.changes(), [7]);
}

#[test]
fn it_stands_aside_only_while_its_heir_is_better_off() {
    assert!(World { heir_has_clients: false, ..FIREWALL }.changes().is_empty());
    let world = World { heir_is_doubted: |it| it > 20, is_sent_clients: |it| it < 10, ..FIREWALL };
    assert_eq!(
        world.run(),
        (vec![7, 30], true),
        "unless it stayed in doubt, the heir would pass the shards back"
    );
    assert!(World { heir_is_doubted: |_| true, ..FIREWALL }.changes().is_empty());
}

#[test]
fn a_broker_can_be_spared_only_while_half_of_all_take_shards() {
    let mut brokers = Brokers::new(me());
    let mut hear = |name, leaving| {
        brokers.observe(&broker(name, leaving));
        [false, true].map(|is_aside| brokers.can_spare_me(is_aside))
    };
    assert_eq!(hear("a", Some(false)), [true, true]);
    assert_eq!(hear("z", Some(true)), [false, true], "z returns, if both have stood aside at once");
    assert_eq!(hear("a", Some(true)), [false, false]);
    assert_eq!(hear("z", Some(false)), [false, false]);
    assert_eq!(hear("a", None), [true, true]);
}

/// The seconds at which a broker that is always 200 ms late stands aside and returns. Its heir is so late, or silent.
fn changes_of_a_slow_broker(is_pinned: bool, heir_millis: fn(u64) -> Option<u64>) -> Vec<u64> {
    let mut aside = Aside::new(me(), 0);
    aside.observe(&broker("heir", Some(false)));
    let mut changes = Vec::new();
    for second in 1..=30 {
        let delays = Duration::from_millis(200 * second);
        let lane = LaneStats {
            promptness: lane::Promptness { samples: second, delays, pauses: 0 },
            ..LaneStats::default()
        };
        let own = Own { lanes: vec![lane], cpu_times: vec![Duration::ZERO], is_pinned, ..Own::default() };
        let strain =
            heir_millis(second).map(|millis| Strain { delay: Duration::from_millis(millis), effort: 0.0 });
        let heirs = Vec::from_iter(strain.map(|strain| Vantage { strain, ..Vantage::default() }));
        let concluded =
            aside.conclude(&own, &Findings { heirs, reaches_itself: None }, Time(second * 1_000_000));
        if concluded.reason.is_some() == changes.len().is_multiple_of(2) {
            changes.push(second);
        }
    }
    changes
}

#[test]
fn a_slow_broker_returns_when_its_heir_falls_silent_or_cannot_carry_the_load() {
    assert_eq!(changes_of_a_slow_broker(false, |_| Some(1)), [5]);
    assert_eq!(changes_of_a_slow_broker(false, |second| (second < 10).then_some(1)), [5, 10]);
    assert_eq!(changes_of_a_slow_broker(false, |second| Some(if second < 10 { 1 } else { 40 })), [5, 14]);
}

#[test]
fn a_slow_broker_keeps_its_shards_if_balancing_is_off() {
    assert!(changes_of_a_slow_broker(true, |_| Some(1)).is_empty());
}
