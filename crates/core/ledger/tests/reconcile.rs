//! The rules of repair: who plans, who is chosen, when a holder is released, and what may be dropped.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::Tenure;
use ledger::lineage::Provenance;
use ledger::reconcile::{Action, Gap, GenerationStatus, Roster, gaps, plan, resign};
use ledger::*;
use rand::SeedableRng;
use rand::rngs::SmallRng;

const PATIENCE: Duration = Duration::from_secs(60);
const START: Time = Time(0);

fn holder(node: &str) -> Holder {
    Holder { node: node.into(), disk: DiskId(1) }
}

fn seats(numbers: &[usize]) -> SeatSet {
    numbers.iter().copied().collect()
}

fn closed(nodes: &[&str], entries: u64) -> ClosedGeneration {
    let seat =
        |node: &&str| Some(Seat { node: (*node).into(), disk: DiskId(1), incarnation: Incarnation(1) });
    let open = OpenGeneration {
        id: GenerationId(5),
        tenure: Tenure(1),
        seats: nodes.iter().map(seat).collect(),
        ..Default::default()
    };
    open.close([(LedgerId(0), Extent { entries, bytes: entries })].into(), Vec::new(), WallTime(0)).unwrap()
}

/// Running nodes. The first letter of a name is its rack.
fn roster(nodes: &[&str]) -> Roster {
    let mut roster = Roster::new(PATIENCE);
    for &node in nodes {
        let (disk, incarnation, rack) = (DiskId(1), Incarnation(1), Some(node[..1].into()));
        let state = StorageState::Active;
        roster.set_record(
            START,
            node.into(),
            StorageRecord {
                address: "".into(),
                http_port: 0,
                disk,
                incarnation,
                rack,
                state,
                pledge: Default::default(),
                standing: Default::default(),
            },
        );
        roster.set_presence(START, node.into(), Some(Presence { incarnation, free_bytes: 1 << 40 }));
    }
    roster
}

fn silence(roster: &mut Roster, node: &str) {
    roster.set_presence(START, node.into(), None);
    assert!(roster.tick(START + PATIENCE));
}

fn plan_by(me: &str, closed: &ClosedGeneration, roster: &Roster, seed: u64) -> Option<ClosedGeneration> {
    plan(closed, me, roster, Replication::default(), &mut SmallRng::seed_from_u64(seed))
}

fn settle(
    closed: &ClosedGeneration,
    revision: Revision,
    me: &Holder,
    complete: SeatSet,
) -> Option<ClosedGeneration> {
    reconcile::settle(closed, revision, me, complete, &roster(&[]), Replication::default())
}

#[test]
fn the_first_running_holder_plans_once_patience_has_run_out() {
    let (closed, mut roster) = (closed(&["a", "b", "c"], 1), roster(&["a", "b", "c", "d"]));
    roster.set_presence(START, "a".into(), None);
    assert_eq!(plan_by("b", &closed, &roster, 0), None);
    assert!(roster.tick(roster.deadline()));
    assert_eq!(plan_by("c", &closed, &roster, 0), None);
    let planned = plan_by("b", &closed, &roster, 0).unwrap();
    assert_eq!(planned.repairs, [Repair { seat: 0, target: holder("d") }]);
    assert_eq!(planned.seats, closed.seats, "a plan releases nobody");

    roster.set_presence(START, "b".into(), None);
    assert_eq!(plan_by("c", &closed, &roster, 0), Some(planned));
}

#[test]
fn a_dead_target_is_replaced_and_a_returning_holder_ends_the_repair() {
    let all = ["a", "b", "c", "d", "e"];
    let (closed, mut sick) = (closed(&all[..3], 1), roster(&all));
    silence(&mut sick, "c");
    let first = plan_by("a", &closed, &sick, 0).unwrap();
    sick.set_presence(START, first.repairs[0].target.node.clone(), None);
    let second = plan_by("a", &first, &sick, 0).unwrap();
    assert!(second.repairs.len() == 1 && second.repairs != first.repairs);
    assert_eq!(plan_by("a", &second, &roster(&all), 0), Some(closed));
}

