//! Members whose last run ended badly must start again without an operator.

use std::fs;
use std::process::Command;

use etcd_client::{AlarmAction, AlarmOptions, AlarmType};
use metadata::Endpoints;
use metadata::kv::{Op, Store, Txn};
use rustix::process::Signal;

use crate::client::claim;
use crate::cluster::{Members, eventually, eventually_some};

/// Members that start from now on run this script, in which `$folder` is their own, and `$etcd` the real program.
async fn wrap_etcd(members: &mut Members, script: &str) {
    let etcd = fs::read_link(format!("/proc/{}/exe", members.pid(0).await.unwrap())).unwrap();
    let folder = members.data_dir(0).parent().unwrap().to_owned();
    let wrapper = folder.join("wrapper");
    let script = format!("#!/bin/sh\nfolder='{}' etcd='{}'\n{script}\n", folder.display(), etcd.display());
    // A file that this process had open for writing could be inherited by another test's child, and then not run.
    let write = ["-c", r#"printf %s "$0" >"$1" && chmod +x "$1""#, &script];
    assert!(Command::new("sh").args(write).arg(&wrapper).status().unwrap().success());
    members.etcd_binary = Some(wrapper);
}

#[tokio::test]
async fn a_member_that_was_killed_before_its_first_entry_founds_its_cluster() {
    let mut members = Members::start(1).await;
    members.kill([0]).await;
    let etcd = members.data_dir(0).join("etcd/member");
    fs::remove_dir_all(etcd.join("snap")).unwrap();
    let log = etcd.join("wal/0000000000000000-0000000000000000.wal");
    let bytes = fs::read(&log).unwrap();
    // etcd creates its log with three records. Each has its length and its padding in the word before it.
    let end = (0..3).fold(0, |at, _| at + 8 + usize::from(bytes[at]) + usize::from(bytes[at + 7] & 7));
    fs::write(log, &bytes[..end]).unwrap();
    members.restart([0]).await;
}

#[tokio::test]
async fn members_try_their_disks_again_after_all_were_full() {
    let mut members = Members::start(3).await;
    claim(&members.client().await, 0).await;
    let fail_once =
        r#"for flag; do case $flag in --name=*) mkdir "$folder/$flag" 2>/dev/null && exit 1; esac; done"#;
    wrap_etcd(&mut members, &format!("{fail_once}\nexec \"$etcd\" \"$@\"")).await;
    members.kill([0, 1, 2]).await;
    members.restart([0, 1, 2]).await;
    claim(&members.client().await, 1).await;
}

#[tokio::test]
async fn an_alarm_that_was_raised_under_a_quota_is_lifted() {
    let mut members = Members::start(1).await;
    let etcd = Endpoints::new(&[members.url(0)]).await.unwrap();
    // This is the request that etcd makes of itself at its quota.
    let raise = |mut member: etcd_client::Client| async move {
        let mut options = AlarmOptions::new();
        options.with_member(member.status().await?.header().unwrap().member_id());
        member.alarm(AlarmAction::Activate, AlarmType::Nospace, Some(options)).await
    };
    eventually("the alarm is raised", async || etcd.call(raise).await.is_ok()).await;
    let write = Txn::of([Op::Put { key: "/small".into(), value: Vec::new(), lease: None }]);
    eventually("etcd refuses even a small write", async || {
        etcd.transact(write.clone()).await.is_err_and(|error| error.to_string().contains("space exceeded"))
    })
    .await;
    members.kill([0]).await;
    members.restart([0]).await;
    claim(&members.client().await, 0).await;
}

async fn member_ids(members: &Members, asked: usize) -> Vec<u64> {
    let etcd = Endpoints::new(&[members.url(asked)]).await.unwrap();
    let list = || etcd.call(|mut etcd| async move { etcd.member_list().await });
    eventually_some("a list", async || list().await.ok()).await.members().iter().map(|it| it.id()).collect()
}

/// Member 0 runs this script in place of etcd while the file `broken` is there, and then etcd itself.
async fn keeps_its_data_and_its_vote(script: &str, cause: &str) {
    let mut members = Members::start(3).await;
    let (before, broken) = (member_ids(&members, 1).await, members.data_dir(0).with_file_name("broken"));
    fs::write(&broken, "").unwrap();
    let script =
        format!("[ $1 != --version -a -e \"$folder/broken\" ] && {{ {script}; }}\nexec \"$etcd\" \"$@\"");
    wrap_etcd(&mut members, &script).await;
    members.kill([0]).await;
    members.launch(0, None);
    members.await_status(0, cause).await;
    fs::remove_file(broken).unwrap();
    members.await_status(0, "ready\n").await;
    assert!(!members.data_dir(0).join("set-aside").exists());
    assert_eq!(member_ids(&members, 1).await, before);
}

#[tokio::test]
async fn an_etcd_that_refuses_a_flag_is_not_taken_for_a_bad_disk() {
    keeps_its_data_and_its_vote(r#"exec "$etcd" "$@" --no-such-flag"#, "on an empty directory too").await;
}

#[tokio::test]
async fn an_etcd_that_lacks_the_memory_for_its_data_is_not_taken_for_a_bad_disk() {
    let script = r#"case "$*" in *=existing*) echo "fatal error: out of memory" >&2; exit 2; esac"#;
    keeps_its_data_and_its_vote(script, "out of memory").await;
}

#[tokio::test]
async fn one_failed_start_costs_a_member_nothing() {
    keeps_its_data_and_its_vote(r#"mkdir "$folder/failed" 2>/dev/null && exit 1"#, "ready\n").await;
}

#[tokio::test]
async fn a_release_that_cannot_run_on_the_data_is_refused_by_name() {
    let mut members = Members::start(1).await;
    let etcd = Endpoints::new(&[members.url(0)]).await.unwrap();
    let status = etcd.call(|mut etcd| async move { etcd.status().await }).await.unwrap();
    let minor: u32 = status.version().split('.').nth(1).unwrap().parse().unwrap();
    let database = members.data_dir(0).join("etcd/member/snap/db");
    eventually("the release is saved", async || {
        String::from_utf8_lossy(&fs::read(&database).unwrap()).contains(&format!("clusterVersion3.{minor}"))
    })
    .await;
    wrap_etcd(&mut members, r#"cat "$folder/version""#).await;
    members.kill([0]).await;
    let skips = (minor + 2 <= 7).then(|| (minor + 2, format!("on 3.{} first", minor + 1)));
    let others = [(minor - 1, format!("needs 3.{minor}")), (8, "knows only 3.4 to 3.7".into())];
    for (other, advice) in others.into_iter().chain(skips) {
        fs::write(members.data_dir(0).with_file_name("version"), format!("etcd Version: 3.{other}.1\n"))
            .unwrap();
        let refusal = members.refusal(0).await;
        assert!(refusal.contains(&advice), "{refusal}");
    }
}

/// The leader wakes before any supervisor can begin a roll call, beside a member that may have been restored.
#[tokio::test]
async fn a_frozen_leader_answers_nothing_in_its_old_term_after_a_cold_start() {
    let mut members = Members::start(3).await;
    // It would otherwise notice by itself that it has no followers, and the race would be lost by chance.
    wrap_etcd(&mut members, r#"exec "$etcd" "$@" --election-timeout=3000"#).await;
    members.kill([0, 1, 2]).await;
    members.restart([0, 1, 2]).await;
    let leader = members.leader().await;
    let (first, second) = ((leader + 1) % 3, (leader + 2) % 3);
    let etcd = Endpoints::new(&[members.url(leader)]).await.unwrap();
    let write = Txn::of([Op::Put { key: "/any".into(), value: Vec::new(), lease: None }]);
    let term =
        async || eventually_some("a write", async || etcd.transact(write.clone()).await.ok()).await.term;
    let vouched = term().await;
    // A follower that lacked the write would be known for an old disk.
    assert!(Endpoints::new(&[members.url(first)]).await.unwrap().can_read().await);

    members.signal(leader, Signal::STOP).await;
    members.kill([first, second]).await;
    members.launch(first, None);
    let advice = members.advice(first, "trust-disk").await;
    members.kill([first]).await;
    members.launch(first, Some(advice));
    members.await_status(first, "to catch up").await;
    members.signal(leader, Signal::CONT).await;
    assert!(term().await > vouched);
}

/// So a log that is older than its database, or that was made anew from a snapshot, lands on no term that it knows.
#[tokio::test]
async fn a_cold_start_leaps_over_terms_and_a_restart_of_one_member_does_not() {
    let mut members = Members::start(3).await;
    let term = async |members: &Members| {
        let (client, read) = (members.client().await, Txn::of([Op::Get("/any".into())]));
        eventually_some("a read", async || client.transact(read.clone()).await.ok()).await.term
    };
    let first = term(&members).await;
    members.kill([0, 1, 2]).await;
    members.restart([0, 1, 2]).await;
    let second = term(&members).await;
    assert!(second > first + 10_000, "{first}, and then {second}");
    let follower = (members.leader().await + 1) % 3;
    members.kill([follower]).await;
    members.restart([follower]).await;
    assert!(term(&members).await < second + 10_000);
}

#[tokio::test]
async fn every_members_file_shrinks_once_most_of_it_is_unused() {
    let members = Members::start(3).await;
    let etcd = Endpoints::new(&[members.url(0)]).await.unwrap().patient();
    // The file itself grows in steps of 16 MiB.
    let sizes = async || {
        let mut sizes = Vec::new();
        for member in 0..3 {
            let metrics = members.get(member, "/metrics").await;
            let size = metrics.lines().find_map(|line| line.strip_prefix("ledgerline_meta_database_bytes "));
            sizes.push(size.unwrap().parse::<u64>().unwrap());
        }
        sizes.into_iter()
    };
    for _ in 0..20 {
        let ballast = Op::Put { key: "/ballast".into(), value: vec![1; 1 << 20], lease: None };
        etcd.transact(Txn::of([ballast])).await.unwrap();
    }
    eventually("every file has grown", async || sizes().await.all(|bytes| bytes > 16 << 20)).await;
    // etcd would do this by itself within two minutes.
    let revision = etcd.transact(Txn::of([Op::Delete("/ballast".into())])).await.unwrap().revision;
    etcd.call(|mut etcd| async move { etcd.compact(revision.0 as i64, None).await }).await.unwrap();
    // It counts the pages as unused only some writes later.
    eventually("every file is small", async || {
        etcd.can_write().await && sizes().await.all(|bytes| bytes < 4 << 20)
    })
    .await;
    claim(&members.client().await, 0).await;
}
