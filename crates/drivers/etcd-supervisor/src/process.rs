//! The etcd process: where its binary is, and how it is started and stopped.

use std::env;
use std::ffi::OsString;
use std::io;
use std::net::SocketAddr;
use std::path::{self, Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::sync::watch;
use transport::credentials::{self, SharedFiles, secured};

use crate::release::Release;
use crate::{Config, Error};

const STOP_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the lines of an etcd that has ended may take to arrive.
const LOG_TIMEOUT: Duration = Duration::from_secs(1);

// Set to `true`, it lets scripts reach etcd by plain HTTP. It is off by default because any web page could then
// rewrite the metadata. Turn it on only to debug, on a machine without a browser. See journal/web-pages.md.
const GATEWAY: &str = "ETCD_ENABLE_GRPC_GATEWAY";
/// The only variables of etcd's that are passed on. Without the second, 3.4 does not run on ARM.
const PASSED_ON: [&str; 2] = [GATEWAY, "ETCD_UNSUPPORTED_ARCH"];

const FLAGS: &[&str] = &[
    // A dead leader is replaced within a second, and a returning member unseats no live one.
    "--heartbeat-interval=100",
    "--election-timeout=500",
    "--pre-vote=true",
    // A watch that has missed more than this starts from a snapshot.
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=1m",
    // At a quota etcd refuses even the writes that would free space. A full disk can be given more room.
    "--quota-backend-bytes=-1",
    // An edit of a generation's record carries it twice. With the most topics, all of them lost, that is 3 MB.
    "--max-request-bytes=8388608",
    "--snapshot-count=10000",
    // etcd's own check refuses to change members for five seconds after any reconnection. It is not needed, since
    // the supervisor first commits a write without this member, and adds only learners.
    "--strict-reconfig-check=false",
    "--logger=zap",
    "--log-level=error",
];

/// What a machine can run out of with the data, and not without it. These are the words of Go's runtime.
const SHORTAGES: [&str; 5] = [
    "out of memory",
    "cannot allocate memory",
    "too many open files",
    "no space left on device",
    "disk quota exceeded",
];

/// The shortage that a line of etcd's log tells of.
fn shortage_in(line: &str) -> Option<&'static str> {
    SHORTAGES.into_iter().find(|shortage| line.contains(shortage))
}

/// How etcd starts. The members' names and peer URLs are given when the disk does not have them.
pub enum Start {
    Found(Vec<(String, String)>),
    Join(Vec<(String, String)>),
    Resume,
    Alone,
    /// As `Alone`, but the other members may be running, and must not be reached.
    Copy,
    /// On an empty directory and on ports that nobody knows, only to see whether it can.
    Trial,
}

/// An etcd program.
#[derive(Clone)]
pub struct Program {
    pub path: PathBuf,
    pub release: Release,
}

/// An etcd that has been started. It is killed when this is dropped.
pub struct Etcd {
    child: Child,
    shortage: watch::Receiver<Option<&'static str>>,
}

pub struct Exit {
    pub status: ExitStatus,
    /// What etcd said that the machine had run out of.
    pub shortage: Option<&'static str>,
}

impl Program {
    pub async fn at(path: PathBuf) -> Result<Self, Error> {
        let printed = command(&path).arg("--version").output().await;
        let printed = printed.map_err(|error| Error::Spawn(path.clone(), error))?.stdout;
        let Some(release) = Release::printed(&String::from_utf8_lossy(&printed)) else {
            return Err(Error::NotEtcd(path));
        };
        Ok(Self { path, release })
    }

    pub fn spawn(&self, config: &Config, start: &Start) -> Result<Etcd, Error> {
        let mut command = command(&self.path);
        command.args(FLAGS).arg(format!("--name={}", config.name));
        // Tells a quiet watch how far it has got, so that it too can resume where it was.
        command.arg(self.release.graduated_flag("watch-progress-notify-interval=20s"));
        let unknown_port = SocketAddr::from(([127, 0, 0, 1], 0));
        let (dir, listen, peer_listen) = match start {
            Start::Trial => (config.trial_dir(), unknown_port, unknown_port),
            _ => (config.etcd_dir(), config.listen, config.peer_listen),
        };
        command.arg("--data-dir").arg(path::absolute(&dir)?).args([
            format!("--listen-client-urls={}", secured(&format!("http://{listen}"))),
            format!("--advertise-client-urls={}", config.advertised(config.listen)),
            format!("--initial-advertise-peer-urls={}", config.peer_url()),
        ]);
        if config.copy {
            reach_no_member(&mut command, config);
        } else {
            command.arg(format!("--listen-peer-urls=https://{peer_listen}"));
        }
        if let Some(credentials) = credentials::installed() {
            // A node's certificate will do from anywhere. Its caller may have several addresses, or NAT.
            command.arg(self.release.graduated_flag("peer-skip-client-san-verification"));
            let sides: &[&str] = if config.copy { &[""] } else { &["", "peer-"] };
            let [authority, node, revoked] = credentials.share_files(SharedFiles::paths)?;
            for side in sides {
                command.arg(format!("--{side}client-cert-auth"));
                for (flag, file) in [("trusted-ca", &authority), ("cert", &node), ("key", &node)] {
                    command.arg(format!("--{side}{flag}-file")).arg(file);
                }
            }
            command.arg("--client-crl-file").arg(&revoked).arg("--peer-crl-file").arg(&revoked);
            if let Some(name) = credentials.certificates().name_of_nodes() {
                command.args(["client", "peer"].map(|side| format!("--{side}-cert-allowed-hostname={name}")));
            }
        } else {
            keep_web_pages_out(&mut command, config, &dir);
        }
        let initial = |state: &str, members: &[(String, String)]| {
            let members: Vec<_> = members.iter().map(|(name, url)| format!("{name}={url}")).collect();
            [format!("--initial-cluster-state={state}"), format!("--initial-cluster={}", members.join(","))]
        };
        match start {
            Start::Found(members) => command.args(initial("new", members)),
            Start::Trial => command.args(initial("new", &[(config.name.clone(), config.peer_url())])),
            Start::Join(members) => command.args(initial("existing", members)),
            // Should the log vanish just now, etcd fails instead of founding a cluster of its own.
            Start::Resume => command.arg("--initial-cluster-state=existing"),
            Start::Alone | Start::Copy => {
                command.args(["--initial-cluster-state=existing", "--force-new-cluster"])
            }
        };
        // A machine's web proxy is not the way to the other members.
        command.env("NO_PROXY", "*");
        let (log, lines) = io::pipe()?;
        let (note, shortage) = watch::channel(None);
        transport::log::relay(log, move |line| {
            if let Some(shortage) = shortage_in(&String::from_utf8_lossy(line)) {
                note.send_replace(Some(shortage));
            }
        })?;
        let child = command.stderr(lines).spawn().map_err(|error| Error::Spawn(self.path.clone(), error))?;
        Ok(Etcd { child, shortage })
    }
}

