//! The etcd process: where its binary is, and how it is started and stopped.

use std::env;
use std::path::{self, Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use transport::credentials::{self, AUTHORITY, CERTIFICATE, PRIVATE_KEY, secured};

use crate::{Config, Error};

const STOP_TIMEOUT: Duration = Duration::from_secs(3);

const GATEWAY: &str = "ETCD_ENABLE_GRPC_GATEWAY";

const FLAGS: &[&str] = &[
    // A dead leader is replaced within a second, and a returning member unseats no live one.
    "--heartbeat-interval=50",
    "--election-timeout=500",
    "--pre-vote=true",
    // A watch that has missed more than this starts from a snapshot.
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=1m",
    // Tells a quiet watch how far it has got, so that it too can resume where it was.
    "--experimental-watch-progress-notify-interval=20s",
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

/// How etcd starts. The members' names and peer URLs are given when the disk does not have them.
pub enum Start {
    Found(Vec<(String, String)>),
    Join(Vec<(String, String)>),
    Resume,
    Alone,
    /// As `Alone`, but the other members may be running, and must not be reached.
    Copy,
}

pub fn find_binary(config: &Config) -> Result<PathBuf, Error> {
    let on_path: Vec<_> = env::split_paths(&env::var_os("PATH").unwrap_or_default()).collect();
    let own = env::current_exe()?;
    let folders = on_path.into_iter().chain(own.ancestors().map(|folder| folder.join("tools")));
    let found = || folders.map(|folder| folder.join("etcd")).find(|binary| binary.is_file());
    config.etcd_binary.clone().or_else(found).ok_or(Error::NoEtcd)
}

pub fn spawn(binary: &Path, config: &Config, start: &Start) -> Result<Child, Error> {
    let mut command = Command::new(path::absolute(binary)?);
    command.args(FLAGS).arg("--data-dir").arg(path::absolute(config.etcd_dir())?).args([
        format!("--name={}", config.name),
        format!("--listen-client-urls={}", secured(&format!("http://{}", config.listen))),
        format!("--advertise-client-urls={}", config.advertised(config.listen)),
        format!("--initial-advertise-peer-urls={}", config.peer_url()),
    ]);
    if config.copy {
        reach_no_member(&mut command, config);
    } else {
        command.arg(format!("--listen-peer-urls=https://{}", config.peer_listen));
    }
    if let Some(credentials) = credentials::installed() {
        // Any certificate of the cluster's authority is a node's. Its caller may have several addresses, or NAT.
        command.arg("--experimental-peer-skip-client-san-verification");
        let sides: &[&str] = if config.copy { &[""] } else { &["", "peer-"] };
        for side in sides {
            command.arg(format!("--{side}client-cert-auth"));
            for (flag, file) in [("trusted-ca", AUTHORITY), ("cert", CERTIFICATE), ("key", PRIVATE_KEY)] {
                command
                    .arg(format!("--{side}{flag}-file"))
                    .arg(path::absolute(credentials.dir().join(file))?);
            }
        }
    } else {
        keep_web_pages_out(&mut command, config);
    }
    let initial = |state: &str, members: &[(String, String)]| {
        let members: Vec<_> = members.iter().map(|(name, url)| format!("{name}={url}")).collect();
        [format!("--initial-cluster-state={state}"), format!("--initial-cluster={}", members.join(","))]
    };
    match start {
        Start::Found(members) => command.args(initial("new", members)),
        Start::Join(members) => command.args(initial("existing", members)),
        // Should the log vanish just now, etcd fails instead of founding a cluster of its own.
        Start::Resume => command.arg("--initial-cluster-state=existing"),
        Start::Alone | Start::Copy => {
            command.args(["--initial-cluster-state=existing", "--force-new-cluster"])
        }
    };
    // A machine's web proxy is not the way to the other members.
    command.env("NO_PROXY", "*");
    die_with_parent(&mut command);
    let (log, lines) = std::io::pipe()?;
    transport::log::relay(log)?;
    command
        .stdin(Stdio::null())
        .stderr(lines)
        .kill_on_drop(true)
        .spawn()
        .map_err(|error| Error::Spawn(binary.into(), error))
}

/// Without credentials, etcd would let any page in a browser on this network read and rewrite the metadata.
/// Ledgerline speaks only gRPC to it, which no page can.
fn keep_web_pages_out(command: &mut Command, config: &Config) {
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
    let _ = std::fs::remove_dir_all(config.etcd_dir().join("fixtures"));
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
fn die_with_parent(command: &mut Command) {
    // SAFETY: between fork and exec the closure makes one system call, and neither allocates nor locks.
    unsafe { command.pre_exec(|| Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?)) };
}

#[cfg(not(target_os = "linux"))]
fn die_with_parent(_: &mut Command) {}

/// Asks first, because a leader that is asked hands over without an election.
pub async fn stop(mut child: Child) {
    if let Some(pid) = child.id().and_then(|pid| Pid::from_raw(pid as i32)) {
        let _ = kill_process(pid, Signal::TERM);
    }
    if tokio::time::timeout(STOP_TIMEOUT, child.wait()).await.is_err() {
        let _ = child.kill().await;
    }
}
