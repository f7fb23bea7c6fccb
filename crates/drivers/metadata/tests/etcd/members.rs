//! Members that come back with empty or old disks. No acknowledged write may be lost.

use std::ops::Range;
use std::path::Path;

use etcd_supervisor::Recover;
use ledger::ShardId;
use metadata::{Client, seats};

use crate::client::claim;
use crate::cluster::{Members, eventually_some};

async fn write(members: &Members, shards: Range<u32>) {
    let client = members.client().await;
    for shard in shards {
        claim(&client, shard).await;
    }
}

async fn assert_holds(members: &Members, member: usize, shards: Range<u32>) {
    let client = Client::connect(&[members.url(member)], None).await.unwrap();
    for shard in shards {
        let read = || seats::open_generation(&client, ShardId(shard));
        let found = eventually_some("a read", async || read().await.ok()).await;
        assert_ne!(found, None, "member {member} lost shard {shard}");
    }
}

/// Member 0 lags, 1 has the newest writes, and 2 has forgotten them. All three are stopped.
async fn one_lagging_and_one_forgetful(keep_copy: bool) -> Members {
    let mut members = Members::start(3).await;
    write(&members, 0..100).await;
    members.kill([0, 1, 2]).await;
    let copy = members.copy_disk(2);
    members.restart([0, 1, 2]).await;
    members.kill([0]).await;
    write(&members, 100..200).await;
    members.kill([1, 2]).await;
    members.replace_disk(2, keep_copy.then_some(copy.as_path()));
    members
}

async fn the_two_wait_for_the_third(mut members: Members) {
    for member in [0, 2] {
        members.launch(member, None);
    }
    for member in [0, 2] {
        members.await_status(member, "for meta-1 to answer").await;
        assert_eq!(members.pid(member).await, None);
    }
    members.restart([1]).await;
    for member in 0..3 {
        members.await_status(member, "ready\n").await;
        assert_holds(&members, member, 0..200).await;
    }
}

#[tokio::test]
async fn an_old_disk_and_a_lagging_one_form_no_quorum() {
    the_two_wait_for_the_third(one_lagging_and_one_forgetful(true).await).await;
}

#[tokio::test]
async fn an_empty_disk_and_a_lagging_one_form_no_quorum() {
    the_two_wait_for_the_third(one_lagging_and_one_forgetful(false).await).await;
}

/// Shows that the two tests above can fail: this is what plain etcd does.
#[tokio::test]
async fn an_old_disk_that_is_wrongly_trusted_loses_writes() {
    let mut members = one_lagging_and_one_forgetful(true).await;
    for member in [0, 2] {
        members.launch(member, None);
        let advice = members.advice(member, "trust-disk").await;
        members.kill([member]).await;
        members.launch(member, Some(advice));
    }
    let client = members.client().await;
    let read = || seats::open_generation(&client, ShardId(150));
    assert_eq!(eventually_some("a read", async || read().await.ok()).await, None);
    let roll = eventually_some("a roll call", async || metadata::roll_call::read(&client).await.ok()).await;
    assert!(!roll.call.is_over, "the storage nodes would not be asked about the loss");
}

/// Afterwards the quorum must need its vote.
async fn a_follower_returns_with(disk: impl Fn(&Path) -> Option<&Path>) {
    let mut members = Members::start(3).await;
    let leader = members.leader().await;
    let follower = (leader + 1) % 3;
    members.kill([follower]).await;
    let copy = members.copy_disk(follower);
    members.restart([follower]).await;
    write(&members, 0..50).await;
    members.kill([follower]).await;
    members.replace_disk(follower, disk(&copy));
    members.restart([follower]).await;
    members.kill([leader]).await;
    write(&members, 50..60).await;
    assert_holds(&members, follower, 0..60).await;
}

#[tokio::test]
async fn an_old_disk_catches_up_with_a_live_quorum() {
    a_follower_returns_with(|copy| Some(copy)).await;
}

#[tokio::test]
async fn an_empty_disk_catches_up_with_a_live_quorum() {
    a_follower_returns_with(|_| None).await;
}

/// Member 0 goes on alone, and the others rejoin. Returns the word that allowed it.
async fn recovered_from_two_lost_disks() -> (Members, Recover) {
    let mut members = Members::start(3).await;
    write(&members, 0..10).await;
    assert_holds(&members, 0, 0..10).await;
    members.kill([0, 1, 2]).await;
    for member in [1, 2] {
        members.replace_disk(member, None);
        members.launch(member, None);
    }
    members.launch(0, None);
    let advice = members.advice(1, "alone").await;
    members.kill([0]).await;
    members.launch(0, Some(advice));
    for member in 0..3 {
        members.await_status(member, "ready\n").await;
    }
    members.undo_roll_call(0).await;
    (members, advice)
}

#[tokio::test]
async fn two_lost_disks_take_an_operator() {
    let (members, _) = recovered_from_two_lost_disks().await;
    for member in 0..3 {
        assert_holds(&members, member, 0..10).await;
    }
}

#[tokio::test]
async fn a_recover_setting_that_is_left_behind_does_nothing() {
    let (mut members, stale) = recovered_from_two_lost_disks().await;
    members.kill([0]).await;
    write(&members, 10..20).await;
    members.launch(0, Some(stale));
    assert_holds(&members, 0, 0..20).await;

    members.kill([0]).await;
    write(&members, 20..30).await;
    members.kill([1, 2]).await;
    members.launch(0, Some(stale));
    members.await_status(0, "for meta-1 to answer").await;
    members.restart([1, 2]).await;
    assert_holds(&members, 0, 0..30).await;
}
