//! A member's life: wait to be admitted, start etcd, catch up, serve.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ledger::{ClusterSettings, Level};
use metadata::Endpoints;
use rustix::fs::{FlockOperation, flock};
use tokio::time::sleep;

use crate::admission::{self, Belonging, Disk, Member, Verdict};
use crate::installed::Installed;
use crate::peers::{self, Peers};
use crate::process::{self, Etcd, Program, Start};
use crate::recover::Way;
use crate::release::Release;
use crate::serving::{POLL, Upgrade, local_url, monitor};
use crate::state::{Facts, Report, State};
use crate::{Config, Error, Recover, absence, damage, defragment, diagnosis, origin, wal};

const CHECK_EVERY: Duration = Duration::from_millis(500);
/// A disk on which etcd has failed is tried again, unless it is to blame and the others have let it rejoin by then.
const RETRY_DISK_AFTER: Duration = Duration::from_secs(10);

/// What becomes of the member's Raft term before etcd starts.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Term {
    /// It joins a store that is running, whose leader a higher term would unseat.
    Keep,
    /// See [`wal::leap_term`].
    Leap,
}

/// Why a member that has served starts etcd again.
enum Ending {
    Damaged,
    NextRelease,
}

pub struct Supervisor {
    pub state: Arc<State>,
    /// The other members' names.
    others: Vec<String>,
    new_cluster: ClusterSettings,
    upgrade: Option<Upgrade>,
    /// An upgrade first runs the data's own release, and writes with it. 3.4 notes how much of its log it has applied
    /// only with a write. Without one, 3.5 applies a late change of members again, and 3.6 takes the new one for removed.
    is_stepping: bool,
    etcd: Option<Etcd>,
    _lock: File,
}

impl Supervisor {
    pub fn new(config: Config, upgrade: Option<Upgrade>) -> Result<Self, Error> {
        let (others, new_cluster) = (config.others()?, config.new_cluster()?);
        for name in process::ignored_variables() {
            tracing::warn!("{} is not passed on to etcd, whose settings are this member's", name.display());
        }
        let _lock = lock(&config.data_dir).map_err(|error| Error::DataDir(config.data_dir.clone(), error))?;
        crate::stamp::establish(&config)?;
        origin::establish(&config, !others.is_empty())?;
        Ok(Self {
            others: others.keys().cloned().collect(),
            state: State::new(config, others),
            new_cluster,
            upgrade,
            is_stepping: false,
            etcd: None,
            _lock,
        })
    }

    pub fn router(&self) -> transport::status::Router {
        self.state.clone().router()
    }

    pub async fn run(&mut self) -> Result<Infallible, Error> {
        let state = self.state.clone();
        free_ports(&state.config).await?;
        let local = Endpoints::new(&[local_url(&state.config)]).await?;
        loop {
            *state.facts() = match self.serve(&state, &local).await? {
                Ending::Damaged => {
                    tracing::error!(
                        "this member's database differs from the others'; it will rejoin as a new one"
                    );
                    self.etcd.take().expect("it has served").kill().await?;
                    let waiting_for = Some("the others to enrol it".into());
                    Facts { unusable: true, waiting_for, ..Facts::default() }
                }
                Ending::NextRelease => {
                    let waiting_for = Some("the next release of etcd".into());
                    state.facts().waiting_for.clone_from(&waiting_for);
                    self.stop().await;
                    self.is_stepping = true;
                    Facts { waiting_for, ..Facts::default() }
                }
            };
        }
    }

