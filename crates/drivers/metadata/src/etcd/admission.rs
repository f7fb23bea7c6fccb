//! How brokers and storage nodes connect, so that no [blank cluster](crate::founding) is served in a lost one's place.

use std::time::{Duration, Instant};

use ledger::ClusterId;
use transport::Host;

use super::client::{Backend, persist, read_settings};
use super::{Client, Endpoints};
use crate::founding::{self, ONE_RACK_PATIENCE, Verdict};
use crate::{Error, Fatal};

const POLL: Duration = Duration::from_millis(50);

impl Client {
    pub(crate) async fn connect_broker(
        urls: &[String],
        names_rack: bool,
        waiting_for: impl Fn(&str),
    ) -> Result<Self, Fatal> {
        let endpoints = Endpoints::new(urls).await?;
        let (mut reported, mut since) = (String::new(), Instant::now());
        loop {
            let settings = read_settings(&endpoints, None).await?;
            let (missing, may_end) =
                match founding::judge(&endpoints, settings, names_rack, is_loopback).await {
                    // A rebuild may have begun since the settings were read.
                    Ok(Verdict::Founded) if read_settings(&endpoints, None).await? != settings => continue,
                    Ok(Verdict::Founded) => return Ok(Self::start(Backend::Etcd(endpoints), settings)),
                    Ok(Verdict::OneRack) => {
                        ("a few seconds, in case this new cluster has a second rack".into(), true)
                    }
                    Ok(Verdict::Waiting(missing)) => (missing, false),
                    Err(Error::Unknown(_)) => ("etcd".into(), false),
                    Err(Error::Fatal(fatal)) => return Err(fatal),
                };
            if missing != reported {
                tracing::info!("waiting for {missing}");
                waiting_for(&missing);
                (reported, since) = (missing, Instant::now());
            } else if may_end && since.elapsed() >= ONE_RACK_PATIENCE {
                return Ok(Self::start(Backend::Etcd(endpoints), settings));
            }
            tokio::time::sleep(POLL).await;
        }
    }

    pub(crate) async fn connect_storage(
        urls: &[String],
        name: &str,
        belongs_to: Option<ClusterId>,
    ) -> Result<Self, Fatal> {
        let outcome = Self::connect(urls, belongs_to).await;
        if let Err(Fatal::Empty { ours } | Fatal::Foreign { ours, .. }) = outcome {
            let endpoints = Endpoints::new(urls).await?;
            // The refusal says more than any failure of the note would.
            _ = persist("noting this node's cluster", || founding::note_stranger(&endpoints, name, ours))
                .await;
        }
        outcome
    }
}

fn is_loopback(address: &str) -> bool {
    Host::with_port(address).is_ok_and(|(host, _)| host.is_loopback())
}

#[test]
fn only_an_address_on_loopback_counts_as_local() {
    let addresses = ["127.0.0.1:3181", "store1:3181", "10.0.0.7:3181", "[fd00::7]:3181"];
    assert_eq!(addresses.map(is_loopback), [true, false, false, false]);
}