#[test]
fn a_disk_that_is_declared_lost_neither_plans_nor_keeps_its_seat_and_a_draining_node_is_no_target() {
    let closed = closed(&["a", "b", "c"], 1);
    let mut roster = roster(&["a", "b", "c", "d", "e"]);
    for (node, state) in [("a", StorageState::Lost), ("d", StorageState::Draining)] {
        let record = StorageRecord { state, ..roster.record(node).unwrap().clone() };
        roster.set_record(START, node.into(), record);
    }
    assert_eq!(["a", "b", "unknown"].map(|node| roster.is_readable(&holder(node))), [false, true, false]);
    assert_eq!(plan_by("a", &closed, &roster, 0), None);
    for seed in 0..20 {
        let planned = plan_by("b", &closed, &roster, seed).unwrap();
        assert_eq!(planned.repairs, [Repair { seat: 0, target: holder("e") }]);
    }
    roster.set_presence(START, "c".into(), None);
    assert!(!roster.is_readable(&holder("c")));
}

#[test]
fn two_seats_get_a_target_each_which_can_give_its_own_back() {
    let closed = closed(&["a", "b", "c"], 1);
    let mut roster = roster(&["a", "b", "c", "d", "e"]);
    roster.set_presence(START, "b".into(), None);
    silence(&mut roster, "c");
    for seed in 0..20 {
        let planned = plan_by("a", &closed, &roster, seed).unwrap();
        let [first, second] = &planned.repairs[..] else { panic!("{planned:?}") };
        assert_ne!(first.target, second.target);
        assert_eq!(plan_by("a", &planned, &roster, seed), None);
        assert_eq!(
            [&holder("a"), &second.target].map(|disk| planned.share_of(disk)),
            [seats(&[0]), seats(&[2])]
        );
        assert_eq!(resign(&planned, &first.target).unwrap().repairs, std::slice::from_ref(second));
    }
}

#[test]
fn an_entry_is_expected_of_its_write_set_and_of_every_extra_holder() {
    let closed = ClosedGeneration { extra_holders: vec![holder("x")], ..closed(&["a", "b", "c", "d"], 1) };
    let holders = closed.holders_of(Replication::new(4, 3, 2).unwrap(), LedgerId(1), 0);
    assert!(holders.map(|holder| &holder.node).eq(["b", "c", "d", "x"]));
}

#[test]
fn targets_spread_over_the_racks_that_the_write_set_does_not_use() {
    let closed = closed(&["a1", "b1", "c1"], 1);
    let mut roster = roster(&["a1", "a2", "b1", "b2", "c1", "c2", "c3", "d1"]);
    silence(&mut roster, "c1");
    let mut chosen = BTreeMap::<_, u32>::new();
    for seed in 0..300 {
        *chosen
            .entry(plan_by("a1", &closed, &roster, seed).unwrap().repairs[0].target.node.clone())
            .or_default() += 1;
    }
    assert!(chosen.keys().eq(["c2", "c3", "d1"]) && chosen.values().all(|&times| times > 70), "{chosen:?}");
}

#[test]
fn only_a_complete_target_on_the_planned_disk_takes_the_seat() {
    let mut closed = closed(&["a", "b", "c"], 1);
    closed.repairs.push(Repair { seat: 2, target: holder("d") });
    assert_eq!(settle(&closed, Revision(1), &holder("d"), seats(&[])), None);
    assert_eq!(settle(&closed, Revision(1), &Holder { disk: DiskId(2), ..holder("d") }, seats(&[2])), None);
    assert_eq!(
        settle(&closed, Revision(1), &holder("d"), seats(&[2])),
        Some(ClosedGeneration {
            released: [("c".into(), Revision(1))].into(),
            ..self::closed(&["a", "b", "d"], 1)
        })
    );
}

#[test]
fn a_seat_does_not_move_onto_the_only_other_copy() {
    let mut closed = ClosedGeneration {
        extra_holders: vec![holder("x")],
        vouched: seats(&[0]),
        ..closed(&["a", "b", "c"], 1)
    };
    let mut roster = roster(&["a", "b", "c", "x"]);
    silence(&mut roster, "a");
    assert_eq!(plan_by("b", &closed, &roster, 0), None);
    closed.vouched = seats(&[0, 1]);
    assert_eq!(plan_by("b", &closed, &roster, 0).unwrap().repairs, [Repair { seat: 0, target: holder("x") }]);
}

