//! A core of its own for each busy lane.
//!
//! Linux leaves two busy lanes on one core for seconds while others idle, and each then waits out the other's turns.
//! So a busy lane claims a core, and stays on it. A claim is a name in the kernel's abstract namespace of sockets, which
//! the machine's other brokers see, and which ends with its process.
//!
//! Other programs, and brokers in other containers, know nothing of claims. So a lane watches how long it waits for
//! its core, and gives up one that is contested. It is then scheduled like any thread, for longer each time. It never
//! leaves the cores that the process is allowed. `journal/own-cores.md` has the measurements.

use std::cell::Cell;
use std::convert::Infallible;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, io, mem};

use ledger::Time;
use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// How the names of claims begin.
const CLAIMS: &str = "ledgerline";
const REVIEW_INTERVAL: Duration = Duration::from_millis(400);
/// A lane claims a core when it works this share of its time, and gives it up below half of that.
const BUSY_SHARE: f64 = 0.15;
/// A core is contested if its lane waits for it this long, as a share of the time that it works.
const CONTESTED_SHARE: f64 = 0.4;
const ABSTAIN_MAX: Duration = Duration::from_secs(30);

/// Lets another thread free a lane from its core. A real-time program can take a core whole, and the lane then cannot.
#[derive(Clone, Default)]
pub struct Binding {
    /// The thread's ID while it is bound, and otherwise zero.
    thread: Arc<AtomicI32>,
}

impl Binding {
    /// Lets the lane run on any of the process's cores, if it is bound to one.
    pub fn release(&self) -> io::Result<()> {
        match Pid::from_raw(self.thread.swap(0, Relaxed)) {
            Some(thread) => Ok(sched_setaffinity(Some(thread), &allowed_cores()?)?),
            None => Ok(()),
        }
    }

    fn bind(&self, core: usize) -> io::Result<()> {
        // First, since the move itself may be the last thing that this thread gets to do.
        self.thread.store(gettid().as_raw_pid(), Relaxed);
        let mut only = CpuSet::new();
        only.set(core);
        sched_setaffinity(None, &only)?;
        // And again, since a release may have come just before the move.
        self.thread.store(gettid().as_raw_pid(), Relaxed);
        Ok(())
    }

    fn is_bound(&self) -> bool {
        self.thread.load(Relaxed) != 0
    }
}

/// The core to which the calling thread is bound, if any.
#[derive(Default)]
pub struct OwnCore {
    claim: Option<Claim>,
    binding: Binding,
    last: Totals,
    policy: Policy,
    /// The system does not tell how long a thread waits, or does not let it choose.
    is_unsupported: bool,
}

/// Since the lane began.
#[derive(Clone, Copy, Default)]
struct Totals {
    at: Time,
    worked: Duration,
    /// For a core, while it could have run.
    waited: Duration,
}

impl OwnCore {
    pub fn new(binding: Binding) -> Self {
        Self { binding, ..Self::default() }
    }

    /// Claims a core or gives one up, if that is due. `worked` is the lane's total so far.
    pub fn review(&mut self, now: Time, worked: Duration) {
        if self.is_unsupported || now - self.last.at < REVIEW_INTERVAL {
            return;
        }
        if let Err(error) = self.try_review(now, worked) {
            tracing::info!(%error, "this lane cannot have a core of its own, and is scheduled like any thread");
            self.is_unsupported = true;
            _ = self.give_up();
        }
    }

    fn try_review(&mut self, at: Time, worked: Duration) -> io::Result<()> {
        let waited = if self.claim.is_some() { time_in_run_queue()? } else { Duration::ZERO };
        let before = mem::replace(&mut self.last, Totals { at, worked, waited });
        match (self.claim.is_some(), self.policy.wants_core(self.claim.is_some(), before, self.last)) {
            (false, true) => self.take(),
            (true, false) => self.give_up(),
            (true, true) if !self.binding.is_bound() => self.give_up(),
            (false, false) | (true, true) => Ok(()),
        }
    }