    async fn serve(&mut self, state: &Arc<State>, local: &Endpoints) -> Result<Ending, Error> {
        let (start, release) = self.start_and_catch_up(state, local).await?;
        // After any other start the term itself may be one that was used before.
        let may_share = matches!(start, Start::Resume | Start::Join(_)) && state.config.recover.is_none();
        let pid = self.etcd.as_ref().and_then(Etcd::pid);
        tokio::select! {
            never = transport::own_core::keep_child_clear_of_lanes(pid) => match never {},
            exit = self.etcd.as_mut().expect("started above").wait() => Err(Error::Exited(exit?.status)),
            Err(error) = monitor(state, local, self.new_cluster, may_share, self.upgrade) => Err(error),
            () = damage::await_proof(state, local), if self.others.len() > 1 => Ok(Ending::Damaged),
            next = await_next_release(state, release), if self.upgrade.is_some() => next,
            never = absence::watch(&state.absence, local, || state.others()), if self.others.len() > 1 => match never {},
            never = crate::eviction::remove_revoked_members(&state.config, local), if self.others.len() > 1 => match never {},
            never = defragment::keep_small(state, local) => match never {},
            never = crate::moves::note(state, local), if !self.others.is_empty() => match never {},
        }
    }

    async fn start_and_catch_up(
        &mut self,
        state: &Arc<State>,
        local: &Endpoints,
    ) -> Result<(Start, Release), Error> {
        let config = &state.config;
        let mut retry_disk_at = None;
        // Whether etcd has failed on the data, and has then run without it.
        let mut is_suspect = false;
        loop {
            let installed = Installed::find(config, self.upgrade.is_some()).await?;
            let program = installed.choose(config, None, self.is_stepping)?;
            let (start, term) = self.await_admission(&program, retry_disk_at.take()).await?;
            // etcd would take a log without entries for that of a cluster without members.
            if matches!(start, Start::Found(_)) && wal::is_unwritten(&config.etcd_dir())? {
                set_aside(config)?;
            }
            let others_release = state.facts().others_release;
            let program = installed.choose(config, others_release, self.is_stepping)?;
            if let Err(error) = origin::note_release(config, program.release) {
                tracing::warn!("cannot note that etcd {} runs here: {error}", program.release);
            }
            let may_rejoin = matches!(start, Start::Resume) && !self.others.is_empty();
            let leap = || wal::leap_term(&config.etcd_dir(), transport::Clock::start().now().wall);
            let other_cause = if term == Term::Leap
                && let Err(error) = leap()
            {
                if !may_rejoin {
                    return Err(Error::DataDir(config.data_dir.clone(), error));
                }
                (!diagnosis::is_damage(&error)).then(|| format!("its log cannot be written: {error}"))
            } else {
                let etcd = self.etcd.insert(program.spawn(config, &start)?);
                state.facts().pid = etcd.pid();
                let exit = tokio::select! {
                    exit = etcd.wait() => exit?,
                    () = catch_up(state, local) => return Ok((start, program.release)),
                };
                // An old disk shows here: etcd gives up when the leader counts on entries that it lacks.
                if !may_rejoin || exit.status.code().is_none() {
                    return Err(Error::Exited(exit.status));
                }
                state.facts().pid = None;
                exit.shortage.map(|shortage| format!("it has ended with \"{shortage}\""))
            };
            let verdict = match other_cause {
                Some(cause) => Err(cause),
                None => diagnosis::rule_out_other_causes(&program, config).await,
            };
            match verdict {
                Ok(()) if !is_suspect => is_suspect = true,
                Ok(()) => {
                    tracing::warn!(
                        "etcd runs here, but not on this data; this member will rejoin as a new one"
                    );
                    state.facts().unusable = true;
                    retry_disk_at = Some(Instant::now() + RETRY_DISK_AFTER);
                }
                Err(cause) => {
                    is_suspect = false;
                    self.sit_out(&cause).await;
                }
            }
        }
    }

    /// Waits out a cause that is not the data. Meanwhile the others need not wait for this disk.
    async fn sit_out(&self, cause: &str) {
        tracing::error!("etcd cannot run, and its data is kept: {cause}");
        self.state.facts().unusable = true;
        self.state.facts().waiting_for =
            Some(format!("etcd to be able to run, with its data as it is: {cause}"));
        sleep(RETRY_DISK_AFTER).await;
        self.state.facts().unusable = false;
    }

    pub async fn stop(&mut self) {
        if let Some(etcd) = self.etcd.take() {
            etcd.stop().await;
        }
    }

