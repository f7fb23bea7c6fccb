//! Migrations between two topics in memory, there and back, which are killed at every call.
//!
//! The oracle is what applications would see. A run may end in a refusal only if the test has given it a reason.

mod applications;
mod topic;
mod world;

use std::cell::RefCell;

use migration::{BOOKMARK, Error, Kind, Snapshot, Surplus, Tuning};
use probe::Bug;
use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::{RngExt, SeedableRng};

use self::applications::{consume, publish};
use self::topic::Topic;
use self::world::{Side, World};

const TUNING: Tuning =
    Tuning { window_bytes: 1 << 20, window_entries: 4, anchor_spacing: 3, windows_per_mark: 2, chunk_gap: 4 };

type Verdict<T = ()> = Result<T, String>;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Copy,
    Finish,
    Tidy,
}

/// One run of the command, as the driver makes it.
fn run(world: &mut World, step: Step, fuse: Option<u32>) -> migration::Result<()> {
    (world.fuse, world.calls) = (fuse, 0);
    let (shared, leg) = (RefCell::new(world.clone()), world.leg);
    let (source, target) = (Side(&shared, world.source), Side(&shared, 1 - world.source));
    let finish = || {
        let moved = migration::finish(&source, &target, leg, TUNING, Surplus::Refuse, &mut |_| {})?;
        shared.borrow_mut().expiry = 0.0;
        if moved.snapshot == Snapshot::of(&source)? {
            Ok(())
        } else {
            Err(Error::Transient("the source has changed".into()))
        }
    };
    let outcome = match step {
        Step::Copy => migration::copy(&source, &target, leg, TUNING, &mut |_| {}),
        Step::Finish => finish(),
        Step::Tidy => migration::tidy(&target),
    };
    *world = shared.into_inner();
    outcome
}

/// Repeats a step until it ends. Its first runs are killed at these calls, some together with a server.
/// Returns false after a refusal that is due.
fn complete(world: &mut World, step: Step, fuses: &[u32], is_refusal_due: bool) -> Verdict<bool> {
    for attempt in 0..fuses.len() + 10 {
        match run(world, step, fuses.get(attempt).copied()) {
            Ok(()) => return Ok(true),
            Err(Error::Refused(_)) if is_refusal_due || world.has_hole => return Ok(false),
            Err(Error::Refused(why)) => return Err(format!("{step:?} is refused without a reason: {why}")),
            // A crash of Pulsar would now take the acks inside batches, as the command has warned.
            Err(Error::Transient(_)) if step == Step::Tidy => {}
            Err(Error::Transient(_)) => {
                let side = world.random.random_range(0..5);
                world.topics.get_mut(side).map(Topic::crash);
            }
        }
    }
    Err(format!("{step:?} never ends: {:?}", run(world, step, None)))
}

fn compare(world: &World) -> Verdict {
    let (source, target) = (&world.topics[world.source], &world.topics[1 - world.source]);
    let mut crashed = target.clone();
    crashed.crash();
    for name in source.subscriptions.keys().filter(|name| *name != BOOKMARK) {
        let (owed, has) = (source.owed(name), target.owed(name));
        if let Some(message) = owed.symmetric_difference(&has).next() {
            return Err(format!(
                "{name} {} {message:?}",
                if owed.contains(message) { "misses" } else { "repeats" }
            ));
        }
        // Pulsar does not save the acks inside a batch.
        if crashed.owed(name).iter().any(|(number, _)| !has.iter().any(|kept| kept.0 == *number)) {
            return Err(format!("{name} has acks that a crash takes away"));
        }
    }
    let (originals, copies) = (source.messages(), target.messages());
    let shared =
        copies.iter().filter(|copy| !source.dropped.contains(&copy.0) && !target.dropped.contains(&copy.0));
    if !shared
        .eq(originals.iter().filter(|it| !source.dropped.contains(&it.0) && !target.dropped.contains(&it.0)))
    {
        let [originals, copies] =
            [&originals, &copies].map(|all| all.iter().map(|it| it.0).collect::<Vec<_>>());
        return Err(format!("the source's messages {originals:?} differ from the target's {copies:?}"));
    }
    Ok(())
}

fn world_of(seed: u64) -> World {
    let mut random = Random::seed_from_u64(seed);
    let mut topic =
        || Topic::new([Kind::Pulsar, Kind::Ledgerline][random.random_range(0..2)], random.random_range(0..3));
    let mut topics = [topic(), topic()];
    topics[0].subscribe("first", false);
    World {
        topics,
        source: 0,
        leg: 1,
        random,
        fuse: None,
        calls: 0,
        expiry: 0.0,
        refusal: 0.0,
        has_hole: false,
    }
}