#[test]
fn a_lost_seat_moves_onto_the_only_other_copy_only_if_no_seat_is_left_to_make_another() {
    let mut closed = ClosedGeneration { extra_holders: vec![holder("x")], ..closed(&["a", "b"], 1) };
    closed.seats.push(None);
    closed.repairs.push(Repair { seat: 2, target: holder("t") });
    let mut roster = roster(&["a", "b", "t", "x"]);
    let declare_lost = |roster: &mut Roster, node: &str| {
        let record = StorageRecord { state: StorageState::Lost, ..roster.record(node).unwrap().clone() };
        roster.set_record(START, node.into(), record);
    };
    let moves_to_x = |planner, closed: &ClosedGeneration, roster: &Roster| {
        plan_by(planner, closed, roster, 0)
            .is_some_and(|planned| planned.repairs.iter().any(|repair| repair.target == holder("x")))
    };
    declare_lost(&mut roster, "a");
    assert!(!moves_to_x("b", &closed, &roster));
    assert!(moves_to_x("b", &ClosedGeneration { vouched: seats(&[1]), ..closed.clone() }, &roster));
    declare_lost(&mut roster, "b");
    assert!(moves_to_x("x", &closed, &roster));
}

#[test]
fn extra_holders_go_only_when_every_seat_has_vouched() {
    let plain = closed(&["a", "b", "c"], 1);
    let mut closed = ClosedGeneration { extra_holders: vec![holder("x")], ..plain.clone() };
    assert_eq!(settle(&closed, Revision(1), &holder("x"), seats(&[0, 1, 2])), None);
    for (seat, node) in ["a", "b", "c"].into_iter().enumerate() {
        assert_eq!(closed.extra_holders, [holder("x")]);
        closed = settle(&closed, Revision(1), &holder(node), seats(&[seat])).unwrap();
    }
    assert_eq!(closed, ClosedGeneration { released: [("x".into(), Revision(1))].into(), ..plain });
}

#[test]
fn a_generation_is_dropped_only_behind_a_later_open_one_and_if_nothing_names_the_node() {
    let mut record = closed(&["a", "b", "c"], 1);
    record.extra_holders.push(holder("x"));
    record.repairs.push(Repair { seat: 0, target: holder("t") });
    record.released.insert("z".into(), Revision(1));
    let record = Versioned { revision: Revision(2), value: record };
    let key = |number| ledger::Key { generation: GenerationId(number), ..Default::default() };
    let own = |closed| GenerationStatus {
        open: Some(key(6)),
        provenance: Provenance::Own,
        is_stopped: false,
        is_in_doubt: false,
        roll_call: Some(RollCallId(1)),
        closed,
    };
    let action = |status: GenerationStatus, node| status.action(GenerationId(5), node, Some(Revision(1)));
    for node in ["a", "x", "t"] {
        assert_eq!(action(own(Some(record.clone())), node), Action::Reconcile(record.clone()));
    }
    assert_eq!(
        [action(own(Some(record.clone())), "z"), action(own(None), "a")],
        [Action::Drop, Action::Drop]
    );
    assert_eq!(action(GenerationStatus { open: Some(key(5)), ..own(None) }, "a"), Action::Open);
    assert_eq!(action(GenerationStatus { is_stopped: true, ..own(None) }, "a"), Action::Keep);
    for provenance in [Provenance::Foreign, Provenance::GivenUp, Provenance::CutShort] {
        for open in [None, Some(4), Some(5), Some(6)] {
            assert_eq!(
                action(GenerationStatus { open: open.map(key), provenance, ..own(None) }, "a"),
                Action::Keep
            );
        }
    }

    // The store may have forgotten the repair that gave the node its copy, even after an earlier release.
    assert_eq!(action(own(Some(record.clone())), "y"), Action::Offer(record.clone()));
    for named in [None, Some(Revision(2))] {
        assert_eq!(
            own(Some(record.clone())).action(GenerationId(5), "z", named),
            Action::Offer(record.clone())
        );
    }
}

#[test]
fn gaps_are_exactly_the_seats_entries_that_are_neither_held_nor_given_up() {
    for nodes in [&["a", "b", "c"][..], &["a", "b", "c", "d", "e"]] {
        let replication = Replication::new(5, 3, 2).unwrap();
        let mut closed = closed(nodes, 700);
        let (held, lost) = (vec![0..10, 60..200, 650..900], vec![5..20, 300..301]);
        closed.lost.insert(LedgerId(0), lost.clone());
        let is_wanted = |entry: &u64| {
            replication.for_seats(nodes.len()).write_set(LedgerId(0), *entry).contains(1)
                && !held.iter().chain(&lost).any(|range| range.contains(entry))
        };
        let holdings = [(LedgerId(0), held.clone())].into();
        let found =
            gaps(&closed, replication, seats(&[1]), &holdings).flat_map(|Gap { entries, .. }| entries);
        assert!(found.eq((0..700).filter(is_wanted)));
    }
}

