//! Reading one node's pages, over a connection that is kept from one survey to the next.

use std::time::{Duration, Instant};

use bytes::Bytes;
use transport::call::{Connection, Error, Request};

use crate::bulletin::Bulletin;
use crate::sample::Sample;

const PATIENCE: Duration = Duration::from_secs(2);
const PAGE_BYTES_MAX: usize = 16 << 20;

pub struct Visit {
    pub connection: Option<Connection>,
    pub at: Instant,
    pub sample: Sample,
    pub bulletin: Bulletin,
}

/// A broker is also asked for its bulletin, without the timelines that have been `seen`.
pub async fn visit(address: &str, connection: Option<Connection>, seen: Option<usize>) -> Option<Visit> {
    let read = async {
        let mut connection = match connection.filter(|connection| !connection.is_closed()) {
            Some(connection) => connection,
            None => Connection::open(address).await?,
        };
        let sample = Sample::parse(&String::from_utf8_lossy(&get(&mut connection, "/metrics?brief").await?));
        let (at, mut bulletin) = (Instant::now(), Bulletin::default());
        if let Some(seen) = seen {
            let page = get(&mut connection, &format!("/console/bulletin?seen={seen}")).await?;
            // In an upgrade, a broker of another version is alive even if its report cannot be read.
            bulletin = transport::json::decode(page).unwrap_or_else(|error| Bulletin {
                alerts: vec![format!("its report cannot be read: {error}")],
                seen,
                ..Bulletin::default()
            });
        }
        Ok::<_, Error>(Visit { connection: Some(connection), at, sample, bulletin })
    };
    tokio::time::timeout(PATIENCE, read).await.ok()?.ok()
}

/// For a member whose own HTTP port is unknown. Its etcd is healthy only if it can read through a quorum.
pub async fn visit_etcd(address: &str) -> Option<Visit> {
    transport::call::get(&format!("http://{address}/health"), PATIENCE).await.ok()?;
    let sample = Sample::parse("ledgerline_meta_ready 1");
    Some(Visit { connection: None, at: Instant::now(), sample, bulletin: Bulletin::default() })
}

async fn get(connection: &mut Connection, path: &str) -> Result<Bytes, Error> {
    Ok(connection.send(Request::get(path), String::new(), PAGE_BYTES_MAX).await?.into_body())
}
