//! The rules that tell one history of a shard from another.

use ledger::lineage::Provenance::{CutShort, Foreign, GivenUp, Own};
use ledger::lineage::{Fork, Provenance, TenureEnd};
use ledger::replica::Replica;
use ledger::{
    Epoch, GenerationId, Incarnation, Key, OpenGeneration, Owner, ShardId, ShardRecord, SwapId, Tenure,
};
use rand::SeedableRng;
use rand::rngs::SmallRng;

const SHARD: ShardId = ShardId(3);
const OURS: Tenure = Tenure(0xa);
const OTHER: Tenure = Tenure(0xb);

fn key(generation: u64, tenure: Tenure) -> Key {
    Key { shard: SHARD, generation: GenerationId(generation), tenure }
}

/// A shard whose open generation is 5, of our tenure.
fn record() -> ShardRecord {
    ShardRecord {
        epoch: Epoch(7),
        open: Some(OpenGeneration { id: GenerationId(5), tenure: OURS, ..Default::default() }),
        written_by: SwapId(9),
        ..ShardRecord::unused(Owner { name: "broker".into(), incarnation: Incarnation(1) })
    }
}

fn fork(generation: u64) -> Fork {
    Fork::new(key(generation, OTHER), "a".into())
}

#[test]
fn the_open_tenure_is_the_stores_own_up_to_the_open_generation() {
    let provenance = |key| Provenance::of(key, Some(&record()), None);
    assert_eq!([4, 5, 6].map(|generation| provenance(key(generation, OURS))), [Own, Own, Foreign]);
    assert_eq!(provenance(key(4, OTHER)), Foreign);
    assert_eq!(Provenance::of(key(1, OURS), None, None), Foreign);
}

#[test]
fn a_tenure_that_has_ended_is_the_stores_own_up_to_its_end_and_only_its_last_generation_is_cut_short() {
    for (is_cut_short, expected) in [(false, [Own, Own, Foreign]), (true, [Own, CutShort, Foreign])] {
        let ended = Some(TenureEnd { last: GenerationId(3), is_cut_short });
        let provenance = |generation| Provenance::of(key(generation, OTHER), Some(&record()), ended);
        assert_eq!([2, 3, 4].map(provenance), expected);
    }
}

#[test]
fn only_foreign_generations_below_the_skipped_numbers_have_been_given_up() {
    let record = ShardRecord { given_up_below: GenerationId(5), ..record() };
    let provenance = |generation| Provenance::of(key(generation, OTHER), Some(&record), None);
    assert_eq!([3, 4, 5, 6].map(provenance), [GivenUp, GivenUp, Foreign, Foreign]);
}

#[test]
fn stopping_a_shard_deposes_its_owner_and_passes_for_no_swap_of_that_owners() {
    let stopped = fork(8).stop(Some(record()));
    let expected =
        ShardRecord { epoch: Epoch(8), written_by: SwapId(0), fork: Some(fork(8).into()), ..record() };
    assert_eq!(stopped, expected);
    assert_eq!([7, 8, 9].map(|newest| Fork::covers(Some(&stopped), key(newest, OURS))), [true, true, false]);
    assert!(!Fork::covers(Some(&record()), key(1, OURS)));
}

#[test]
fn newer_evidence_does_not_hide_that_an_import_has_begun() {
    let importing = Fork { is_importing: true, ..fork(8) }.stop(Some(record()));
    assert!(importing.fork.as_ref().unwrap().is_importing);
    let fork = fork(9).stop(Some(importing)).fork.unwrap();
    assert!(fork.is_importing);
    assert!(fork.advice().contains("import of its records unfinished"));
}

#[test]
fn the_numbers_go_on_far_beyond_the_newest_of_either_history() {
    let first_free = |newest| fork(newest).first_free_number(GenerationId(5)).0;
    assert_eq!([2, 8].map(first_free), [6 + (512 << 26), 9 + (512 << 26)]);
}

#[test]
fn an_operator_is_told_which_generations_are_at_stake() {
    assert!(fork(8).advice().contains("know of generation 8"));
    assert!(fork(8).gives_up(GenerationId(5)).contains("after its generation 5 to at least 8"));
}

#[test]
fn a_tenure_is_new_each_time_and_names_its_parent_and_no_other_ancestor() {
    let rng = &mut SmallRng::seed_from_u64(1);
    let first = Tenure::draw(None, rng);
    let [second, rival] = [(); 2].map(|()| Tenure::draw(Some(first), rng));
    let third = Tenure::draw(Some(second), rng);
    assert_ne!(second, rival);
    assert!(second.is_child_of(first) && rival.is_child_of(first) && third.is_child_of(second));
    assert!(!third.is_child_of(first) && !third.is_child_of(rival) && !first.is_child_of(second));
}

#[test]
fn a_generations_file_name_says_all_of_its_key() {
    let name = "shard-3-generation-5.000000000000000a";
    assert_eq!(key(5, OURS).to_string(), name);
    assert_eq!(Key::parse(name), Some(key(5, OURS)));
    assert_eq!(Key::parse("shard-3-generation-5"), None);
}

#[test]
fn a_watermark_rises_only_to_a_higher_number() {
    let mut replica = Replica::new(Incarnation(1), Default::default());
    for key in [key(0, OURS), key(2, OTHER), key(5, OURS), key(5, OTHER), key(4, OTHER)] {
        replica.observe(key);
    }
    assert_eq!((replica.watermarks(), replica.changes()), (vec![key(5, OURS)], 2));
    assert_eq!(replica.newest(SHARD), GenerationId(5));
}

#[test]
fn a_generation_is_known_to_postdate_the_start_only_from_the_first_that_this_process_took_an_append_to() {
    let mut replica = Replica::new(Incarnation(1), Default::default());
    replica.observe(key(4, OURS));
    replica.admit(Incarnation(1), key(5, OURS), Some(Default::default())).unwrap();
    let postdates_start = |generation| replica.postdates_start(SHARD, GenerationId(generation));
    assert_eq!([4, 5, 6].map(postdates_start), [false, true, true]);
}