#[test]
fn a_holder_that_has_everything_has_no_gap_at_all() {
    let (closed, mut held) = (closed(&["a", "b", "c"], 10), Ranges::new());
    held.entry(LedgerId(0)).or_default().push(0..10);
    assert_eq!(gaps(&closed, Replication::default(), seats(&[0]), &held).count(), 0);
}

/// When the metadata store does not answer, this is how a node knows which generation to ask about again.
#[test]
fn a_question_names_its_generation() {
    let key = closed(&["a", "b", "c"], 1).key(ShardId(1));
    assert_eq!(ledger::reconcile::Question::Read(key).key(), Some(key));
}

#[test]
fn two_seats_that_are_repaired_at_once_share_a_rack_neither_with_each_other_nor_with_the_third() {
    let closed = closed(&["a1", "b1", "c1"], 1);
    let mut roster = roster(&["a1", "a2", "b1", "c1", "d1", "d2", "e1"]);
    roster.set_presence(START, "b1".into(), None);
    silence(&mut roster, "c1");
    for seed in 0..20 {
        let planned = plan_by("a1", &closed, &roster, seed).unwrap();
        let mut racks: Vec<_> = planned.repairs.iter().map(|repair| &repair.target.node[..1]).collect();
        racks.sort_unstable();
        assert_eq!(racks, ["d", "e"]);
    }
}

#[test]
fn a_seat_that_moves_releases_its_holder_unless_it_moves_onto_an_extra_holder() {
    for (extra, is_released) in [("x", true), ("d", false)] {
        let closed = ClosedGeneration {
            extra_holders: vec![holder(extra)],
            repairs: vec![Repair { seat: 2, target: holder("d") }],
            ..closed(&["a", "b", "c"], 1)
        };
        let settled = settle(&closed, Revision(7), &holder("d"), seats(&[2])).unwrap();
        assert_eq!(settled.released.get("c"), is_released.then_some(&Revision(7)), "beside {extra}");
    }
}

/// Plans and carries out repairs until there are no more. Returns the first letter of each seat, and how many moved.
fn repaired(mut closed: ClosedGeneration, roster: &Roster, replication: Replication) -> (String, usize) {
    let mut moves = 0;
    loop {
        let me = roster.planner_of(&closed).unwrap().node.clone();
        let Some(planned) = plan(&closed, &me, roster, replication, &mut SmallRng::seed_from_u64(0)) else {
            let racks = closed.seats.iter().map(|seat| seat.as_ref().map_or("-", |holder| &holder.node[..1]));
            return (racks.collect(), moves);
        };
        closed = planned;
        for Repair { seat, target } in closed.repairs.clone() {
            closed = reconcile::settle(&closed, Revision(1), &target, seats(&[seat]), roster, replication)
                .unwrap();
            moves += 1;
        }
        assert!(moves < 20, "repair goes round in circles");
    }
}

fn sorted_racks(closed: ClosedGeneration, roster: &Roster) -> (String, usize) {
    let (racks, moves) = repaired(closed, roster, Replication::default());
    let mut racks: Vec<_> = racks.chars().collect();
    racks.sort_unstable();
    (racks.into_iter().collect(), moves)
}

fn with_an_empty_seat(nodes: &[&str]) -> ClosedGeneration {
    let mut closed = closed(nodes, 1);
    closed.seats.push(None);
    closed
}

fn set_free_bytes(roster: &mut Roster, node: &str, free_bytes: u64) {
    roster.set_presence(START, node.into(), Some(Presence { incarnation: Incarnation(1), free_bytes }));
}

const NINE: [&str; 9] = ["a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3"];

#[test]
fn a_generation_in_too_few_racks_is_spread_with_the_fewest_moves() {
    for (nodes, before, after, moves) in [
        (&NINE[..], ["a1", "a2", "b1"], "abc", 1),
        (&NINE[..], ["a1", "a2", "a3"], "abc", 2),
        (&NINE[..], ["a1", "b1", "c1"], "abc", 0),
        (&NINE[..6], ["a1", "a2", "a3"], "aab", 1),
        (&NINE[..6], ["a1", "a2", "b1"], "aab", 0),
    ] {
        let (closed, roster) = (closed(&before, 1), roster(nodes));
        assert_eq!(roster.is_badly_spread(&closed, Replication::default()), moves > 0);
        assert_eq!(sorted_racks(closed, &roster), (after.into(), moves), "{before:?}");
    }
}

