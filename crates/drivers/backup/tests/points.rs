//! Restore points over a store and a bucket in memory. The simulator adds shards, lanes and faults.

use std::cell::Cell;

use backup::{Beat, Error, Order, Publisher, Restore, Series, Spoilt, succession};
use ledger::catalogue_copy::Write;
use ledger::{BrokerRecord, ClusterId, ClusterSettings, Replication, Revision, WallTime};
use metadata::backup::site::{self, Site};
use metadata::backup::{Owners, Refusal};
use metadata::kv::{Op, Outcome, Store, Txn};
use metadata::{MemoryStore, at_once, key, without_waiting};
use pack::MemoryBucket;
use probe::Bug;

const HOUR: u64 = 3_600_000;

fn settings(id: u64) -> ClusterSettings {
    ClusterSettings { id: ClusterId(id), shards: 4, replication: Replication::new(3, 3, 2).unwrap() }
}

fn done<T, E: std::fmt::Debug>(work: impl Future<Output = Result<T, E>>) -> T {
    without_waiting(work).unwrap()
}

struct Original {
    bucket: MemoryBucket,
    store: MemoryStore,
    series: Series,
    publisher: Publisher,
}

impl Original {
    fn new() -> Self {
        Self::beside(MemoryBucket::default(), 1)
    }

    fn beside(bucket: MemoryBucket, id: u64) -> Self {
        let store = MemoryStore::new(settings(id));
        let series = done(Series::begin(&bucket, &store, settings(id), (WallTime(0), 0)));
        Self { publisher: done(Publisher::resume(&bucket, ClusterId(id))), bucket, store, series }
    }

    fn put(&mut self, key: String) {
        at_once(self.store.transact(Txn::of([Op::put(key.clone(), &0_u32)])));
        let item = at_once(self.store.list(key)).remove(0);
        self.series.note(vec![(item.key, Write { revision: item.revision, value: Some(item.value.into()) })]);
    }

    fn beat(&self, time: u64, before: Revision) -> Beat {
        let after = at_once(Owners::read(&self.store));
        Beat { time: WallTime(time), before, cuts: Default::default(), after, sealed_by: None }
    }

    fn publish(&mut self, beat: Beat) {
        let (cut_at, time) = (beat.time, self.publisher.next_time(beat.time));
        let point = self.series.point_of(Beat { time, ..beat }).unwrap();
        assert!(done(self.series.write(&self.bucket, &point)));
        done(self.publisher.advance(&self.bucket, &point, cut_at)).unwrap();
    }

    fn back_up(&mut self, time: u64) {
        self.publish(self.beat(time, self.store.revision()));
    }

    fn plan(&self, order: Order) -> Result<Restore, Error> {
        without_waiting(Restore::plan(&self.bucket, order, WallTime(0)))
    }

    fn topics_at(&self, time: u64) -> usize {
        self.plan(Order { at: Some(WallTime(time)), ..Order::default() }).unwrap().image.counts()[1]
    }
}

fn backed_up() -> Original {
    let mut original = Original::new();
    original.put(key::topic("a/b/c"));
    original.back_up(10);
    original
}

#[test]
fn a_point_has_the_catalogue_as_it_was_at_its_beat() {
    let mut original = backed_up();
    let beat = original.beat(20, original.store.revision());
    original.put(key::topic("a/b/later"));
    original.publish(beat);
    original.back_up(30);
    assert_eq!([10, 29, 30].map(|time| original.topics_at(time)), [1, 1, 2]);
    let too_early = original.plan(Order { at: Some(WallTime(9)), ..Order::default() });
    assert!(matches!(too_early, Err(Error::TooEarly(WallTime(10)))));
}

#[test]
fn a_step_of_a_deletion_spoils_only_the_beat_that_it_falls_into() {
    let mut original = backed_up();
    let before = original.store.revision();
    original.put(key::deletion("a/b/c"));
    assert_eq!(original.series.point_of(original.beat(20, before)), Err(Spoilt::Change));
    original.back_up(30);
}

#[test]
fn old_points_and_series_go_but_never_the_newest() {
    let mut original = backed_up();
    let late = original.beat(7 * HOUR, original.store.revision());
    assert_eq!(original.series.point_of(late), Err(Spoilt::SeriesOver));
    done(original.publisher.prune(&original.bucket, WallTime(99 * HOUR)));
    assert_eq!(original.topics_at(10), 1);

    original.series =
        done(Series::begin(&original.bucket, &original.store, settings(1), (WallTime(7 * HOUR), 0)));
    original.back_up(7 * HOUR);
    original.back_up(13 * HOUR);
    done(original.publisher.prune(&original.bucket, WallTime(8 * HOUR)));
    assert_eq!(original.topics_at(8 * HOUR), 1, "the point that a restore to the limit would take stays");
    done(original.publisher.prune(&original.bucket, WallTime(99 * HOUR)));
    assert_eq!(original.bucket.objects().len(), 3, "a point, its mark and its one piece");
    assert_eq!(original.topics_at(99 * HOUR), 1);
}

