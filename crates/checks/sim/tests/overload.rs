//! Disks and links that carry only half of the load.

use sim::{Bottleneck, Drill, Run};

const SEEDS: u64 = 4;

fn endure(bottleneck: Bottleneck) {
    let run = |seed| Run { drill: Some(Drill::Overload(bottleneck)), ..Run::new(seed) }.execute().violation;
    let failures: Vec<_> =
        (0..SEEDS).filter_map(|seed| Some(format!("seed {seed}: {}", run(seed)?))).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn full_disks_store_what_they_can_carry() {
    endure(Bottleneck::AllDisks);
}

#[test]
fn full_links_store_what_they_can_carry() {
    endure(Bottleneck::AllBrokersLinks);
}

#[test]
fn one_full_link_stores_what_it_can_carry() {
    endure(Bottleneck::OneBrokersLink);
}