#[test]
fn five_seats_that_three_racks_cannot_keep_apart_are_spread_as_far_as_they_can_be() {
    let (replication, roster) = (Replication::new(5, 3, 2).unwrap(), roster(&NINE));
    let (racks, _) = repaired(closed(&["a1", "a2", "a3", "b1", "b2"], 1), &roster, replication);
    let ring = racks.repeat(2);
    assert!(["aaa", "bbb", "ccc"].iter().all(|alone| !ring.contains(alone)) && ring.contains('c'), "{racks}");
    assert!(!roster.is_badly_spread(&closed(&["a1", "b1", "c1", "a2", "b2"], 1), replication));
}

#[test]
fn repair_waits_thirty_times_as_long_for_a_rack_and_then_keeps_the_old_copy() {
    let (closed, mut roster) = (closed(&["a1", "b1", "c1"], 1), roster(&NINE));
    NINE[6..].iter().for_each(|node| roster.set_presence(START, (*node).into(), None));
    roster.tick(START + 29 * PATIENCE);
    assert_eq!(plan_by("a1", &closed, &roster, 0), None);
    assert_eq!(plan_by("a1", &with_an_empty_seat(&["a1", "b1"]), &roster, 0), None);

    assert_eq!(roster.deadline(), START + 30 * PATIENCE);
    assert!(roster.tick(roster.deadline()));
    let planned = plan_by("a1", &closed, &roster, 0).unwrap();
    let target = &planned.repairs[0].target;
    let settled =
        reconcile::settle(&planned, Revision(1), target, seats(&[2]), &roster, Replication::default());
    assert_eq!(settled.unwrap().released, BTreeMap::new());

    set_free_bytes(&mut roster, "c2", 1 << 40);
    assert_eq!(
        plan_by("a1", &planned, &roster, 0).unwrap().repairs,
        [Repair { seat: 2, target: holder("c2") }]
    );
}

#[test]
fn repair_never_brings_all_seats_into_one_rack() {
    let mut roster = roster(&NINE);
    NINE[3..].iter().for_each(|node| roster.set_presence(START, (*node).into(), None));
    roster.tick(START + 30 * PATIENCE);
    assert_eq!(sorted_racks(closed(&["a1", "b1", "c1"], 1), &roster), ("aac".into(), 1));
}

#[test]
fn a_node_without_spare_room_takes_only_the_seats_that_were_its_own() {
    let mut roster = roster(&["a1", "a2", "b1", "c1", "c2"]);
    ["a2", "c1", "c2"].iter().for_each(|node| set_free_bytes(&mut roster, node, 1));
    assert_eq!(plan_by("a1", &with_an_empty_seat(&["a1", "b1"]), &roster, 0), None);
    assert_eq!(sorted_racks(closed(&["a1", "a2", "b1"], 1), &roster).1, 0);

    let mut emptied = closed(&["a1", "b1", "c1"], 1);
    emptied.seats[2].as_mut().unwrap().disk = DiskId(0);
    assert_eq!(
        plan_by("a1", &emptied, &roster, 0).unwrap().repairs,
        [Repair { seat: 2, target: holder("c1") }]
    );

    silence(&mut roster, "c1");
    roster.tick(START + 30 * PATIENCE);
    assert_eq!(plan_by("a1", &closed(&["a1", "b1", "c1"], 1), &roster, 0), None);
}

#[test]
fn the_first_of_a_rack_to_return_gives_only_its_spare_room() {
    let mut roster = roster(&["a1", "b1", "c1", "c2"]);
    set_free_bytes(&mut roster, "c1", 1);
    silence(&mut roster, "c2");
    assert_eq!(plan_by("a1", &with_an_empty_seat(&["a1", "b1"]), &roster, 0), None);
    roster.tick(START + 30 * PATIENCE);
    assert_eq!(plan_by("a1", &with_an_empty_seat(&["a1", "b1"]), &roster, 0), None);
    set_free_bytes(&mut roster, "c1", 1 << 40);
    assert_eq!(sorted_racks(with_an_empty_seat(&["a1", "b1"]), &roster), ("abc".into(), 1));
}

