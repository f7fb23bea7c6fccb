//! `ledgerline cluster up`: starts what is not running, role by role, and waits until it is ready.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Child;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};

use super::daemon::Daemon;
use super::selection::Selection;
use crate::maintenance::Access;
use crate::manifest::{Manifest, Node, Role};
use crate::waiting::Waiting;

const PATIENCE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(25);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub selection: Selection,
    /// Which binary to start, if the manifest names another than the one that you are running.
    #[arg(long)]
    binary: Option<Binary>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Binary {
    /// The one that you are running. It is written to the manifest, for the nodes that are started.
    This,
    /// The one that the manifest names.
    Manifest,
}

pub fn run(Args { selection, binary }: &Args) -> Result<()> {
    let mut manifest = Manifest::read(&selection.dir)?;
    choose_binary(&mut manifest, selection, *binary)?;
    let (members, mut others): (Vec<_>, Vec<_>) =
        selection.nodes(&manifest)?.into_iter().partition(|node| node.role == Role::Meta);
    start(&selection.dir, &members)?;
    if others.iter().any(|node| node.role == Role::Storage && !selection.names(node))
        && manifest.nodes.iter().any(|node| node.role == Role::Meta && node.is_ready())
    {
        // A forgotten node does no harm if it runs, so in doubt it is started.
        let forgotten = Access::at(selection.dir.clone()).forgotten().unwrap_or_default();
        for node in others
            .extract_if(.., |node| forgotten.contains(&node.name.as_str().into()) && !selection.names(node))
        {
            println!("{0} is forgotten, and stays down; `cluster up {0}` starts it all the same", node.name);
        }
    }
    start(&selection.dir, &others)?;
    println!("Service URL: {}", manifest.service_url);
    Ok(())
}

pub fn start(dir: &Path, nodes: &[&Node]) -> Result<()> {
    for role in Role::START_ORDER {
        // No etcd member is ready before a majority runs, so start all before waiting for any.
        let mut starting = Vec::new();
        for node in nodes.iter().filter(|node| node.role == role) {
            let daemon = Daemon::new(dir, node);
            let child = daemon.pid().is_none().then(|| daemon.start()).transpose()?;
            starting.push((daemon, child));
        }
        std::thread::sleep(POLL);
        let deadline = Instant::now() + PATIENCE;
        for (daemon, child) in starting {
            await_ready(&daemon, child, deadline)?;
            match daemon.pid() {
                Some(pid) if !is_this_program(format!("/proc/{pid}/exe")) => {
                    println!("{} is ready, and runs another binary than this one", daemon.node.name);
                }
                _ => println!("{} is ready", daemon.node.name),
            }
        }
    }

    Ok(())
}

/// An upgrade would seem to have worked if the old binary were started in silence.
fn choose_binary(manifest: &mut Manifest, selection: &Selection, choice: Option<Binary>) -> Result<()> {
    let this = std::env::current_exe()?.display().to_string();
    let mut others = Vec::new();
    for node in selection.nodes(manifest)? {
        let is_stopped = Daemon::new(&selection.dir, node).pid().is_none();
        if let Some(program) = node.command.first().filter(|program| is_stopped && !is_this_program(program))
        {
            others.push((node.name.clone(), program.clone()));
        }
    }
    let Some((name, program)) = others.first() else { return Ok(()) };
    match choice {
        None => bail!(
            "the manifest starts {name} with {program}, but you are running {this}. Nothing was started; choose \
             one with `--binary this` or `--binary manifest`"
        ),
        Some(Binary::Manifest) => Ok(()),
        Some(Binary::This) => {
            for node in
                manifest.nodes.iter_mut().filter(|node| others.iter().any(|(name, _)| *name == node.name))
            {
                node.command[0].clone_from(&this);
            }
            manifest.write(&selection.dir)
        }
    }
}

/// Whether the path leads to the very file that this process was started from.
fn is_this_program(path: impl AsRef<Path>) -> bool {
    let identity = |path: &Path| path.metadata().ok().map(|file| (file.dev(), file.ino()));
    identity(path.as_ref()).is_some_and(|found| Some(found) == identity(Path::new("/proc/self/exe")))
}

fn await_ready(daemon: &Daemon, mut child: Option<Child>, deadline: Instant) -> Result<()> {
    let (name, mut waiting) = (&daemon.node.name, Waiting::begin());
    loop {
        // One that seemed to run may have been dying of a kill.
        if child.is_none() && daemon.pid().is_none() {
            child = Some(daemon.start()?);
        }
        let ready = daemon.node.is_ready();
        // Looked at second, because whatever answered may be a stranger that holds the node's port.
        if let Some(status) = child.as_mut().map(Child::try_wait).transpose()?.flatten() {
            bail!("{name} stopped ({status}). {}", daemon.last_words());
        }
        if ready {
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "{name} runs but is not ready yet. {}", daemon.last_words());
        waiting
            .report(|| format!("{name} is {}", daemon.node.obstacle().unwrap_or("not answering yet".into())));
        std::thread::sleep(POLL);
    }
}
