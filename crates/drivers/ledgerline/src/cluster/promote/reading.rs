//! Reading entries from the far rack's nodes.
//!
//! One that has run through the loss of home still speaks the storage protocol. One that has restarted since cannot, for
//! want of etcd, and is surveyed as for a rebuild.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use backup::{FarNode, FarRack};
use ledger::protocol::{self, Class, Gather, Hello, Reply, Request};
use ledger::rebuild::{Finding, Survey};
use ledger::{ClusterId, NodeName, Payload};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;
use transport::call::{self, Stream};

use crate::cluster::rebuild;

const PATIENCE: Duration = Duration::from_secs(60);
const RECEIVE_BYTES: usize = 1 << 20;

pub struct Source {
    pub node: FarNode,
    pub serves: bool,
}

/// One thread's connections.
pub struct Reader<'a> {
    cluster: ClusterId,
    sources: &'a [Source],
    idle: RefCell<Vec<(NodeName, Box<dyn Stream>)>>,
}

impl<'a> Reader<'a> {
    pub fn new(cluster: ClusterId, sources: &'a [Source]) -> Self {
        Self { cluster, sources, idle: RefCell::default() }
    }

    async fn read(&self, node: &FarNode, gather: Gather) -> Result<Vec<Payload>> {
        let idle = self.idle.borrow_mut().extract_if(.., |(name, _)| *name == node.name).next();
        let mut bytes = Vec::new();
        let mut stream = match idle {
            Some((_, stream)) => stream,
            None => {
                let (version, cluster, name) = (protocol::VERSION, self.cluster, node.name.clone());
                protocol::encode(
                    &Request::Hello(Hello { version, cluster, node: name, class: Class::Backlog }),
                    &mut bytes,
                );
                call::stream(&node.address).await?
            }
        };
        protocol::encode(&Request::Gather(vec![gather]), &mut bytes);
        stream.write_all(&bytes).await?;
        stream.flush().await?;
        bytes.clear();
        loop {
            let Some((reply, length)) = protocol::decode(&bytes)? else {
                bytes.reserve(RECEIVE_BYTES);
                ensure!(stream.read_buf(&mut bytes).await? > 0, "it has hung up");
                continue;
            };
            bytes.drain(..length);
            match reply {
                Reply::Read(results) => {
                    // The next reader could not make sense of half a frame.
                    self.idle.borrow_mut().extend(bytes.is_empty().then(|| (node.name.clone(), stream)));
                    return Ok(results.into_iter().next().map(|result| result.payloads).unwrap_or_default());
                }
                Reply::Unwelcome(reason) => bail!(reason),
                _ => {}
            }
        }
    }
}

impl FarRack for Reader<'_> {
    fn nodes(&self) -> Vec<NodeName> {
        self.sources.iter().map(|source| source.node.name.clone()).collect()
    }

    async fn gather(&self, name: &NodeName, gather: Gather) -> Result<Vec<Payload>, backup::Error> {
        let Source { node, serves } =
            self.sources.iter().find(|it| it.node.name == *name).expect("it is one of the nodes");
        let ask = async {
            if *serves {
                return timeout(PATIENCE, self.read(node, gather)).await?;
            }
            match rebuild::ask(&format!("http://{}", node.http_address), &Survey::Entries(gather)).await? {
                Finding::Entries(payloads) => Ok(payloads),
                _ => bail!("it has answered another question"),
            }
        };
        ask.await.map_err(|error| backup::Error::FarNodeFails(name.clone(), format!("{error:#}")))
    }
}
