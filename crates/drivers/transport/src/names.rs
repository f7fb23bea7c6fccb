//! Looking up hosts' names, without letting a slow or failing name server cut nodes off from each other.
//!
//! Every lookup asks afresh, because a node may come back at another address. But while a name server is silent, each takes
//! longer than most calls may. So a name that has been resolved before waits only briefly, and then has its last addresses.
//! It also has them if the lookup fails. Most nodes return where they were, and the next call asks again.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Mutex, MutexGuard, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use tokio::net::TcpStream;

const PATIENCE: Duration = Duration::from_millis(200);
/// When there are more, one is forgotten.
const NAMES_MAX: usize = 4096;

static KNOWN: Mutex<BTreeMap<String, Known>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Known {
    addresses: Vec<IpAddr>,
    /// When the lookup began that is under way.
    asked_at: Option<Instant>,
}

type Lookup = fn(&str) -> io::Result<Vec<IpAddr>>;

/// Connects to `host:port`.
pub(crate) async fn connect(address: &str) -> io::Result<TcpStream> {
    if let Ok(literal) = address.parse::<SocketAddr>() {
        return TcpStream::connect(literal).await;
    }
    let address = address.to_owned();
    TcpStream::connect(&*tokio::task::spawn_blocking(move || resolve(&address)).await??).await
}

/// The addresses of `host:port`. It blocks.
pub(crate) fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    let Some((host, port)) = parts.filter(|_| address.parse::<SocketAddr>().is_err()) else {
        return address.to_socket_addrs().map(Iterator::collect);
    };
    let lookup = |host: &str| Ok((host, 0).to_socket_addrs()?.map(|address| address.ip()).collect());
    Ok(addresses_of(host, lookup)?.into_iter().map(|ip| SocketAddr::new(ip, port)).collect())
}

fn addresses_of(host: &str, lookup: Lookup) -> io::Result<Vec<IpAddr>> {
    let earlier = known()
        .get_mut(host)
        .map(|name| (name.addresses.clone(), *name.asked_at.get_or_insert_with(Instant::now)));
    let Some((last, asked_at)) = earlier else { return look_up(host, lookup) };
    let Some(patience) = PATIENCE.checked_sub(asked_at.elapsed()) else { return Ok(last) };
    let ((sender, answer), own) = (mpsc::channel(), host.to_owned());
    match thread::Builder::new().name("resolve".into()).spawn(move || sender.send(look_up(&own, lookup))) {
        Ok(_) => Ok(answer.recv_timeout(patience).ok().and_then(Result::ok).unwrap_or(last)),
        Err(_) => Ok(look_up(host, lookup).unwrap_or(last)),
    }
}

fn look_up(host: &str, lookup: Lookup) -> io::Result<Vec<IpAddr>> {
    let outcome = lookup(host);
    let mut known = known();
    if let Ok(addresses) = &outcome {
        if known.len() >= NAMES_MAX {
            known.pop_first();
        }
        known.entry(host.into()).or_default().addresses.clone_from(addresses);
    }
    if let Some(name) = known.get_mut(host) {
        name.asked_at = None;
    }
    outcome
}

fn known() -> MutexGuard<'static, BTreeMap<String, Known>> {
    KNOWN.lock().expect("nothing panics with this lock held")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_has_its_last_addresses_while_its_lookup_fails() {
        const ADDRESS: IpAddr = IpAddr::V4(std::net::Ipv4Addr::LOCALHOST);
        let failing: Lookup = |_| Err(io::Error::other("the name server has failed"));
        assert!(addresses_of("store.test", failing).is_err());
        assert_eq!(addresses_of("store.test", |_| Ok(vec![ADDRESS])).unwrap(), [ADDRESS]);
        assert_eq!(addresses_of("store.test", failing).unwrap(), [ADDRESS]);
    }

    #[test]
    fn a_name_has_its_last_addresses_while_its_lookup_hangs() {
        const ADDRESS: IpAddr = IpAddr::V4(std::net::Ipv4Addr::LOCALHOST);
        assert_eq!(addresses_of("broker.test", |_| Ok(vec![ADDRESS])).unwrap(), [ADDRESS]);
        for _ in 0..2 {
            assert_eq!(
                addresses_of("broker.test", |_| loop {
                    thread::park()
                })
                .unwrap(),
                [ADDRESS]
            );
        }
    }
}
