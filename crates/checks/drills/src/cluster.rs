//! The cluster of one run. Dropping it kills its nodes and deletes their data; their logs stay.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use ledgerline::cluster::daemon::Daemon;
use ledgerline::manifest::{Manifest, Node, Role, get};
use rustix::process::{Pid, Signal, kill_process_group};

use crate::confine::MemoryLimit;
use crate::metrics::Metrics;
use crate::stage::Stage;

const PATIENCE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(25);

pub struct Cluster {
    pub dir: PathBuf,
    program: PathBuf,
    /// The environment that gives a client its credentials, if it needs any.
    login: Vec<(&'static str, String)>,
    manifest: Manifest,
    running: BTreeMap<String, Child>,
    frozen: BTreeSet<String>,
    /// By node. They are removed after `running` has been emptied.
    memory_limits: BTreeMap<String, MemoryLimit>,
}

impl Cluster {
    /// Three brokers, five storage nodes and three meta nodes, all ready.
    pub fn up(stage: &Stage<'_>) -> Result<Self> {
        let mut cluster = Self::lay_out(stage, 3, 5)?;
        cluster.start_all_but(&[])?;
        Ok(cluster)
    }

    /// The same with six brokers and six storage nodes, so that the others can carry the work of a sick one.
    pub fn up_with_six(stage: &Stage<'_>) -> Result<Self> {
        let mut cluster = Self::lay_out(stage, 6, 6)?;
        cluster.start_all_but(&[])?;
        Ok(cluster)
    }

    pub fn lay_out(stage: &Stage<'_>, brokers: usize, storage: usize) -> Result<Self> {
        Self::lay_out_with(stage, brokers, storage, "")
    }

    /// `flags` are further ones of `cluster init`.
    pub fn lay_out_with(stage: &Stage<'_>, brokers: usize, storage: usize, flags: &str) -> Result<Self> {
        Self::lay_out_by(&stage.args.program, stage, brokers, storage, flags)
    }

