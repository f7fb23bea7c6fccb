//! Runs in which every disk fills up, beside each of the features that write of their own accord.

use sim::Run;

#[test]
fn full_disks_can_be_freed_and_lose_nothing() {
    for seed in 0..40 {
        let (bills, routes, has_devices) = (seed % 4 == 1, seed % 4 == 2, seed % 4 == 3);
        let run = Run {
            fills_disks: true,
            bills,
            routes,
            has_devices,
            has_bucket: seed % 5 == 0,
            ..Run::new(seed)
        };
        assert_eq!(run.execute().violation, None, "seed {seed}");
    }
}