fn traffic(world: &mut World, numbers: &mut u64) {
    let (side, count) = (world.source, [0, 3, 12][world.random.random_range(0..3)]);
    publish(world, side, count, numbers);
    consume(world, side);
}

/// Three legs, with random kills, retention and expiry. In some, something goes wrong that must end in a refusal.
fn journey(seed: u64) -> Verdict {
    let (world, numbers) = (&mut world_of(seed), &mut 0);
    let fuses = |world: &mut World| {
        (0..world.random.random_range(0..4)).map(|_| world.random.random_range(1..150)).collect::<Vec<_>>()
    };
    let trims = world.random.random_bool(0.3);
    world.refusal = if world.random.random_bool(0.1) { 0.2 } else { 0.0 };
    let mut has_straggler = false;
    for _ in 0..3 {
        let (source, target) = (world.source, 1 - world.source);
        for _ in 0..world.random.random_range(1..4) {
            traffic(world, numbers);
            world.topics[source].trim(if trims { 5 } else { 0 });
            let fuses = fuses(world);
            if !complete(world, Step::Copy, &fuses, has_straggler)? {
                return Ok(());
            }
        }
        traffic(world, numbers);
        let is_spoilt = world.random.random_bool(0.05) && spoil(world);
        world.expiry = if world.random.random_bool(0.2) { 0.05 } else { 0.0 };
        let kills = fuses(world);
        if !complete(world, Step::Finish, &kills, is_spoilt || has_straggler)? {
            return Ok(());
        }
        if has_straggler {
            return Err("the way back has passed over a message that only the target had".into());
        }
        compare(world)?;
        world.topics[target].save();
        publish(world, target, 2, numbers);
        let kills = fuses(world);
        complete(world, Step::Tidy, &kills, false)?;
        has_straggler = check_stragglers(world, numbers)?;
        (world.source, world.leg) = (target, world.leg + 1);
    }
    Ok(())
}

/// The same number of legs, but the first source is deleted before the way back. Its server may not tell its topics apart.
fn journey_with_a_deletion(seed: u64) -> Verdict {
    let (world, numbers) = (&mut world_of(seed), &mut 0);
    world.topics[0].life.take_if(|_| seed.is_multiple_of(2));
    publish(world, 0, 12, numbers);
    for leg in 1..=3 {
        traffic(world, numbers);
        for step in [Step::Copy, Step::Finish, Step::Tidy] {
            complete(world, step, &[], false)?;
        }
        compare(world)?;
        if check_stragglers(world, numbers)? {
            break;
        }
        if leg == 1 {
            world.topics[0] = world.topics[0].successor(world.random.random());
        }
        (world.source, world.leg) = (1 - world.source, leg + 1);
    }
    Ok(())
}

/// Acks on the target the oldest message of a subscription, as its time to live could.
fn spoil(world: &mut World) -> bool {
    let target = &mut world.topics[1 - world.source];
    let first = target.subscriptions["first"].unacked.keys().next_back().copied();
    first.inspect(|&id| target.ack("first", id, None));
    target.save();
    first.is_some()
}

/// Now and then a producer stays behind on the source. Returns whether one has.
fn check_stragglers(world: &mut World, numbers: &mut u64) -> Verdict<bool> {
    let has_one = world.random.random_bool(0.05);
    if has_one {
        *numbers += 1;
        let metadata = message::Metadata { sequence_id: *numbers, ..Default::default() };
        world.topics[world.source].append(message::Body::compose(&metadata, b"late"), false);
    }
    world.fuse = None;
    let shared = RefCell::new(world.clone());
    match migration::has_stragglers(&Side(&shared, world.source), &Side(&shared, 1 - world.source)) {
        Ok(found) if found == has_one => Ok(has_one),
        found => Err(format!("asked for stragglers, it says {found:?}")),
    }
}

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("SEEDS").map_or(3000, |count| count.parse().unwrap())
}

#[test]
fn nothing_is_missed_or_repeated_there_and_back_through_random_faults() {
    for seed in seeds() {
        journey(seed).unwrap_or_else(|wrong| panic!("seed {seed}: {wrong}"));
    }
    assert!(probe::take_reached().contains_key("migration: a chunked message began before the reading"));
}

