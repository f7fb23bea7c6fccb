//! Members that come back with empty or old disks. No acknowledged write may be lost.

use std::ops::Range;
use std::path::Path;

use etcd_supervisor::Recover;
use ledger::meta::MetaRequest;
use ledger::reconcile::{Answer, GenerationStatus, Question};
use ledger::{GenerationId, Revision, ShardId};
use metadata::{Adviser, Client, broker, seats};

use crate::client::claim;
use crate::cluster::{Members, eventually, eventually_some};
use crate::records::{closed, storage_record, swap};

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

#[tokio::test]
async fn a_member_restarts_even_on_an_old_disk_beside_one_that_has_outlived_the_third() {
    let mut members = Members::start(3).await;
    members.kill([1]).await;
    let copy = members.copy_disk(1);
    members.restart([1]).await;
    write(&members, 0..50).await;
    members.kill([0]).await;
    let is_outlived = async || members.get(2, "/member").await.contains(r#""outlived":["meta-0"]"#);
    eventually("the third is outlived", is_outlived).await;
    write(&members, 50..100).await;
    members.kill([1]).await;
    members.replace_disk(1, Some(&copy));
    members.restart([1]).await;
    assert_holds(&members, 1, 0..100).await;
    members.restart([0]).await;
    assert_holds(&members, 0, 0..100).await;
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

/// Closes a generation, and then changes these bytes wherever the first member's database has them.
async fn with_a_damaged_member(count: usize, intact: &[u8], damaged: &[u8]) -> Members {
    let mut members = Members::start(count).await;
    let client = members.client().await;
    let close = || broker::answer(&client, "broker", None, swap(0, Revision::ABSENT, 1, Some(closed(10))));
    eventually_some("a swap", async || close().await.ok()).await;
    damage(&mut members, 0..1, intact, damaged).await;
    members
}

async fn damage(members: &mut Members, victims: Range<usize>, intact: &[u8], damaged: &[u8]) {
    stop_and_damage(members, victims.clone(), intact, damaged).await;
    members.restart_only(victims).await;
}

async fn stop_and_damage(members: &mut Members, victims: Range<usize>, intact: &[u8], damaged: &[u8]) {
    let databases: Vec<_> =
        victims.clone().map(|it| members.data_dir(it).join("etcd/member/snap/db")).collect();
    let find = |bytes: &[u8]| bytes.windows(intact.len()).position(|window| window == intact);
    for database in &databases {
        eventually("the record is in the database", async || {
            find(&std::fs::read(database).unwrap()).is_some()
        })
        .await;
    }
    // Until a later write is there too, the record may be replayed from the log.
    write(members, 777..778).await;
    let has_later = |bytes: Vec<u8>| bytes.windows(10).any(|window| window == b"0000000777");
    for database in &databases {
        eventually("so is a later one", async || has_later(std::fs::read(database).unwrap())).await;
    }
    members.kill(victims).await;
    for database in &databases {
        let mut bytes = std::fs::read(database).unwrap();
        while let Some(at) = find(&bytes) {
            bytes[at..at + damaged.len()].copy_from_slice(damaged);
        }
        std::fs::write(database, bytes).unwrap();
    }
}

/// What a node that knows only the first member is told of that generation.
async fn advice_for(members: &Members, node: &str) -> GenerationStatus {
    let adviser = Adviser::new(Client::connect(&[members.url(0)], None).await.unwrap(), node.into());
    eventually_some("a read", async || {
        match adviser.answer(Question::Read(closed(10).key(ShardId(0)))).await {
            Answer::Read(_, status) => Some(status),
            _ => None,
        }
    })
    .await
}

/// Of two members neither can be outvoted, so the damaged one stays.
#[tokio::test]
async fn a_read_that_no_second_member_confirms_is_in_doubt() {
    let members = with_a_damaged_member(2, b"/closed/", b"/blosed/").await;
    let status = advice_for(&members, "a node with no seat key").await;
    assert!(status.closed.is_none() && status.is_in_doubt, "{status:?}");
}

#[tokio::test]
async fn a_record_that_has_gone_without_its_seat_key_is_in_doubt() {
    let members = with_a_damaged_member(1, b"/closed/", b"/blosed/").await;
    let status = advice_for(&members, "a").await;
    assert!(status.closed.is_none() && status.is_in_doubt, "{status:?}");
}

#[tokio::test]
async fn a_rebuilt_shard_is_in_doubt_until_it_has_opened_a_generation() {
    let members = Members::start(1).await;
    let client = members.client().await;
    let MetaRequest::Swap(mut rebuilt) = swap(0, Revision::ABSENT, 1, Some(closed(10))) else { panic!() };
    rebuilt.record.given_up_below = GenerationId(rebuilt.record.open.as_ref().unwrap().id.0 + 1);
    let write = || broker::answer(&client, "broker", None, MetaRequest::Swap(rebuilt.clone()));
    eventually_some("a swap", async || write().await.ok()).await;
    let status = advice_for(&members, "a").await;
    assert!(status.closed.is_some() && status.is_in_doubt, "{status:?}");
}

#[tokio::test]
async fn a_damaged_member_rejoins_and_its_reads_are_then_confirmed() {
    let members = with_a_damaged_member(3, b"/closed/", b"/blosed/").await;
    eventually("it has the record again", async || {
        let status = advice_for(&members, "a").await;
        status.closed.is_some() && !status.is_in_doubt
    })
    .await;
    assert!(members.data_dir(0).join("set-aside").exists());
}

/// Every write is guarded by the revision of the last, so a member that has lost that applies none. Nor can it then compact.
#[tokio::test]
async fn a_member_whose_revision_has_stopped_is_replaced_although_the_others_have_compacted() {
    let mut members = Members::start(3).await;
    stop_and_damage(&mut members, 0..1, b"/ledgerline/clock", b"/ledgerline/clocl").await;
    // A client's writes have that guard once it has read anything.
    let client = members.client().await;
    eventually("a read", async || seats::open_generation(&client, ShardId(0)).await.is_ok()).await;
    for shard in 0..20 {
        claim(&client, shard).await;
    }
    let sound = etcd_client::Client::connect([members.url(1)], None).await.unwrap();
    eventually("the others compact", async || {
        let Ok(read) = sound.clone().get("any", None).await else { return false };
        sound.clone().compact(read.header().unwrap().revision(), None).await.is_ok()
    })
    .await;
    members.launch(0, None);
    eventually("it gives way", async || members.data_dir(0).join("set-aside").exists()).await;
    members.await_status(0, "ready\n").await;
    assert_holds(&members, 0, 0..20).await;
}

/// As when a damaged leader has sent its database to a member that rejoined.
#[tokio::test]
async fn two_members_with_the_same_damage_do_not_replace_the_sound_one() {
    let mut members = Members::start(3).await;
    let client = members.client().await;
    client.register_storage("a", storage_record(1)).await.unwrap();
    let close = || broker::answer(&client, "broker", None, swap(0, Revision::ABSENT, 1, Some(closed(10))));
    eventually_some("a swap", async || close().await.ok()).await;
    damage(&mut members, 0..2, b"line/closed/", b"line/blosed/").await;
    members.kill([2]).await;
    members.restart_only([2]).await;
    // It compares itself with the others at its start, and would give way within a second.
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    assert!(!members.data_dir(2).join("set-aside").exists());
}

/// The first member gets its directory from an earlier cluster at the same addresses, which has the longer log.
async fn beside_an_earlier_clusters_directory(names_its_cluster: bool) -> Members {
    let mut members = Members::start(3).await;
    for _ in 0..4 {
        members.kill([0, 1, 2]).await;
        members.restart([0, 1, 2]).await;
    }
    write(&members, 100..200).await;
    members.kill([0, 1, 2]).await;
    let earlier = members.copy_disk(0);
    if !names_its_cluster {
        _ = std::fs::remove_file(earlier.join("etcd/cluster"));
    }
    (0..3).for_each(|member| members.replace_disk(member, None));
    members.restart([0, 1, 2]).await;
    write(&members, 0..10).await;
    members.kill([0, 1, 2]).await;
    members.replace_disk(0, Some(&earlier));
    members.launch(0, None);
    members.restart_only([1, 2]).await;
    for member in [1, 2] {
        assert_holds(&members, member, 0..10).await;
    }
    members
}

#[tokio::test]
async fn another_clusters_directory_waits_and_replaces_nothing() {
    let members = beside_an_earlier_clusters_directory(true).await;
    members.await_status(0, "one cluster's directories").await;
    assert_eq!(members.pid(0).await, None);
}

#[tokio::test]
async fn a_directory_that_names_no_cluster_gives_way_to_a_majority_that_do() {
    let members = beside_an_earlier_clusters_directory(false).await;
    assert_holds(&members, 0, 0..10).await;
}