    /// The nodes run the `founder`, which may be another build than that of the load and the commands.
    pub fn lay_out_by(
        founder: &Path,
        stage: &Stage<'_>,
        brokers: usize,
        storage: usize,
        flags: &str,
    ) -> Result<Self> {
        let (dir, port) = (stage.dir.join("cluster"), stage.args.base_port);
        let init = stage.args.init.as_deref().unwrap_or(r#""$0" cluster init"#);
        let script = format!(
            r#"{init} --dir "$1" --brokers {brokers} --storage {storage} --meta 3 --base-port {port} {flags}"#
        );
        let program = stage.args.program.clone();
        let mut shell = Command::new("sh");
        shell.arg("-c").arg(script).arg(founder).arg(&dir).stdout(Stdio::null());
        ensure!(shell.status()?.success(), "`{init}` failed");
        let (running, frozen, memory_limits) = Default::default();
        Ok(Self {
            manifest: Manifest::read(&dir)?,
            dir,
            program,
            login: Vec::new(),
            running,
            frozen,
            memory_limits,
        })
    }

    /// The same, with TLS and tokens. All runs share one vault, since a process can have only one set of credentials.
    pub fn lay_out_secured(stage: &Stage<'_>, brokers: usize, storage: usize, flags: &str) -> Result<Self> {
        let vault = std::path::absolute(&stage.args.out)?.join("vault");
        let security = |words: &str| {
            output_of(
                Command::new(&stage.args.program)
                    .arg("security")
                    .args(words.split(' '))
                    .arg("--dir")
                    .arg(&vault),
            )
        };
        security("init")?;
        transport::credentials::install(&vault.join("hosts/127.0.0.1"))?;
        let mut cluster = Self::lay_out_with(
            stage,
            brokers,
            storage,
            &format!("{flags} --credentials '{}'", vault.display()),
        )?;
        cluster.login = vec![
            ("LEDGERLINE_CREDENTIALS", vault.join("client").display().to_string()),
            ("LEDGERLINE_TOKEN", security("token --subject drill --allow *=produce,consume,admin")?),
        ];
        Ok(cluster)
    }

    /// `ledgerline`, as one of its clients.
    pub fn program(&self) -> Command {
        let mut program = Command::new(&self.program);
        program.envs(self.login.clone());
        program
    }

    /// What an operator's command prints.
    pub fn command(&self, words: &str) -> Result<String> {
        output_of(self.program().args(words.split(' ')).arg("--dir").arg(&self.dir))
    }

    /// The memory of the running nodes of this role.
    pub fn resident_bytes(&self, role: Role) -> Result<f64> {
        let of_process = |pid| {
            let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
            let mut words = status.split_whitespace().skip_while(|&word| word != "VmRSS:");
            Ok(1024.0 * words.nth(1).context("a node has ended")?.parse::<f64>()?)
        };
        self.pids(role).into_iter().map(of_process).sum()
    }

    pub fn names(&self, role: Role) -> Vec<String> {
        self.manifest.nodes.iter().filter(|node| node.role == role).map(|node| node.name.clone()).collect()
    }

    /// Takes effect when the node is next started.
    pub fn limit_memory(&mut self, name: &str, bytes: u64) -> Result<()> {
        self.memory_limits.insert(name.to_owned(), MemoryLimit::new(name, bytes)?);
        Ok(())
    }

    /// So does this.
    pub fn set_environment(&mut self, name: &str, paths: &[(&str, &Path)]) {
        let settings = || paths.iter().map(|(key, path)| format!("{key}={}", path.display()));
        for node in self.manifest.nodes.iter_mut().filter(|node| node.name == name) {
            node.command.splice(..0, std::iter::once("env".to_owned()).chain(settings()));
        }
    }

    /// Has the node run this `ledgerline` from its next start on.
    pub fn set_program(&mut self, name: &str, program: &Path) {
        for node in self.manifest.nodes.iter_mut().filter(|node| node.name == name) {
            node.command[0] = program.display().to_string();
        }
    }

    /// Later loads call this.
    pub fn set_service_url(&mut self, url: &str) -> Result<()> {
        self.manifest.service_url = url.to_owned();
        self.manifest.write(&self.dir)
    }

    pub fn pids(&self, role: Role) -> Vec<u32> {
        self.names(role).iter().filter_map(|name| self.running.get(name)).map(Child::id).collect()
    }

    pub fn start_all_but(&mut self, spares: &[&str]) -> Result<()> {
        Role::START_ORDER.into_iter().try_for_each(|role| self.start_role(role, spares))
    }

    pub fn start_role(&mut self, role: Role, spares: &[&str]) -> Result<()> {
        let mut names = self.names(role);
        names.retain(|name| !spares.contains(&name.as_str()));
        names.iter().try_for_each(|name| self.start(name))?;
        names.iter().try_for_each(|name| self.await_ready(name))
    }

    pub fn start(&mut self, name: &str) -> Result<()> {
        let child = Daemon::new(&self.dir, self.node(name)).start()?;
        let pid = child.id();
        self.running.insert(name.to_owned(), child);
        self.memory_limits.get(name).map_or(Ok(()), |limit| limit.admit(pid))
    }

    pub fn await_ready(&mut self, name: &str) -> Result<()> {
        self.await_page(name, &self.node(name).ready_url.clone())
    }

    /// A storage node is ready for new writes before it has made good those that it missed.
    pub fn await_caught_up(&mut self, name: &str) -> Result<()> {
        match self
            .node(name)
            .ready_url
            .strip_suffix("/ready")
            .filter(|_| self.node(name).role == Role::Storage)
        {
            Some(http) => self.await_page(name, &format!("{http}/caught-up")),
            None => self.await_ready(name),
        }
    }

    fn await_page(&mut self, name: &str, url: &str) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        while get(url).is_err() {
            if self.has_exited(name) || Instant::now() > deadline {
                bail!("{url} does not answer. {}", Daemon::new(&self.dir, self.node(name)).last_words());
            }
            std::thread::sleep(POLL);
        }
        Ok(())
    }

