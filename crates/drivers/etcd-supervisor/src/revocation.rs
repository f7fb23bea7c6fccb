//! etcd judges a certificate only at the handshake. So after a revocation its connections are cut, and made anew.
//!
//! A restart would do that too. But members that all restart wait for one that is absent, as a revoked one is.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use rustix::net::{Shutdown, getpeername, shutdown};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use transport::credentials::revocation_count;

use crate::state::State;

const LOOK_EVERY: Duration = Duration::from_millis(500);

pub async fn cut_connections_after_each(state: &State) -> Infallible {
    let mut known = 0;
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let (count, pid) = (revocation_count(), state.facts().pid);
        if std::mem::replace(&mut known, count) != count
            && let Some(pid) = pid.and_then(|pid| Pid::from_raw(pid as i32))
            && let Err(error) = cut_connections(pid)
        {
            state.facts().has_uncut_connections = true;
            tracing::error!(
                "restart this member, since a revoked certificate's connections to etcd cannot be cut: {error}"
            );
        }
    }
}

fn cut_connections(pid: Pid) -> io::Result<()> {
    let process = pidfd_open(pid, PidfdFlags::empty())?;
    for entry in std::fs::read_dir(format!("/proc/{}/fd", pid.as_raw_nonzero()))? {
        let Ok(number) = entry?.file_name().to_string_lossy().parse() else { continue };
        match pidfd_getfd(&process, number, PidfdGetfdFlags::empty()) {
            // Files and listeners have no peer, and its log may go to a local socket.
            Ok(socket)
                if getpeername(&socket)
                    .ok()
                    .flatten()
                    .is_some_and(|peer| std::net::SocketAddr::try_from(peer).is_ok()) =>
            {
                _ = shutdown(&socket, Shutdown::Both)
            }
            Ok(_) | Err(rustix::io::Errno::BADF) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}
