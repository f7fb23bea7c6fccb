//! Which starts of real etcd members begin a roll call.

use ledger::meta::MetaReply;
use ledger::roll_call::RollCall;
use ledger::{Revision, RollCallId};
use metadata::{Client, broker, roll_call};
use rustix::process::Signal;

use crate::client::claim;
use crate::cluster::{Members, eventually, eventually_some};
use crate::records::{first_roll_call, swap};

pub async fn latest(client: &Client) -> RollCall {
    eventually_some("a term is vouched for", async || roll_call::read(client).await.ok()).await.call
}

#[tokio::test]
async fn elections_and_the_restart_of_one_member_begin_no_roll_call() {
    let mut members = Members::start(3).await;
    let client = members.client().await;
    let leader = members.leader().await;
    members.signal(leader, Signal::STOP).await;
    claim(&client, 1).await;
    members.signal(leader, Signal::CONT).await;
    // Each is back before the others have missed it, and one of them leads.
    for member in 0..3 {
        members.kill([member]).await;
        members.restart_only([member]).await;
        assert_eq!(latest(&client).await, first_roll_call());
    }
}

#[tokio::test]
async fn no_swap_is_acknowledged_from_the_moment_that_a_majority_has_restarted() {
    for (size, restarted) in [(1, 0..1), (3, 0..2), (3, 0..3)] {
        let mut members = Members::start(size).await;
        let client = members.client().await;
        members.kill(restarted.clone()).await;
        restarted.for_each(|member| members.launch(member, None));
        let is_refused = async || {
            let reply = broker::answer(&client, "broker", None, swap(1, Revision::ABSENT, 1, None)).await;
            reply.inspect(|reply| assert_eq!(*reply, MetaReply::Restarted)).is_ok()
        };
        eventually("the roll call begins", is_refused).await;
        let call = latest(&client).await;
        assert!(!call.is_over && call.id > RollCallId::NONE.next(u32::MAX), "{call:?}");
    }
}

/// It would carry on in its old term when it woke, whatever the others had come back with.
#[tokio::test]
async fn a_cold_start_waits_for_a_frozen_leader() {
    let mut members = Members::start(3).await;
    let leader = members.leader().await;
    let others = [(leader + 1) % 3, (leader + 2) % 3];
    members.signal(leader, Signal::STOP).await;
    members.kill(others).await;
    others.into_iter().for_each(|member| members.launch(member, None));
    members.await_status(others[0], &format!("for meta-{leader} to answer")).await;

    members.signal(leader, Signal::CONT).await;
    for member in others {
        members.await_status(member, "ready\n").await;
    }
    assert!(!latest(&members.client().await).await.is_over);
}