    /// Returns the moment of death, in seconds since 1970.
    pub fn kill(&mut self, name: &str) -> Result<f64> {
        let at = self.signal(name, Signal::KILL)?;
        self.frozen.remove(name);
        self.reap(name)?;
        Ok(at)
    }

    /// Asks the node to stop, and waits until it has.
    pub fn stop(&mut self, name: &str) -> Result<()> {
        self.signal(name, Signal::TERM)?;
        self.reap(name)
    }

    pub fn freeze(&mut self, name: &str) -> Result<f64> {
        self.frozen.insert(name.to_owned());
        self.signal(name, Signal::STOP)
    }

    pub fn thaw(&mut self, name: &str) -> Result<()> {
        self.frozen.remove(name);
        self.signal(name, Signal::CONT).map(drop)
    }

    fn signal(&self, name: &str, signal: Signal) -> Result<f64> {
        let child = self.running.get(name).with_context(|| format!("{name} is not running"))?;
        let at = SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64();
        kill_process_group(Pid::from_child(child), signal)
            .with_context(|| format!("cannot signal {name}"))?;
        Ok(at)
    }

    fn reap(&mut self, name: &str) -> Result<()> {
        self.running.remove(name).map(|mut child| child.wait()).transpose()?;
        Ok(())
    }

    fn has_exited(&mut self, name: &str) -> bool {
        self.running.get_mut(name).is_some_and(|child| !matches!(child.try_wait(), Ok(None)))
    }

    /// How many nodes have ended without being told to.
    pub fn casualties(&mut self) -> usize {
        Vec::from_iter(self.running.keys().cloned()).iter().filter(|name| self.has_exited(name)).count()
    }

    /// Of the nodes of this role that can answer.
    pub fn metrics(&self, role: Role) -> Metrics {
        let is_awake =
            |node: &&Node| self.running.contains_key(&node.name) && !self.frozen.contains(&node.name);
        Metrics::scrape(self.manifest.nodes.iter().filter(|node| node.role == role).filter(is_awake))
    }

    /// Whether `cluster verify` finds every copy of every entry. Other systems have no such command.
    pub fn has_all_copies(&self) -> Result<Option<bool>> {
        if !self.is_ledgerline() {
            return Ok(None);
        }
        let log = fs::File::create(self.dir.join("verify.log"))?;
        let mut verify = Command::new(&self.program);
        verify.args(["cluster", "verify", "--dir"]).arg(&self.dir).stdout(log.try_clone()?).stderr(log);
        Ok(Some(verify.status()?.success()))
    }

    pub fn is_ledgerline(&self) -> bool {
        self.manifest.system == "ledgerline"
    }

    pub fn node(&self, name: &str) -> &Node {
        self.manifest.nodes.iter().find(|node| node.name == name).expect("scenes name only their own nodes")
    }
}

fn output_of(command: &mut Command) -> Result<String> {
    let output = command.output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

/// What the threads of these processes have used.
pub fn cpu_seconds(pids: impl IntoIterator<Item = u32>) -> f64 {
    let threads =
        pids.into_iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/task"))).flatten().flatten();
    let times = threads.flat_map(|thread| fs::read_to_string(thread.path().join("schedstat")));
    times.filter_map(|times| times.split(' ').next()?.parse::<f64>().ok()).sum::<f64>() / 1e9
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for name in Vec::from_iter(self.running.keys().cloned()) {
            if !self.has_exited(&name) {
                self.kill(&name).inspect_err(|error| eprintln!("{error:#}")).ok();
            }
        }
        for data in self.manifest.nodes.iter().filter_map(|node| node.data_dir.as_ref()) {
            fs::remove_dir_all(data)
                .inspect_err(|error| eprintln!("cannot delete {}: {error}", data.display()))
                .ok();
        }
    }
}