#[test]
fn any_damage_to_a_point_is_refused() {
    let original = backed_up();
    let intact = original.bucket.objects().clone();
    for (name, bytes) in &intact {
        for place in 0..bytes.len() {
            let flipped = [&bytes[..place], &[!bytes[place]], &bytes[place + 1..]].concat();
            for damaged in [flipped.into(), bytes.slice(..place)] {
                original.bucket.objects().insert(name.clone(), damaged);
                assert!(matches!(
                    original.plan(Order::default()),
                    Err(Error::Bucket(pack::Error::Damaged(_)))
                ));
            }
        }
        original.bucket.objects().insert(name.clone(), bytes.clone());
    }
}

/// Fails once it has made so many transactions.
struct Dying<'a>(&'a MemoryStore, Cell<usize>);

impl Store for Dying<'_> {
    async fn transact(&self, txn: Txn) -> Result<Outcome, metadata::Error> {
        self.1.set(self.1.get().checked_sub(1).ok_or(metadata::Error::Unknown("killed".into()))?);
        self.0.transact(txn).await
    }
}

#[test]
fn an_interrupted_restore_keeps_brokers_away_and_can_be_made_again() {
    for steps in 0.. {
        let (original, store) = (backed_up(), MemoryStore::new(settings(2)));
        let (order, blank) = (Order { promotes: true, ..Order::default() }, store.revision());
        let dying = Dying(&store, steps.into());
        if without_waiting(original.plan(order).unwrap().carry_out(&original.bucket, &dying)).is_ok() {
            assert!(steps > 8);
            break;
        }
        let site = at_once(site::read(&store)).map(|site| site.value);
        assert_eq!(site, (store.revision() != blank).then_some(Site::Restoring));
        done(original.plan(order).unwrap().carry_out(&original.bucket, &store));
        assert_eq!((at_once(site::read(&store)), at_once(store.list(key::TOPICS.into())).len()), (None, 1));
    }
}

#[test]
fn only_a_new_cluster_without_brokers_is_restored_into() {
    let original = backed_up();
    let restore = original.plan(Order::default()).unwrap();
    let into = |store: &MemoryStore| without_waiting(restore.carry_out(&original.bucket, store));
    let smaller = MemoryStore::new(ClusterSettings { shards: 2, ..settings(2) });
    assert!(matches!(into(&smaller), Err(Error::OtherShards { backup: 4, own: 2 })));
    let store = MemoryStore::new(settings(2));
    store.put_broker("broker-0", BrokerRecord::default());
    assert!(matches!(into(&store), Err(Error::Refused(Refusal::BrokerRuns(_)))));
    store.expire_broker("broker-0");
    into(&store).unwrap();
    assert!(matches!(into(&store), Err(Error::Refused(Refusal::InUse(_)))));
}

#[test]
fn a_promotion_takes_the_point_that_came_while_it_read_the_archive() {
    for (promotes, at, taken) in [(true, None, 20), (true, Some(WallTime(15)), 10), (false, None, 10)] {
        let (mut original, store) = (backed_up(), MemoryStore::new(settings(2)));
        let planned = original.plan(Order { promotes, at, ..Order::default() }).unwrap();
        let first_free = planned.image.first_free;
        original.put(key::topic("a/b/later"));
        original.back_up(20);
        let restore = done(planned.catch_up(&original.bucket, &store, WallTime(30), u64::MAX)).0;
        assert_eq!(done(succession::promotion(&original.bucket, ClusterId(1))).is_some(), promotes);
        assert_eq!((restore.point.time, restore.image.first_free), (WallTime(taken), first_free));
        done(restore.carry_out(&original.bucket, &store));
        assert_eq!(at_once(store.list(key::topic("a/b/later"))).len(), usize::from(taken == 20));
    }
}