    async fn await_admission(
        &self,
        program: &Program,
        retry_disk_at: Option<Instant>,
    ) -> Result<(Start, Term), Error> {
        let since = Instant::now();
        loop {
            if retry_disk_at.is_some_and(|at| at <= Instant::now()) {
                self.state.facts().unusable = false;
            }
            match self.admit(program).await? {
                Ok(start) => return Ok(start),
                Err(what) => {
                    // The members of a cluster start together, so a short wait is not worth a warning.
                    let news = self.state.facts().waiting_for.as_ref() != Some(&what);
                    if news && since.elapsed() > Duration::from_secs(2) {
                        tracing::warn!("etcd is not started; waiting for {what}");
                        self.state.facts().waiting_for = Some(what);
                    }
                }
            }
            sleep((since.elapsed() / 20).clamp(POLL, CHECK_EVERY)).await;
        }
    }

    /// Decides how etcd is to be started. The error says what the member must wait for.
    async fn admit(&self, program: &Program) -> Result<Result<(Start, Term), String>, Error> {
        let config = &self.state.config;
        if config.copy {
            wal::commit_all(&config.etcd_dir())?;
            return Ok(Ok((Start::Copy, Term::Leap)));
        }
        let mut me = self.state.clone().report().await;
        let mut asked = if self.others.is_empty() { BTreeMap::new() } else { config.members.clone() };
        asked.extend(self.state.others());
        let (namesakes, mut reports): (Vec<_>, Vec<_>) =
            peers::reports(&asked).await.into_iter().partition(|report| report.name == me.name);
        // This process runs no etcd yet. So it is on a clone of the member's machine, with the same settings.
        if namesakes.iter().any(|namesake| namesake.pid.is_some()) {
            return Ok(Err(format!("the other {} to stop. If this is a copy of it, see --copy", me.name)));
        }
        if let Err(what) = discount_strangers(&mut me, &mut reports, self.others.len() + 1) {
            return Ok(Err(what));
        }
        let logs = reports.iter().filter(|report| matches!(report.disk, Disk::Log(_)));
        self.state.facts().others_release = logs.filter_map(|report| report.release).max();
        self.state.facts().others_level =
            reports.iter().map(|it| it.level.unwrap_or(Level::ONE.number())).min();
        let unbroken = reports.iter().filter(|report| report.is_unbroken).count();
        let is_cold = 2 * unbroken <= self.others.len() + 1;
        self.state.facts().is_unbroken = !is_cold;
        if let Some(peers) = Peers::among(&reports).await
            && peers.pass_barrier().await
        {
            let start = match me.disk {
                Disk::Log(_) => Ok(Start::Resume),
                Disk::Blank | Disk::Unusable => self.rejoin(program, &peers, &me).await?,
            };
            return Ok(start.map(|start| (start, Term::Keep)));
        }
        let is_alone = reports.iter().all(|report| !matches!(report.disk, Disk::Log(_)));
        let recover = self.state.config.recover.filter(|recover| me.disk == Disk::Log(recover.end));
        // A leader that has been frozen would carry on in its old term, so a cold start waits as if it were silent.
        reports.retain(|report| !(is_cold && report.leader));
        let start = match recover.map(|recover| recover.way) {
            Some(Way::TrustDisk) if reports.len() < self.others.len() => Ok(Start::Resume),
            Some(Way::Alone) if is_alone => {
                wal::commit_all(&self.state.config.etcd_dir())?;
                Ok(Start::Alone)
            }
            _ => self.admit_without_quorum(me, reports),
        };
        Ok(start.map(|start| (start, if is_cold { Term::Leap } else { Term::Keep })))
    }

    async fn rejoin(
        &self,
        program: &Program,
        peers: &Peers,
        me: &Report,
    ) -> Result<Result<Start, String>, Error> {
        let config = &self.state.config;
        // A log that could not be read is not yet a bad one, and nothing is given up for an etcd that will not run.
        let is_diagnosed = self.state.facts().unusable;
        if !is_diagnosed && config.etcd_dir().exists() {
            if let Err(cause) = diagnosis::rule_out_other_causes(program, config).await {
                self.sit_out(&cause).await;
                return Ok(Err(format!("etcd to be able to run: {cause}")));
            }
            if self.state.clone().report().await.disk != me.disk && me.cluster.is_some() {
                return Ok(Err("its log to be read".into()));
            }
        }
        set_aside(config).map_err(|error| Error::DataDir(config.data_dir.clone(), error))?;
        self.state.facts().unusable = false;
        tracing::info!("joining as a new member, which has no vote until it has caught up");
        let members = peers.enrol_as_learner(me).await;
        Ok(members.map(Start::Join).map_err(|error| format!("the others to enrol it ({error})")))
    }