#[test]
fn a_namespace_that_was_deleted_and_filled_again_moves_on_whole() {
    for seed in seeds() {
        journey_with_a_deletion(seed).unwrap_or_else(|wrong| panic!("seed {seed}: {wrong}"));
    }
}

#[test]
fn a_topic_that_is_made_again_after_a_copy_is_refused() {
    for count in [0, 5] {
        let (world, numbers) = (&mut world_of(0), &mut 0);
        publish(world, 0, 12, numbers);
        complete(world, Step::Copy, &[], false).unwrap();
        let schemas = std::mem::take(&mut world.topics[0].schemas);
        world.topics[0] = world.topics[0].successor(false);
        world.topics[0].schemas = schemas;
        publish(world, 0, count, numbers);
        let refusal = run(world, Step::Finish, None).unwrap_err().to_string();
        assert!(refusal.contains("with the whole topic"), "{refusal}");
    }
}

#[test]
fn each_step_can_be_killed_at_every_call() {
    let mut kills = 0;
    for seed in 0..seeds().end / 100 {
        let (mut world, numbers) = (world_of(seed), &mut 0);
        for _ in 0..2 {
            let steps = [Step::Copy, Step::Finish, Step::Tidy];
            for (index, step) in steps.into_iter().enumerate() {
                if step != Step::Tidy {
                    traffic(&mut world, numbers);
                }
                let before = world.clone();
                complete(&mut world, step, &[], false).unwrap();
                for fuse in 1..=world.calls {
                    let mut killed = before.clone();
                    let rest = complete(&mut killed, step, &[fuse], false).and_then(|_| {
                        steps[index + 1..]
                            .iter()
                            .try_for_each(|&next| complete(&mut killed, next, &[], false).map(drop))
                    });
                    rest.and_then(|()| compare(&killed))
                        .unwrap_or_else(|wrong| panic!("seed {seed}, {step:?} at {fuse}: {wrong}"));
                    kills += 1;
                }
            }
            (world.source, world.leg) = (1 - world.source, world.leg + 1);
        }
    }
    assert!(kills > 3000, "only {kills} kills");
}

#[test]
fn acks_that_the_source_has_forgotten_are_kept_only_on_request() {
    let mut refusals = 0;
    for seed in 0..200 {
        let (world, numbers) = (&mut world_of(seed), &mut 0);
        publish(world, 0, 20, numbers);
        let before = world.topics[0].subscriptions["first"].clone();
        consume(world, 0);
        world.topics[1].kind = Kind::Ledgerline;
        complete(world, Step::Finish, &[], false).unwrap();
        let owed = world.topics[0].owed("first");
        world.topics[0].subscriptions.insert("first".into(), before);
        let has_forgotten = world.topics[0].owed("first") != owed;
        assert_eq!(complete(world, Step::Finish, &[], true), Ok(!has_forgotten), "seed {seed}");
        refusals += u32::from(has_forgotten);
        let shared = RefCell::new(world.clone());
        let moved =
            migration::finish(&Side(&shared, 0), &Side(&shared, 1), 1, TUNING, Surplus::Keep, &mut |_| {});
        assert_eq!(moved.unwrap().forgone > 0, has_forgotten, "seed {seed}");
        assert_eq!(shared.borrow().topics[1].owed("first"), owed, "seed {seed}");
    }
    assert!(refusals > 100);
}

#[test]
fn every_planted_bug_of_a_migration_is_caught() {
    for bug in [
        Bug::MigrationCountsEarlyChunks,
        Bug::MigrationCountsExpiredEntries,
        Bug::MigrationFloorTakesFirstOwed,
        Bug::MigrationForgetsBatchAcks,
        Bug::MigrationIgnoresMissingMessage,
        Bug::MigrationKeepsSchemaNumbers,
        Bug::MigrationListsUntilSilence,
        Bug::MigrationReadsUntilSilence,
        Bug::MigrationResumesBeforeClaiming,
        Bug::MigrationSendsFirstCopyWithOthers,
        Bug::MigrationSkipsHeadlessChunks,
        Bug::MigrationTrustsAckReceipts,
        Bug::MigrationTrustsEarlierLegs,
        Bug::MigrationTrustsLastCopy,
        Bug::MigrationTrustsNote,
    ] {
        probe::plant(Some(bug));
        let caught = seeds()
            .find_map(|seed| Some((seed, journey(seed).and_then(|()| journey_with_a_deletion(seed)).err()?)));
        println!("{bug}: {caught:?}");
        assert!(caught.is_some(), "{bug} is not caught");
    }
}
