//! One rack of three is late, while the other two confirm at once.

use probe::Bug;
use sim::Lateness::*;
use sim::{Drill, Lateness, Run, Violation};

const SEEDS: u64 = 4;

fn drill(lateness: Lateness, seed: u64, bug: Option<Bug>) -> Option<Violation> {
    Run { bug, drill: Some(Drill::LateRack(lateness)), ..Run::new(seed) }.execute().violation
}

#[test]
fn no_publish_waits_for_a_late_rack_and_its_copies_follow_soon() {
    std::thread::scope(|scope| {
        for lateness in [Silent, Hung, Thin(10), Thin(60), Far] {
            let check =
                move |seed| assert_eq!(drill(lateness, seed, None), None, "{lateness:?}, seed {seed}");
            scope.spawn(move || (0..SEEDS).for_each(check));
        }
    });
}

#[test]
fn a_third_seat_that_holds_its_lane_back_is_caught() {
    for lateness in [Silent, Hung, Thin(10)] {
        let violation = drill(lateness, 0, Some(Bug::ThirdSeatHoldsLane));
        assert!(violation.is_some_and(|it| it.evidence.contains("a publish waits")), "{lateness:?}");
    }
}
