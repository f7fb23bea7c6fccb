//! Where a node finds the metadata.

use ledger::ClusterId;
use serde::{Deserialize, Serialize};

use crate::{Client, Embedded, Fatal};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged, expecting = "a list of etcd URLs, like [\"http://host:2379\"]")]
pub enum Location {
    /// The members' client URLs.
    Etcd(Vec<String>),
    /// A store in this process. Only `ledgerline standalone` uses it, and no configuration file can name it.
    #[serde(skip)]
    Embedded(Embedded),
}

impl Location {
    /// Connects a broker, once the cluster cannot be a blank one in a lost one's place. Until then it tells what it is
    /// `waiting_for`.
    pub async fn connect_broker(
        &self,
        names_rack: bool,
        waiting_for: impl Fn(&str),
    ) -> Result<Client, Fatal> {
        match self {
            Self::Etcd(urls) => Client::connect_broker(urls, names_rack, waiting_for).await,
            Self::Embedded(_) => self.connect(None).await,
        }
    }

    /// Connects a storage node. If an unused store refuses it, no broker will serve that store.
    pub async fn connect_storage(&self, name: &str, belongs_to: Option<ClusterId>) -> Result<Client, Fatal> {
        match self {
            Self::Etcd(urls) => Client::connect_storage(urls, name, belongs_to).await,
            Self::Embedded(_) => self.connect(belongs_to).await,
        }
    }

    /// As [`Client::connect`].
    pub async fn connect(&self, belongs_to: Option<ClusterId>) -> Result<Client, Fatal> {
        match self {
            Self::Etcd(urls) => Client::connect(urls, belongs_to).await,
            Self::Embedded(store) => Client::embedded(store.clone(), belongs_to).await,
        }
    }
}
