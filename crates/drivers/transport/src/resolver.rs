//! Each name is resolved on a thread of its own, so a slow name server holds up neither the loop nor another name.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::{io, thread};

use mio::Waker;

use crate::ConnectionId;

type Resolved = (String, io::Result<Vec<SocketAddr>>);

pub(crate) struct Resolver {
    /// One thread runs for each key.
    pub waiting: BTreeMap<String, Vec<ConnectionId>>,
    sender: Sender<Resolved>,
    pub results: Receiver<Resolved>,
}

impl Resolver {
    pub fn new() -> Self {
        let (sender, results) = mpsc::channel();
        Self { waiting: BTreeMap::new(), sender, results }
    }

    pub fn start(&self, name: String, waker: Arc<Waker>) -> io::Result<()> {
        let sender = self.sender.clone();
        let resolve = move || {
            let addresses = crate::names::resolve(&name);
            if sender.send((name, addresses)).is_ok() {
                waker.wake().expect("a waker stays usable");
            }
        };
        thread::Builder::new().name("resolve".into()).spawn(resolve).map(drop)
    }
}