#[test]
fn only_one_of_two_promotions_wins() {
    let order = Order { promotes: true, ..Order::default() };
    let race = |original: &Original| {
        let rivals = [2, 3].map(|id| (original.plan(order).unwrap(), MemoryStore::new(settings(id))));
        rivals.map(|(restore, store)| without_waiting(restore.carry_out(&original.bucket, &store)).is_ok())
    };
    probe::plant(Some(Bug::PromoteUnconditionally));
    assert_eq!(race(&backed_up()), [true, true]);
    probe::plant(None);

    let original = backed_up();
    let first_free = original.plan(order).unwrap().image.first_free;
    assert_eq!(race(&original), [true, false]);
    let third = original.plan(Order { instead_of: Some(ClusterId(2)), ..order }).unwrap();
    done(third.carry_out(&original.bucket, &MemoryStore::new(settings(4))));
    assert_eq!(done(succession::promotion(&original.bucket, ClusterId(2))).unwrap().successor, ClusterId(4));
    assert!(third.image.first_free.skips() > first_free.skips(), "it uses none of the second's IDs");
}

#[test]
fn a_promotion_that_was_made_again_leaves_its_ids_to_no_successor() {
    let (original, order) = (backed_up(), Order { promotes: true, ..Order::default() });
    let [_, first_free] = [(); 2].map(|()| {
        let attempt = original.plan(order).unwrap();
        done(attempt.carry_out(&original.bucket, &MemoryStore::new(settings(2))));
        attempt.image.first_free
    });
    let next = original.plan(Order { instead_of: Some(ClusterId(2)), ..order }).unwrap();
    assert!(next.image.first_free.skips() > first_free.skips());
}

/// The original, and a cluster that has made points of its own before it took the original's place.
fn promoted_standby() -> (Original, Original) {
    let original = backed_up();
    let mut standby = Original::beside(original.bucket.clone(), 2);
    standby.back_up(5);
    standby.back_up(15);
    let restore = original.plan(Order { promotes: true, cluster: Some(ClusterId(1)), ..Order::default() });
    done(restore.unwrap().carry_out(&standby.bucket, &standby.store));
    (original, standby)
}

#[test]
fn a_standbys_idle_points_do_not_hide_the_backup() {
    let (original, _) = promoted_standby();
    assert_eq!(original.topics_at(HOUR), 1);
}

#[test]
fn a_standbys_idle_points_do_not_stand_for_the_originals() {
    let (original, standby) = promoted_standby();
    done(done(Publisher::resume(&standby.bucket, ClusterId(2))).prune(&standby.bucket, WallTime(7)));
    let restore = original.plan(Order { cluster: Some(ClusterId(1)), ..Order::default() });
    assert_eq!(restore.unwrap().point.time, WallTime(10));
}

#[test]
fn no_point_of_a_site_that_was_put_back_passes_for_its_hand_over() {
    let mut original = backed_up();
    done(succession::mark_hand_over(&original.bucket, ClusterId(1), WallTime(10)));
    let signed = without_waiting(backup::sign(&original.bucket, &original.store, ClusterId(1)));
    assert!(matches!(signed, Err(Error::HandedOver)));

    original.back_up(20);
    let taken = [None, Some(WallTime(20))].map(|at| {
        let restore = original.plan(Order { at, ..Order::default() }).unwrap();
        (restore.point.time.0, restore.is_whole())
    });
    assert_eq!(taken, [(10, true), (20, false)]);
}

#[test]
fn points_after_a_fast_clock_keep_their_own_times() {
    let mut original = backed_up();
    original.back_up(HOUR);
    for time in [30, 40] {
        original.put(key::topic(&format!("a/b/{time}")));
        original.back_up(time);
    }
    assert_eq!([25, 35, 45, 2 * HOUR].map(|time| original.topics_at(time)), [1, 2, 3, 3]);
    let successor = done(Publisher::resume(&original.bucket, ClusterId(1)));
    assert_eq!([original.publisher.backed_up_at(), successor.backed_up_at()], [Some(WallTime(40)); 2]);
}

#[test]
fn a_damaged_marker_of_a_hand_over_gives_way_to_its_points() {
    let mut original = backed_up();
    // The first hand-over was cancelled, and the last point is of a site that was put back.
    for (time, sealed_by) in [(20, Some(1)), (30, None), (40, Some(2)), (50, None)] {
        let beat = original.beat(time, original.store.revision());
        original.publish(Beat { sealed_by: sealed_by.map(Revision), ..beat });
    }
    original.bucket.objects().insert(pack::backups::handed_over(ClusterId(1)), "garbage".into());
    let restore = original.plan(Order::default()).unwrap();
    assert_eq!((restore.point.time.0, restore.is_whole()), (40, true));
    let signed = without_waiting(backup::sign(&original.bucket, &original.store, ClusterId(1)));
    assert!(matches!(signed, Err(Error::HandedOver)));
}
