//! When a member may start while the others have no quorum.
//!
//! The invariant: every majority of the running members includes one that has every committed write.
//! Raft then elects nobody who lacks one. A committed write is on a majority of disks, and any minority may
//! have forgotten it. So only when *all* have reported is the longest log sure to be whole; and of the
//! members that are behind it, fewer than a majority may run. One that has been [outlived](crate::absence) need not report.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::wal::LogEnd;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    /// The disk holds data on which etcd cannot run.
    Unusable,
    /// It has never heard from a leader.
    Blank,
    Log(LogEnd),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    pub disk: Disk,
    pub running: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// No member has a log, so this is a new cluster.
    Found,
    Start,
    /// Others will form the quorum, and this member joins it then.
    Wait,
}

impl Disk {
    pub fn ending_at(end: LogEnd) -> Self {
        // Each founder writes the member list by itself, in term 1. Leaders have later terms.
        if end.term <= 1 { Self::Blank } else { Self::Log(end) }
    }
}

/// Judges `members[me]`. The list has every member, in an order on which all agree.
pub fn judge(members: &[Member], me: usize) -> Verdict {
    if members.iter().all(|member| member.disk == Disk::Blank) {
        return Verdict::Found;
    }
    let longest = members.iter().map(|member| member.disk).max();
    let mut behind: Vec<_> = (0..members.len()).filter(|&i| Some(members[i].disk) != longest).collect();
    behind.sort_by_key(|&i| Reverse((members[i].running, members[i].disk)));
    let must_wait = behind.iter().skip(members.len() / 2).any(|&i| i == me);
    match members[me].disk {
        Disk::Log(_) if !must_wait => Verdict::Start,
        Disk::Unusable | Disk::Blank | Disk::Log(_) => Verdict::Wait,
    }
}

/// Whose metadata a member's directory holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Belonging {
    /// It is this cluster's, as far as anybody knows.
    Own,
    /// It names no cluster, while a majority of all the members name one. It may be any cluster's, and is not needed.
    Unproven,
    /// It names another cluster than most do. Its log may well be the longest, and would then replace the others.
    Foreign,
}

/// Judges a directory that names `cluster`, by the clusters `named` by all who have reported, itself included.
pub fn belonging(cluster: Option<&String>, named: &[String], members: usize) -> Belonging {
    let count = |cluster: &String| named.iter().filter(|&other| other == cluster).count();
    match cluster {
        Some(cluster) if 2 * count(cluster) <= named.len() => Belonging::Foreign,
        None if named.iter().any(|cluster| 2 * count(cluster) > members) => Belonging::Unproven,
        Some(_) | None => Belonging::Own,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn log(index: u64) -> Disk {
        Disk::Log(LogEnd { term: 2, index })
    }

    /// Every cluster of this size, with any disks and any members running.
    fn clusters(size: u32) -> impl Iterator<Item = Vec<Member>> {
        const DISKS: [Disk; 5] = [Disk::Unusable, Disk::Blank, log(1), log(2), log(3)];
        let member = |digit: usize| Member { disk: DISKS[digit / 2], running: digit % 2 == 1 };
        (0..10usize.pow(size)).map(move |n| (0..size).map(|i| member(n / 10usize.pow(i) % 10)).collect())
    }

    fn running_after(members: &[Member]) -> Vec<Member> {
        let runs = |&i: &usize| members[i].running || judge(members, i) == Verdict::Start;
        (0..members.len()).filter(runs).map(|i| members[i]).collect()
    }

    #[test]
    fn no_start_lets_the_members_that_are_behind_form_a_majority() {
        for members in clusters(3).chain(clusters(5)) {
            let longest = members.iter().map(|member| member.disk).max().unwrap();
            let before = members.iter().filter(|member| member.running && member.disk < longest).count();
            let after = running_after(&members).iter().filter(|member| member.disk < longest).count();
            assert!(after <= before.max(members.len() / 2), "{members:?}");
        }
    }

    #[test]
    fn a_majority_of_usable_disks_always_starts() {
        for members in clusters(1).chain(clusters(3)).chain(clusters(5)) {
            if members.iter().filter(|member| matches!(member.disk, Disk::Log(_))).count() > members.len() / 2
            {
                assert!(running_after(&members).len() > members.len() / 2, "{members:?}");
            }
        }
    }

    #[test]
    fn a_new_cluster_is_never_founded_over_any_data() {
        let member = |disk| Member { disk, running: false };
        assert_eq!(judge(&[Disk::Blank; 3].map(member), 0), Verdict::Found);
        assert_eq!(judge(&[Disk::Blank, Disk::Blank, Disk::Unusable].map(member), 0), Verdict::Wait);
        assert_eq!(judge(&[Disk::Blank, Disk::Blank, log(1)].map(member), 0), Verdict::Wait);
    }
}
