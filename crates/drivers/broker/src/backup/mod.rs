//! A broker's part in the [backup](::backup): it answers beats, one broker leads them, and all look whether their site is to stop.

mod calls;
mod examination;
mod keeper;
mod mandate;
mod site;
mod station;

use std::sync::Arc;
use std::time::Duration;

use bucket::Bucket;
use metadata::Client;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

pub use self::calls::backs_up;
pub use self::examination::examine_bucket;
use self::site::Lookout;
pub use self::site::{keep_clients_out, refuse_changes_while_sealed};
pub use self::station::Station;
use crate::{Config, Error};

pub fn router(station: Arc<Station>) -> transport::status::Router {
    calls::router(station.clone()).merge(examination::router(station))
}

/// Call it after the broker has joined, and before its lanes run. It fails if they must not. A broker has a `thread` for
/// the rest if it has a bucket.
pub async fn start(
    config: &Config,
    control: &Client,
    station: &Arc<Station>,
    thread: Option<Handle>,
    failures: mpsc::Sender<Error>,
) -> Result<(), Error> {
    let open = || config.bucket.as_ref().map(Bucket::open).transpose();
    let ack_delay = Duration::from_millis(config.ack_delay_millis);
    let lookout = Lookout {
        etcd: control.clone(),
        bucket: open()?,
        station: station.clone(),
        ack_delay,
        identity: Default::default(),
    };
    lookout.look_first().await?;
    // The keeper has connections of its own, to etcd too, so that no claim or roll waits for its reads and writes.
    if let Some((thread, bucket)) = thread.zip(open()?) {
        let (config, cluster, station) = (config.clone(), control.settings().id, station.clone());
        thread.spawn(async move {
            let keep = async {
                let etcd = config.etcd.connect(Some(cluster)).await?;
                Ok(tokio::select! {
                    never = keeper::keep_for_ever(&config, etcd.clone(), bucket.clone(), station.clone()) => never,
                    never = etcd.stay_near(false), if !config.home().is_everywhere() => never,
                    never = examination::serve(&station, &etcd, &bucket) => never,
                })
            };
            let Err(ended) = tokio::select! {
                ended = lookout.until_ended() => Err(ended),
                ended = keep => ended,
            };
            failures.send(ended).await.ok();
        });
    }
    Ok(())
}