    fn take(&mut self) -> io::Result<()> {
        self.claim = Claim::nearest(CLAIMS, sched_getcpu(), &allowed_cores()?);
        if let Some(claim) = &self.claim {
            tracing::debug!(core = claim.core, "claimed a core");
            self.binding.bind(claim.core)?;
            self.last.waited = time_in_run_queue()?;
        }
        Ok(())
    }

    fn give_up(&mut self) -> io::Result<()> {
        self.claim = None;
        self.binding.release()
    }
}

/// Keeps the calling thread off the cores that this machine's lanes have claimed. Call it before each piece of
/// background work; it looks only now and then.
pub fn keep_clear_of_lanes() {
    thread_local!(static LOOKED_AT: Cell<Option<Instant>> = const { Cell::new(None) });
    if LOOKED_AT.get().is_none_or(|at| at.elapsed() >= REVIEW_INTERVAL) {
        LOOKED_AT.set(Some(Instant::now()));
        let step_aside = || io::Result::Ok(sched_setaffinity(None, &spare_cores(CLAIMS, allowed_cores()?)?)?);
        if let Err(error) = step_aside() {
            tracing::debug!(%error, "this thread may share a lane's core");
        }
    }
}

/// Does the same for all the threads of a child process, for as long as this is awaited.
pub async fn keep_child_clear_of_lanes(child: Option<u32>) -> Infallible {
    let mut applied = allowed_cores().ok();
    loop {
        tokio::time::sleep(2 * REVIEW_INTERVAL).await;
        let spare = allowed_cores().and_then(|allowed| spare_cores(CLAIMS, allowed)).ok();
        if let Some((child, cores)) = child.zip(spare).filter(|_| mem::replace(&mut applied, spare) != spare)
            && let Err(error) = confine(child, &cores)
        {
            tracing::debug!(%error, "a child process may share a lane's core");
            applied = None;
        }
    }
}

/// Later threads inherit the cores. It fails if a thread has just ended.
fn confine(process: u32, cores: &CpuSet) -> io::Result<()> {
    for thread in fs::read_dir(format!("/proc/{process}/task"))? {
        let id = thread?.file_name().to_string_lossy().parse().map_err(io::Error::other)?;
        sched_setaffinity(Pid::from_raw(id), cores)?;
    }
    Ok(())
}

/// The unclaimed cores. If those are under a quarter, they may not be enough, and any will do.
fn spare_cores(prefix: &str, allowed: CpuSet) -> io::Result<CpuSet> {
    let (mut spare, asker) = (allowed, UnixDatagram::unbound()?);
    for core in (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)) {
        if asker.connect_addr(&name_of(prefix, "cpu", core)?).is_ok() {
            spare.unset(core);
        }
    }
    Ok(if 4 * spare.count() >= allowed.count() { spare } else { allowed })
}

fn name_of(prefix: &str, kind: &str, which: impl std::fmt::Display) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("{prefix}/{kind}/{which}"))
}

/// Those of the process's first thread, which is never a lane.
fn allowed_cores() -> io::Result<CpuSet> {
    Ok(sched_getaffinity(Some(getpid()))?)
}

fn time_in_run_queue() -> io::Result<Duration> {
    let figures = fs::read_to_string("/proc/thread-self/schedstat")?;
    let nanos = figures.split(' ').nth(1).unwrap_or_default().parse().map_err(io::Error::other)?;
    Ok(Duration::from_nanos(nanos))
}

/// When a lane should have a core.
#[derive(Default)]
struct Policy {
    abstain_until: Time,
    /// It doubles with each contest, and halves with each review that finds none.
    abstain_for: Duration,
}

impl Policy {
    fn wants_core(&mut self, has_core: bool, before: Totals, now: Totals) -> bool {
        let worked = now.worked - before.worked;
        let load = worked.div_duration_f64(now.at - before.at);
        if !has_core {
            return load >= BUSY_SHARE && now.at >= self.abstain_until;
        }
        if now.waited - before.waited > worked.mul_f64(CONTESTED_SHARE) {
            // Chance keeps two lanes that cannot see each other's claims from coming back together.
            self.abstain_until = now.at + self.abstain_for.mul_f64(rand::random_range(0.5..1.5));
            self.abstain_for = (2 * self.abstain_for).clamp(REVIEW_INTERVAL, ABSTAIN_MAX);
            return false;
        }
        self.abstain_for /= 2;
        load >= BUSY_SHARE / 2.0
    }
}