/// The variables that were meant for another etcd, as container images set them. Each would override or contradict a flag.
pub fn ignored_variables() -> impl Iterator<Item = OsString> {
    let is_ignored = |name: &OsString| {
        name.as_encoded_bytes().starts_with(b"ETCD_") && !PASSED_ON.iter().any(|kept| name == kept)
    };
    env::vars_os().map(|(name, _)| name).filter(is_ignored)
}

fn command(path: &Path) -> Command {
    let mut command = Command::new(path);
    for name in ignored_variables() {
        command.env_remove(name);
    }
    command.stdin(Stdio::null()).kill_on_drop(true);
    die_with_parent(&mut command);
    command
}

/// Without credentials, etcd would let any page in a browser on this network read and rewrite the metadata.
/// Ledgerline speaks only gRPC to it, which no page can.
fn keep_web_pages_out(command: &mut Command, config: &Config, dir: &Path) {
    // The JSON gateway checks no origin. Whoever wants it for debugging can ask in etcd's own way.
    if env::var_os(GATEWAY).is_none() {
        command.arg("--enable-grpc-gateway=false");
    }
    // That leaves /metrics, /health and the like. No page has the origin that is allowed to read them.
    let addresses = ["127.0.0.1".into(), "::1".into(), config.listen.ip().to_string()];
    let hosts = [config.hosts().names(), &addresses].concat();
    command.arg("--cors=http://nobody.invalid:1").arg(format!("--host-whitelist={}", hosts.join(",")));
    // The peer port takes Raft's messages over HTTP and checks no host name, but a browser refuses a certificate
    // that nobody has signed. etcd does not sync the one it makes, so after a power cut the old one may be torn.
    let _ = std::fs::remove_dir_all(dir.join("fixtures"));
    if !config.copy {
        command.arg("--peer-auto-tls");
    }
}

/// etcd calls its former peers while it replays its log, even when it is told to leave them. They speak only TLS,
/// so one that trusts no authority completes no call. It must listen for peers too, and does so on a socket file.
fn reach_no_member(command: &mut Command, config: &Config) {
    command.env("SSL_CERT_FILE", "/dev/null").env("SSL_CERT_DIR", "/dev/null");
    command.current_dir(config.etcd_dir()).arg("--listen-peer-urls=unix://no-peers:0");
}

/// Makes etcd die with this process. Otherwise it would go on voting after a new supervisor had taken it for stopped.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub fn die_with_parent(command: &mut Command) {
    let parent = Some(rustix::process::getpid());
    let tie = move || {
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
        // No signal comes for a parent that has died since the fork.
        if rustix::process::getppid() == parent { Ok(()) } else { Err(rustix::io::Errno::SRCH.into()) }
    };
    // SAFETY: between fork and exec the closure makes two system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(tie) };
}

#[cfg(not(target_os = "linux"))]
pub fn die_with_parent(_: &mut Command) {}

impl Etcd {
    pub fn pid(&self) -> Option<u32> {
        self.child.id()
    }

    pub async fn wait(&mut self) -> io::Result<Exit> {
        let status = self.child.wait().await?;
        let said = tokio::time::timeout(LOG_TIMEOUT, self.shortage.wait_for(Option::is_some)).await;
        Ok(Exit { status, shortage: said.ok().and_then(|said| *said.ok()?) })
    }

    pub async fn kill(mut self) -> io::Result<()> {
        self.child.kill().await
    }

    /// Asks first, because a leader that is asked hands over without an election.
    pub async fn stop(mut self) {
        if let Some(pid) = self.pid().and_then(|pid| Pid::from_raw(pid as i32)) {
            let _ = kill_process(pid, Signal::TERM);
        }
        if tokio::time::timeout(STOP_TIMEOUT, self.child.wait()).await.is_err() {
            let _ = self.kill().await;
        }
    }
}
