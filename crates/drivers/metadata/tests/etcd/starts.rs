//! Members whose last run ended badly must start again without an operator.

use std::fs;
use std::process::Command;

use etcd_client::{AlarmAction, AlarmOptions, AlarmType};
use metadata::Endpoints;
use metadata::kv::{Op, Store, Txn};

use crate::client::claim;
use crate::cluster::{Members, eventually};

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