/// A core that no other lane of this machine takes.
struct Claim {
    core: usize,
    _names: Vec<UnixDatagram>,
}

impl Claim {
    /// The first free core from `current` on. One that shares its hardware with a claimed one comes last.
    fn nearest(prefix: &str, current: usize, allowed: &CpuSet) -> Option<Self> {
        let hold = |name: io::Result<SocketAddr>| UnixDatagram::bind_addr(&name.ok()?).ok();
        let alone = |core| Some(Self { core, _names: vec![hold(name_of(prefix, "cpu", core))?] });
        let with_siblings = |core| {
            let mut claim = alone(core)?;
            let path = format!("/sys/devices/system/cpu/cpu{core}/topology/thread_siblings_list");
            claim._names.push(hold(name_of(prefix, "core", fs::read_to_string(path).ok()?.trim()))?);
            Some(claim)
        };
        let mut cores = (current..CpuSet::MAX_CPU).chain(0..current).filter(|&core| allowed.is_set(core));
        cores.clone().find_map(with_siblings).or_else(|| cores.find_map(alone))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_allowed_core_is_claimed_once_and_is_free_again_afterwards() {
        let prefix = format!("ledgerline-test-{}", rand::random::<u64>());
        let mut allowed = CpuSet::new();
        allowed.set(1);
        allowed.set(900);
        let claim = || Claim::nearest(&prefix, 1, &allowed);
        let (first, second) = (claim().unwrap(), claim().unwrap());
        assert_eq!((first.core, second.core), (1, 900));
        assert!(claim().is_none());
        assert_eq!(spare_cores(&prefix, allowed).unwrap(), allowed);
        drop(first);
        let spare = spare_cores(&prefix, allowed).unwrap();
        assert!(spare.is_set(1) && !spare.is_set(900));
        assert_eq!(claim().unwrap().core, 1);
    }

    #[test]
    fn another_thread_can_free_a_lane_from_its_core() {
        let (binding, step) = (Binding::default(), std::sync::Barrier::new(2));
        std::thread::scope(|scope| {
            let lane = scope.spawn(|| {
                binding.bind(sched_getcpu()).unwrap();
                let bound = sched_getaffinity(None).unwrap();
                step.wait();
                step.wait();
                (bound.count(), sched_getaffinity(None).unwrap())
            });
            step.wait();
            binding.release().unwrap();
            step.wait();
            assert_eq!(lane.join().unwrap(), (1, allowed_cores().unwrap()));
        });
    }

    #[test]
    fn a_child_is_confined_and_its_parent_is_not() {
        let mut child =
            std::process::Command::new("cat").stdin(std::process::Stdio::piped()).spawn().unwrap();
        let (mut only, before) = (CpuSet::new(), sched_getaffinity(None).unwrap());
        only.set(sched_getcpu());
        confine(child.id(), &only).unwrap();
        assert_eq!(sched_getaffinity(Some(Pid::from_child(&child))).unwrap(), only);
        assert_eq!(sched_getaffinity(None).unwrap(), before);
        child.wait().unwrap();
    }

    /// The share of ten minutes for which a lane has a core, if it waits for that as given. Both are in percent.
    fn time_with_core(load: u32, waiting: u32) -> u32 {
        let (mut policy, mut totals, mut has_core) = (Policy::default(), Totals::default(), false);
        let mut reviews_with_core = 0;
        for _ in 0..1500 {
            let before = totals;
            totals.at = totals.at + REVIEW_INTERVAL;
            totals.worked += REVIEW_INTERVAL * load / 100;
            totals.waited += REVIEW_INTERVAL * waiting / 100;
            has_core = policy.wants_core(has_core, before, totals);
            reviews_with_core += u32::from(has_core);
        }
        reviews_with_core / 15
    }

    #[test]
    fn only_a_busy_lane_whose_core_is_not_contested_keeps_it() {
        assert_eq!(time_with_core(60, 5), 100);
        assert_eq!(time_with_core(5, 0), 0);
        assert!(time_with_core(60, 30) < 4);
    }
}
