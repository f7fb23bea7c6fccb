//! Whether the data is to blame when etcd will not run on it.
//!
//! The remedy for bad data is to set it aside and leave the cluster, which does harm if the cause lies elsewhere. So
//! the data is blamed only after an experiment: etcd fails on it, runs on an empty directory with the same settings,
//! and then fails on it again. What etcd says can clear the data, but never convicts it.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::Duration;

use rustix::io::Errno;
use tokio::time::{sleep, timeout};

use crate::admission::Disk;
use crate::process::{Program, Start};
use crate::{Config, wal};

const TRIAL_TIMEOUT: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(25);

/// Whether an error in reading a file shows that the disk has lost it.
pub fn is_damage(error: &io::Error) -> bool {
    let is_from_the_disk = |errno| [Errno::IO, Errno::BADMSG, Errno::UCLEAN].contains(&errno);
    error.kind() == ErrorKind::InvalidData || Errno::from_io_error(error).is_some_and(is_from_the_disk)
}

/// Fails with the cause, if anything but the data keeps etcd from running. No etcd of this member may be running.
pub async fn rule_out_other_causes(program: &Program, config: &Config) -> Result<(), String> {
    for address in [config.listen, config.peer_listen] {
        transport::bind(address).map_err(|error| format!("it cannot listen on {address}: {error}"))?;
    }
    check_access(&config.etcd_dir())?;
    let dir = config.trial_dir();
    _ = fs::remove_dir_all(&dir);
    let outcome = run_on_an_empty_directory(program, config).await;
    _ = fs::remove_dir_all(&dir);
    outcome
}

/// A backup that another user has put back is the common case.
fn check_access(path: &Path) -> Result<(), String> {
    let opened = if path.is_dir() {
        let entries = fs::read_dir(path).into_iter().flatten().flatten();
        entries.map(|entry| entry.path()).try_for_each(|entry| check_access(&entry))?;
        rustix::fs::access(path, rustix::fs::Access::READ_OK | rustix::fs::Access::WRITE_OK)
            .map_err(Into::into)
    } else {
        File::options().read(true).write(true).open(path).map(drop)
    };
    match opened {
        Err(error) if !is_damage(&error) && error.kind() != ErrorKind::NotFound => {
            Err(format!("it cannot use {}: {error}", path.display()))
        }
        Ok(()) | Err(_) => Ok(()),
    }
}

async fn run_on_an_empty_directory(program: &Program, config: &Config) -> Result<(), String> {
    let mut etcd = program.spawn(config, &Start::Trial).map_err(|error| error.to_string())?;
    let has_elected_itself = async {
        while !matches!(wal::log_end(&config.trial_dir()).map(Disk::ending_at), Ok(Disk::Log(_))) {
            sleep(POLL).await;
        }
    };
    let outcome = tokio::select! {
        exit = etcd.wait() => Err(match exit {
            Ok(exit) => format!("it fails on an empty directory too ({}); its log says why", exit.status),
            Err(error) => error.to_string(),
        }),
        elected = timeout(TRIAL_TIMEOUT, has_elected_itself) => {
            elected.map_err(|_| "it does not start on an empty directory either".to_owned())
        }
    };
    _ = etcd.kill().await;
    outcome
}