    fn admit_without_quorum(&self, me: Report, mut reports: Vec<Report>) -> Result<Start, String> {
        let silent = |name: &&String| reports.iter().all(|report| report.name != **name);
        let silent: Vec<_> = self.others.iter().filter(silent).collect();
        let has_outlived_them =
            |report: &Report| report.is_unbroken && silent.iter().all(|&name| report.outlived.contains(name));
        if let Some(name) = silent.first()
            && !(matches!(me.disk, Disk::Log(_)) && reports.iter().any(has_outlived_them))
        {
            let advice =
                advice(&me, Way::TrustDisk, &format!("{name} is gone for good and this disk is no old copy"));
            return Err(format!("a quorum of the others, or for {name} to answer{advice}"));
        }
        let name = me.name.clone();
        reports.push(me);
        reports.sort_by(|a, b| a.name.cmp(&b.name));
        let member = |report: &Report| Member { disk: report.disk, running: report.pid.is_some() };
        let outlived = silent.iter().map(|_| Member { disk: Disk::Unusable, running: false });
        let members: Vec<_> = reports.iter().map(member).chain(outlived).collect();
        match admission::judge(&members, reports.partition_point(|report| report.name < name)) {
            Verdict::Found => {
                Ok(Start::Found(reports.into_iter().map(|report| (report.name, report.peer_url)).collect()))
            }
            Verdict::Start => Ok(Start::Resume),
            Verdict::Wait => {
                let logs: Vec<_> =
                    reports.iter().filter(|report| matches!(report.disk, Disk::Log(_))).collect();
                let advice = match logs[..] {
                    [only] => advice(only, Way::Alone, "the other disks are lost for good"),
                    _ => String::new(),
                };
                Err(format!("the members with newer disks to form a quorum{advice}"))
            }
        }
    }
}

/// Makes the disks that are not known to be this cluster's count for nothing. Fails if this member's is another
/// cluster's, or if another cluster's runs. Only an operator can tell which is wanted, so neither is set aside.
fn discount_strangers(me: &mut Report, reports: &mut [Report], members: usize) -> Result<(), String> {
    // A member that was down as a rebuild ended has the same Raft log, and still names the blank cluster.
    let renamed = |report: &Report| report.former_cluster.clone().zip(report.cluster.clone());
    let renamed: BTreeMap<_, _> = reports.iter().chain([&*me]).filter_map(renamed).collect();
    for report in reports.iter_mut().chain([&mut *me]) {
        report.cluster = report.cluster.take().map(|named| renamed.get(&named).cloned().unwrap_or(named));
    }
    let named: Vec<_> = reports.iter().chain([&*me]).filter_map(|report| report.cluster.clone()).collect();
    let belonging = |report: &Report| admission::belonging(report.cluster.as_ref(), &named, members);
    let differs =
        |report: &&Report| report.cluster.as_ref().zip(me.cluster.as_ref()).is_some_and(|(a, b)| a != b);
    let mut strangers = reports.iter().filter(differs);
    if let Some(other) = strangers.find(|other| other.pid.is_some() || belonging(me) == Belonging::Foreign) {
        let [own, theirs] = [&*me, other].map(|report| report.cluster.as_deref().unwrap_or_default());
        return Err(format!(
            "the members to have one cluster's directories. This one has that of cluster {own}, and {} has that \
             of {theirs}. Stop the member that has the wrong one, and give it its own or an empty one",
            other.name
        ));
    }
    for report in reports.iter_mut().chain([me]) {
        if belonging(report) != Belonging::Own && report.pid.is_none() && report.disk != Disk::Blank {
            report.disk = Disk::Unusable;
        }
    }
    Ok(())
}