/// The node has only the room that is left to publishes, and is alone in its rack.
#[test]
fn repair_leaves_the_last_tenth_of_a_racks_only_node_to_publishes() {
    let mut roster = roster(&["a1", "b1", "c1"]);
    set_free_bytes(&mut roster, "c1", 1);
    assert_eq!(plan_by("a1", &with_an_empty_seat(&["a1", "b1"]), &roster, 0), None, "repair takes that room");
}

#[test]
fn a_node_that_names_no_rack_is_no_target_and_one_that_is_relabelled_hands_a_seat_on() {
    let mut roster = roster(&["a1", "b1", "b2", "c1", "c2", "u1"]);
    let relabel = |roster: &mut Roster, node: &str, rack: Option<&str>| {
        let record = StorageRecord { rack: rack.map(Into::into), ..roster.record(node).unwrap().clone() };
        roster.set_record(START, node.into(), record);
    };
    relabel(&mut roster, "u1", None);
    relabel(&mut roster, "c1", Some("b"));
    for seed in 0..20 {
        let planned = plan_by("a1", &closed(&["a1", "b1", "c1"], 1), &roster, seed).unwrap();
        assert!(matches!(&planned.repairs[..], [Repair { seat: 1 | 2, target }] if target.node == "c2"));
    }
}

#[test]
fn a_striped_drain_ends_although_the_only_nodes_that_could_take_its_seat_have_one() {
    let replication = Replication::new(5, 3, 2).unwrap();
    let mut roster = roster(&["a1", "a2", "a3", "a4", "b1", "b2", "c1"]);
    let draining = StorageRecord { state: StorageState::Draining, ..roster.record("b1").unwrap().clone() };
    roster.set_record(START, "b1".into(), draining);
    for seed in 0..20 {
        let (mut closed, rng) =
            (closed(&["a1", "a2", "b1", "c1", "b2"], 1), &mut SmallRng::seed_from_u64(seed));
        for _ in 0..4 {
            let planner = &roster.planner_of(&closed).unwrap().node;
            let Some(planned) = plan(&closed, planner, &roster, replication, rng) else { break };
            assert_eq!(plan(&planned, planner, &roster, replication, rng), None, "the plan stands");
            let Repair { seat, target } = &planned.repairs[0];
            closed = reconcile::settle(&planned, Revision(1), target, seats(&[*seat]), &roster, replication)
                .unwrap();
            let is_outside = |seat: usize| !closed.seats[seat].as_ref().unwrap().node.starts_with('a');
            assert!(replication.write_sets().all(|set| set.iter().any(is_outside)), "{closed:?}");
        }
        assert!(closed.named().all(|holder| holder.node != "b1"), "{closed:?}");
    }
}

#[test]
fn a_node_without_a_rack_refills_a_seat_of_its_last_disk_that_no_other_can_take() {
    let mut roster = roster(&["a1", "a2", "a3", "b1", "c1", "u1"]);
    let emptied = StorageRecord { rack: None, disk: DiskId(2), ..roster.record("u1").unwrap().clone() };
    roster.set_record(START, "u1".into(), emptied);
    let striped = closed(&["b1", "c1", "u1", "a1", "a2"], 1);
    assert_eq!(repaired(striped, &roster, Replication::new(5, 3, 2).unwrap()), ("bcuaa".into(), 1));
    assert_eq!(sorted_racks(closed(&["a1", "b1", "u1"], 1), &roster), ("abc".into(), 1));
}

#[test]
fn a_drain_is_foreseen_to_stop_exactly_if_repair_finds_no_move() {
    for (spare, stops) in [("a5", true), ("b3", false)] {
        let replication = Replication::new(7, 3, 2).unwrap();
        let mut roster = roster(&["a1", "a2", "a3", "a4", "b1", "c1", "d1", "e1", spare]);
        for node in ["b1", "e1"] {
            let draining =
                StorageRecord { state: StorageState::Draining, ..roster.record(node).unwrap().clone() };
            roster.set_record(START, node.into(), draining);
        }
        let closed = closed(&["a1", "a2", "b1", "a3", "a4", "c1", "d1"], 1);
        assert_eq!(reconcile::Outlook::new(&closed, &roster, replication).stops_a_drain(), stops);
        assert_eq!(
            plan(&closed, "a1", &roster, replication, &mut SmallRng::seed_from_u64(0)).is_none(),
            stops
        );
    }
}