fn advice(member: &Report, way: Way, condition: &str) -> String {
    let Disk::Log(end) = member.disk else { return String::new() };
    format!(". If {condition}, restart {} with `--recover {}`", member.name, Recover { way, end })
}

/// Waits until a linearizable read succeeds here, which takes a vote and every committed write.
async fn catch_up(state: &Arc<State>, local: &Endpoints) {
    state.facts().waiting_for = Some("a quorum, and to catch up with it".into());
    let me = state.clone().report().await;
    let promote = async {
        loop {
            sleep(4 * POLL).await;
            if let Some(peers) = Peers::among(&peers::reports(&state.others()).await).await {
                let _ = peers.promote(&me).await;
            }
        }
    };
    let read = async {
        while !local.can_read().await {
            sleep(POLL).await;
        }
    };
    tokio::select! {
        () = promote => {}
        () = read => {}
    }
}

/// Returns once the data is of the release that is `running`, if a later one is installed.
async fn await_next_release(state: &State, running: Release) -> Result<Ending, Error> {
    while state.facts().waiting_for.is_some() || Release::of_data(&state.config.etcd_dir()) != Some(running) {
        sleep(POLL).await;
    }
    if Installed::find(&state.config, true).await?.has_next(running) {
        // The step is a cold start, after which etcd would wait for a member that is absent.
        let mut is_told = false;
        while peers::reports(&state.others()).await.len() < state.others().len() {
            if !std::mem::replace(&mut is_told, true) {
                tracing::warn!("etcd {running} serves until every member answers; the upgrade then goes on");
            }
            sleep(CHECK_EVERY).await;
        }
        tracing::info!("every member runs etcd {running}; going on to {}", running.next());
        return Ok(Ending::NextRelease);
    }
    tracing::info!("the upgrade is complete, on etcd {running}");
    state.facts().is_upgraded = true;
    std::future::pending().await
}

/// Proves that no earlier etcd of this member is running. One that was just killed gets a moment to go.
async fn free_ports(config: &Config) -> Result<(), Error> {
    let deadline = Instant::now() + Duration::from_secs(3);
    let peer_listen = (!config.copy).then_some(config.peer_listen);
    for address in [config.listen].into_iter().chain(peer_listen) {
        while let Err(error) = transport::bind(address) {
            if Instant::now() > deadline {
                return Err(Error::Listen(address, error));
            }
            sleep(POLL).await;
        }
    }
    Ok(())
}

fn lock(data_dir: &Path) -> io::Result<File> {
    durable::create_folder(data_dir)?;
    let folder = File::open(data_dir)?;
    flock(&folder, FlockOperation::NonBlockingLockExclusive)
        .map_err(|_| io::Error::other("it is in use by another process; give each member its own"))?;
    Ok(folder)
}

/// Keeps the last unusable data for an operator to look at.
fn set_aside(config: &Config) -> io::Result<()> {
    let (dir, aside) = (config.etcd_dir(), config.data_dir.join("set-aside"));
    if !dir.exists() {
        return Ok(());
    }
    // What a failed attempt to rejoin has left must not take the place of the data from before it.
    let has_served = origin::cluster(config).is_some();
    if aside.exists() && !has_served {
        fs::remove_dir_all(dir)?;
    } else {
        if aside.exists() {
            fs::remove_dir_all(&aside)?;
        }
        fs::rename(dir, aside)?;
    }
    // Otherwise a power cut could bring the data back under a member that has left the cluster.
    durable::sync_names(&config.data_dir)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_that_has_missed_the_end_of_a_rebuild_is_no_stranger() {
        let report = |cluster: &str, former: Option<&str>, pid| Report {
            cluster: Some(cluster.into()),
            former_cluster: former.map(Into::into),
            pid,
            ..golden::sample()
        };
        let others = || [0; 2].map(|_| report("rebuilt", Some("blank"), Some(1)));
        assert!(discount_strangers(&mut report("blank", None, None), &mut others(), 3).is_ok());
        assert!(discount_strangers(&mut report("another", None, None), &mut others(), 3).is_err());
    }
}
